package io.gridcast.grid.client;

import io.gridcast.base.BootClock;
import io.gridcast.base.Encodable;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RejectedException;
import io.gridcast.client.SendOptions;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the pages of one list, one after another. */
final class ListReader<T extends Encodable> {
  private static final long RETRY_DELAY_MILLIS = 50;

  private final GroupClient group;
  private final CompletableFuture<List<T>> result = new CompletableFuture<>();
  private final List<T> entries = new ArrayList<>();
  private final Consumer<List<T>> pageListener;
  private SendOptions options;

  /** If there is a {@code pageListener}, it gets the entries, and the result is empty. */
  ListReader(GroupClient group, SendOptions options, @Nullable Consumer<List<T>> pageListener) {
    this.pageListener = pageListener == null ? entries::addAll : pageListener;
    this.group = group;
    this.options = options;
  }

  CompletableFuture<List<T>> readList(GridQuery.RangeQuery<T> query) {
    readPage(query, BootClock.getNanos());
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Each outcome reaches the field result.
  private void readPage(GridQuery.RangeQuery<T> query, long firstAttemptNanos) {
    new GridClient(group, options)
        .submitQuery(query)
        .thenAccept(page -> handlePage(query, page))
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                handleFailure(query, firstAttemptNanos, failure);
              }
            });
  }

  private void handlePage(GridQuery.RangeQuery<T> query, Committed<Page<T>> page) {
    pageListener.accept(page.value().entries());
    PointRange remainder = page.value().remainder();
    if (remainder == null) {
      result.complete(entries);
    } else if (!result.isDone()) {
      options = options.withHistoryNumber(page.position().historyNumber());
      readPage(query.withRange(remainder), BootClock.getNanos());
    }
  }

  /** A long list can use up the client's work budget, which refills with time. */
  private void handleFailure(
      GridQuery.RangeQuery<T> query, long firstAttemptNanos, Throwable failure) {
    if (failure.getCause() instanceof RejectedException rejection
        && rejection.isTemporary()
        && BootClock.getNanos() - firstAttemptNanos < options.timeout().toNanos()) {
      CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS)
          .execute(() -> readPage(query, firstAttemptNanos));
    } else {
      result.completeExceptionally(failure);
    }
  }
}
