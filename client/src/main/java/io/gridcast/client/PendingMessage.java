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

  PendingMessage(
      Operation operation, SendOptions options, long submittedAtNanos, ResultListener listener) {
    this.operation = operation;
    this.options = options;
    this.listener = listener;
    this.submittedAtNanos = submittedAtNanos;
    this.expiryNanos = submittedAtNanos + options.expiry().toNanos();
    this.timeoutNanos = submittedAtNanos + options.timeout().toNanos();
  }

  /** Returns the earliest expiry that the message accepts in order to share a request. */
  long getEarliestExpiryNanos() {
    return expiryNanos - options.expiry().toNanos() / 16;
  }

  /** Returns the failure of a message that must not be applied in {@code historyId}, or null. */
  @Nullable HistoryChangedException checkHistory(@Nullable HistoryId historyId) {
    HistoryId expected = options.historyId();
    return expected == null || historyId == null || expected.equals(historyId)
        ? null
        : new HistoryChangedException(historyId);
  }
}
