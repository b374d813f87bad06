package io.gridcast.gateway;

import io.gridcast.client.OverloadedException;
import io.gridcast.client.RejectedException;
import io.gridcast.grid.client.Committed;
import io.gridcast.grid.message.GatewayLeaseState;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One message to the group, which its sender polls. */
final class GroupCall<R> {
  static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The state of a call. */
  enum Outcome {
    PENDING,
    COMMITTED,

    /** Another gateway holds the lease, or the sender's lease has ended. */
    FENCED,

    /** The group has refused the message for its content. */
    REJECTED,

    /** The message was not applied, and may be if it is sent again. */
    THROTTLED,

    /** The message expired or timed out, and may have been applied. */
    UNANSWERED
  }

  private final CompletableFuture<Committed<R>> future;
  private final GatewayClock clock;
  private final Consumer<Throwable> failureListener;
  private final long submittedAtNanos;
  private Outcome outcome = Outcome.PENDING;
  private long retryAtNanos = Long.MIN_VALUE;

  GroupCall(
      CompletableFuture<Committed<R>> future,
      GatewayClock clock,
      Consumer<Throwable> failureListener) {
    this.future = future;
    this.clock = clock;
    this.failureListener = failureListener;
    submittedAtNanos = clock.getNanos();
  }

  /** Returns why {@code future}, which is done, has failed, or null if it has not. */
  static @Nullable Throwable findFailure(CompletableFuture<?> future) {
    Throwable failure = future.handle((answer, cause) -> cause).join();
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }

  /**
   * A call that is worth repeating stays pending for the retry delay, so its sender needs no timer.
   */
  Outcome pollOutcome() {
    if (outcome == Outcome.PENDING && future.isDone()) {
      outcome = classifyFailure(findFailure(future));
      if (outcome == Outcome.COMMITTED) {
        clock.recordSample(getTimestampMicros(), submittedAtNanos);
      } else if (outcome == Outcome.THROTTLED || outcome == Outcome.UNANSWERED) {
        retryAtNanos = clock.getNanos() + RETRY_DELAY_NANOS;
        failureListener.accept(getFailure());
      }
    }
    return clock.getNanos() < retryAtNanos ? Outcome.PENDING : outcome;
  }

  R getValue() {
    return future.join().value();
  }

  long getTimestampMicros() {
    return future.join().position().timestampMicros();
  }

  Throwable getFailure() {
    return Objects.requireNonNull(findFailure(future));
  }

  String describeFailure() {
    return GatewayLog.describeFailure(getFailure());
  }

  long getSubmittedAtNanos() {
    return submittedAtNanos;
  }

  private static Outcome classifyFailure(@Nullable Throwable failure) {
    if (failure == null) {
      return Outcome.COMMITTED;
    }
    if (!(failure instanceof RejectedException rejection)) {
      return failure instanceof OverloadedException ? Outcome.THROTTLED : Outcome.UNANSWERED;
    }
    if (rejection.getReason().startsWith(GatewayLeaseState.REJECTION_PREFIX)) {
      return Outcome.FENCED;
    }
    return rejection.isTemporary() ? Outcome.THROTTLED : Outcome.REJECTED;
  }
}
