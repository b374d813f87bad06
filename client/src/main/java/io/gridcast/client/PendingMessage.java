package io.gridcast.client;

import io.gridcast.protocol.Operation;
import io.gridcast.wormhole.api.HistoryId;
import org.jspecify.annotations.Nullable;

/** A submitted message, until its listener has been told the outcome. */
final class PendingMessage {
  final Operation operation;
  final SendOptions options;
  final ResultListener listener;
  final long submittedAtNanos;
  final long expiryNanos;
  final long timeoutNanos;
  boolean isCompleted;

  /** Whether it waits to share the request of a later message. Set before it is queued. */
  boolean isDeferrable;

  /** Whether it is one of the library's own, which need no order. Set before it is queued. */
  boolean isUnordered;

  /** Whether it is never sent, and holds back later messages until it is replaced. */
  boolean isPlaceholder;

  PendingMessage(
      Operation operation, SendOptions options, long submittedAtNanos, ResultListener listener) {
    this.operation = operation;
    this.options = options;
    this.listener = listener;
    this.submittedAtNanos = submittedAtNanos;
    this.expiryNanos = submittedAtNanos + options.expiry().toNanos();
    this.timeoutNanos = submittedAtNanos + options.timeout().toNanos();
  }

  /** Returns a placeholder that does not expire, and whose outcome nobody awaits. */
  static PendingMessage createBarrier(long nowNanos) {
    PendingMessage barrier =
        new PendingMessage(
            new Operation(Operation.Kind.MULTICAST, new byte[0]),
            new SendOptions(SendOptions.MAX_DURATION, SendOptions.MAX_DURATION, false),
            nowNanos,
            new ResultListener() {
              @Override
              public void onResult(Result result) {}

              @Override
              public void onFailure(GridcastException failure) {}
            });
    barrier.isPlaceholder = true;
    return barrier;
  }

  /** Returns another message with the same options and deadlines. */
  PendingMessage withOperation(Operation value, ResultListener resultListener) {
    return new PendingMessage(value, options, submittedAtNanos, resultListener);
  }

  /** Returns the earliest expiry that the message accepts in order to share a request. */
  long getEarliestExpiryNanos() {
    return expiryNanos - options.expiry().toNanos() / 16;
  }

  /** Returns the failure of a message that is bound to another history or epoch, or null. */
  @Nullable GridcastException checkBinding(Lease lease) {
    HistoryId historyId = lease.findHistoryId();
    if (historyId == null) {
      return null;
    }
    if ((options.historyId() != null && !historyId.equals(options.historyId()))
        || (options.historyNumber() != 0 && options.historyNumber() != lease.getHistoryCount())) {
      return new HistoryChangedException(historyId);
    }
    return options.basisMicros() != 0 && options.basisMicros() < lease.getClock().getEpochMicros()
        ? new ExpiredException(null)
        : null;
  }
}
