package io.gridcast.gateway;

import io.gridcast.client.ClientClosedException;
import io.gridcast.client.HistoryChangedException;
import io.gridcast.client.OverloadedException;
import io.gridcast.client.RejectedException;
import io.gridcast.client.RevokedException;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls to the group. A blocking one is repeated until it succeeds or fails for a permanent cause.
 */
final class GroupCalls {
  static final long RETRY_DELAY_MILLIS = 200;

  private final GroupPort port;
  private final Consumer<String> log;

  GroupCalls(GroupPort port, Consumer<String> log) {
    this.port = port;
    this.log = log;
  }

  static boolean isRejection(Throwable failure, String reasonPrefix) {
    return failure instanceof RejectedException rejection
        && rejection.getReason().startsWith(reasonPrefix);
  }

  static boolean isLeaseRejection(Throwable failure) {
    return isRejection(failure, GatewayLeaseState.REJECTION_PREFIX);
  }

  /** Returns whether the message was not applied, and may be if it is sent again later. */
  static boolean isTemporaryRefusal(Throwable failure) {
    return failure instanceof OverloadedException
        || (failure instanceof RejectedException rejection && rejection.isTemporary());
  }

  /** Returns whether the group has refused the message for its content. */
  static boolean isFinalRejection(Throwable failure) {
    return failure instanceof RejectedException
        && !isTemporaryRefusal(failure)
        && !isLeaseRejection(failure);
  }

  static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException
        ? Objects.requireNonNullElse(failure.getCause(), failure)
        : failure;
  }

  /** Returns why {@code call}, which is done, has failed, or null if it has not. */
  static @Nullable Throwable findFailure(CompletableFuture<?> call) {
    return call.handle((answer, failure) -> failure == null ? null : unwrapFailure(failure)).join();
  }

  /** Returns the answer of {@code call}, which is done, or throws if it has failed. */
  static <T> T getAnswer(CompletableFuture<T> call) throws IOException {
    Throwable failure = findFailure(call);
    if (failure != null) {
      throw createCommitException(failure);
    }
    return call.join();
  }

  static IOException createCommitException(Throwable cause) {
    return new IOException("the group did not commit an update: " + cause.getMessage(), cause);
  }

  /** Repeats {@code call} after each temporary refusal, without blocking. */
  static <T> CompletableFuture<T> submitUntilAdmitted(Supplier<CompletableFuture<T>> call) {
    return call.get()
        .exceptionallyCompose(
            failure ->
                isTemporaryRefusal(unwrapFailure(failure))
                    ? new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                        .thenCompose(unused -> submitUntilAdmitted(call))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Does not block. {@code queryFactory} is given the substation's index. */
  <R> CompletableFuture<R> submitQuery(IntFunction<GridQuery<R>> queryFactory) {
    return submitUntilAdmitted(() -> port.submitQuery(queryFactory.apply(port.getSubstation())));
  }

  GroupPort getPort() {
    return port;
  }

  <R> R callUpdate(GridUpdate<R> update) throws InterruptedException {
    return callUntilAnswered(() -> port.submitUpdate(update));
  }

  /** Returns null if the group refuses {@code update} because of the gateways' lease. */
  <R> @Nullable R callFencedUpdate(GridUpdate<R> update) throws InterruptedException {
    return callFencedUpdate(update, () -> true);
  }

  /** Also returns null, in place of a further attempt, once {@code isValid} is false. */
  <R> @Nullable R callFencedUpdate(GridUpdate<R> update, BooleanSupplier isValid)
      throws InterruptedException {
    try {
      return callUntilAnswered(
              () ->
                  isValid.getAsBoolean()
                      ? port.submitUpdate(update).thenApply(Optional::of)
                      : CompletableFuture.completedFuture(Optional.<R>empty()))
          .orElse(null);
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
    try {
      callUntilAnswered(() -> port.acknowledgeOutbox(sequence));
    } catch (RejectedException e) {
      // A new history lacks these events, and the subscription reports that change.
      log.accept(
          "the group refused the acknowledgement of sequence=" + sequence + ": " + e.getReason());
    }
  }

  <T> T callUntilAnswered(Supplier<CompletableFuture<T>> call) throws InterruptedException {
    while (true) {
      try {
        return call.get().get();
      } catch (ExecutionException e) {
        Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
        if ((cause instanceof RejectedException && !isTemporaryRefusal(cause))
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
