package io.gridcast.grid.gateway;

import io.gridcast.client.ClientClosedException;
import io.gridcast.client.HistoryChangedException;
import io.gridcast.client.RejectedException;
import io.gridcast.client.RevokedException;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Blocking calls to the group. Each is repeated until it succeeds or fails for a permanent cause.
 */
final class GroupCalls {
  private static final long RETRY_DELAY_MILLIS = 200;

  private final GroupPort port;
  private final Consumer<String> log;

  GroupCalls(GroupPort port, Consumer<String> log) {
    this.port = port;
    this.log = log;
  }

  static boolean isLeaseRejection(@Nullable Throwable failure) {
    return failure instanceof RejectedException rejection
        && rejection.getReason().startsWith(GatewayLeaseState.REJECTION_PREFIX);
  }

  /** Throws if {@code commit}, which is done, has failed. */
  static void checkCommitted(CompletableFuture<?> commit) throws IOException {
    try {
      commit.join();
    } catch (CompletionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new IOException("the group did not commit an update: " + cause.getMessage(), e);
    }
  }

  GroupPort getPort() {
    return port;
  }

  <R> R callUpdate(GridUpdate<R> update) throws InterruptedException {
    return callUntilAnswered(() -> port.submitUpdate(update));
  }

  /** Returns null if the group refuses {@code update} because of the gateways' lease. */
  <R> @Nullable R callFencedUpdate(GridUpdate<R> update) throws InterruptedException {
    try {
      return callUpdate(update);
    } catch (RejectedException e) {
      if (isLeaseRejection(e)) {
        return null;
      }
      throw e;
    }
  }

  /** {@code queryFactory} is given the substation's index. */
  <R> R callQuery(IntFunction<GridQuery<R>> queryFactory) throws InterruptedException {
    return callUntilAnswered(() -> port.submitQuery(queryFactory.apply(port.getSubstation())));
  }

  void acknowledgeOutbox(long sequence) throws InterruptedException {
    callUntilAnswered(() -> port.acknowledgeOutbox(sequence));
  }

  <T> T callUntilAnswered(Supplier<CompletableFuture<T>> call) throws InterruptedException {
    while (true) {
      try {
        return call.get().get();
      } catch (ExecutionException e) {
        Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
        if (cause instanceof RejectedException
            || cause instanceof RevokedException
            || cause instanceof HistoryChangedException
            || cause instanceof ClientClosedException) {
          throw (RuntimeException) cause;
        }
        log.accept("retrying a call to the group: " + cause.getMessage());
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }
}
