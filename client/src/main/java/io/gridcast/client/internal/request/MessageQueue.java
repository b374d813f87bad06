package io.gridcast.client.internal.request;

import io.gridcast.client.ExpiredException;
import io.gridcast.client.GridcastException;
import io.gridcast.client.internal.lease.Lease;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The messages that no request carries yet, in submission order. */
final class MessageQueue {
  private static final int MAX_OPERATION_BYTES = Limits.MAX_REQUEST_BYTES - Request.OVERHEAD_BYTES;

  /** Within 1/16 of the default expiry, so that a later message can still share the request. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Completions completions;
  private final ArrayDeque<PendingMessage> messages = new ArrayDeque<>();
  private long byteCount;
  private int urgentCount;
  private int queryCount;
  private int deferrableCount;

  MessageQueue(Completions completions) {
    this.completions = completions;
  }

  boolean hasUrgentMessage() {
    return urgentCount > 0;
  }

  /** Returns when the next message was submitted, or {@code Long.MAX_VALUE}. */
  long getFirstSubmissionNanos() {
    return messages.isEmpty() ? Long.MAX_VALUE : messages.getFirst().submittedAtNanos;
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  /**
   * Returns whether a message is urgent, or no further message can join the next request, so that
   * waiting gains nothing.
   */
  boolean shouldFlush(long maxBytes) {
    return urgentCount > 0
        || messages.size() >= Limits.MAX_OPERATIONS_PER_REQUEST
        || queryCount >= Limits.MAX_QUERIES_PER_REQUEST
        || byteCount >= Math.min(maxBytes, MAX_OPERATION_BYTES)
        || !hasCommonExpiry();
  }

  /** Returns when messages that are all deferrable stop waiting for another to share a request. */
  long getFlushNanos() {
    if (deferrableCount < messages.size()) {
      return Long.MIN_VALUE;
    }
    return messages.isEmpty()
        ? Long.MAX_VALUE
        : messages.getFirst().submittedAtNanos + MAX_DEFERRAL_NANOS;
  }

  /** Returns whether a message does not accept an expiry that is {@code errorNanos} early. */
  boolean exceedsExpiryTolerance(long errorNanos) {
    return errorNanos > 0
        && messages.stream()
            .anyMatch(
                message -> message.expiryNanos - errorNanos < message.getEarliestExpiryNanos());
  }

  boolean hasSendableMessage() {
    return !messages.isEmpty() && !messages.getFirst().isPlaceholder;
  }

  /** Removes {@code message}, if it is queued, and puts any {@code successor} in its position. */
  void replaceMessage(PendingMessage message, @Nullable PendingMessage successor) {
    List<PendingMessage> head = new ArrayList<>();
    while (!message.isCompleted && !messages.isEmpty()) {
      PendingMessage next = messages.removeFirst();
      countMessage(next, -1);
      if (next.equals(message)) {
        break;
      }
      head.add(next);
    }
    if (successor != null) {
      head.add(successor);
    }
    addAllFirst(head);
  }

  boolean isNextUrgent() {
    return messages.getFirst().options.urgent();
  }

  void addLast(PendingMessage message) {
    messages.addLast(message);
    countMessage(message, 1);
  }

  /** Puts messages that were never applied in front, in their order. */
  void addAllFirst(List<PendingMessage> returned) {
    for (int index = returned.size() - 1; index >= 0; index--) {
      messages.addFirst(returned.get(index));
      countMessage(returned.get(index), 1);
    }
  }

  /**
   * Removes the longest prefix that fits one request with one expiry, and fails the messages that
   * have expired or are bound to another history. Only a single message may exceed {@code
   * maxBytes}.
   */
  List<PendingMessage> takeRequest(long maxBytes, Lease lease, long nowNanos) {
    List<PendingMessage> taken = new ArrayList<>();
    int takenBytes = 0;
    int takenQueryCount = 0;
    long latestExpiryNanos = Long.MAX_VALUE;
    long earliestExpiryNanos = Long.MIN_VALUE;
    while (hasSendableMessage() && taken.size() < Limits.MAX_OPERATIONS_PER_REQUEST) {
      PendingMessage message = messages.getFirst();
      GridcastException failure =
          nowNanos >= message.expiryNanos
              ? new ExpiredException(null)
              : message.checkBeforeSigning(lease);
      if (failure != null) {
        completions.failMessage(message, failure);
      } else {
        takenBytes += getEncodedSize(message);
        takenQueryCount += isQuery(message) ? 1 : 0;
        latestExpiryNanos = Math.min(latestExpiryNanos, message.expiryNanos);
        earliestExpiryNanos = Math.max(earliestExpiryNanos, message.getEarliestExpiryNanos());
        if ((takenBytes > Math.min(maxBytes, MAX_OPERATION_BYTES) && !taken.isEmpty())
            || takenQueryCount > Limits.MAX_QUERIES_PER_REQUEST
            || earliestExpiryNanos > latestExpiryNanos) {
          break;
        }
        taken.add(message);
      }
      countMessage(messages.removeFirst(), -1);
    }
    return taken;
  }

  /**
   * Fails the messages that have timed out or expired.
   *
   * @return the next time at which one does
   */
  long failOverdue(TimeoutFactory timeouts, long nowNanos) {
    long deadlineNanos = Long.MAX_VALUE;
    for (int count = messages.size(); count > 0; count--) {
      PendingMessage message = messages.removeFirst();
      long overdueAtNanos = Math.min(message.expiryNanos, message.timeoutNanos);
      if (nowNanos < overdueAtNanos) {
        deadlineNanos = Math.min(deadlineNanos, overdueAtNanos);
        messages.addLast(message);
        continue;
      }
      countMessage(message, -1);
      completions.failMessage(
          message,
          message.timeoutNanos <= message.expiryNanos
              ? timeouts.createException(message.options.timeout(), false, 0, false)
              : new ExpiredException(null));
    }
    return deadlineNanos;
  }

  void failAll(GridcastException failure) {
    failMatching(message -> failure);
  }

  /** Fails each message for which {@code check} returns a failure. */
  void failMatching(Function<PendingMessage, @Nullable GridcastException> check) {
    for (int count = messages.size(); count > 0; count--) {
      PendingMessage message = messages.removeFirst();
      GridcastException failure = check.apply(message);
      if (failure == null) {
        messages.addLast(message);
      } else {
        countMessage(message, -1);
        completions.failMessage(message, failure);
      }
    }
  }

  /** Returns whether the messages that one request could hold may share its expiry. */
  boolean hasCommonExpiry() {
    long latestExpiryNanos = Long.MAX_VALUE;
    long earliestExpiryNanos = Long.MIN_VALUE;
    Iterator<PendingMessage> iterator = messages.iterator();
    for (int count = 0; count < Limits.MAX_OPERATIONS_PER_REQUEST && iterator.hasNext(); count++) {
      PendingMessage message = iterator.next();
      latestExpiryNanos = Math.min(latestExpiryNanos, message.expiryNanos);
      earliestExpiryNanos = Math.max(earliestExpiryNanos, message.getEarliestExpiryNanos());
    }
    return earliestExpiryNanos <= latestExpiryNanos;
  }

  private void countMessage(PendingMessage message, int sign) {
    byteCount += (long) sign * getEncodedSize(message);
    urgentCount += message.options.urgent() ? sign : 0;
    queryCount += isQuery(message) ? sign : 0;
    deferrableCount += message.isDeferrable ? sign : 0;
  }

  static boolean isQuery(PendingMessage message) {
    return message.operation.kind() == Operation.Kind.QUERY;
  }

  private static int getEncodedSize(PendingMessage message) {
    return Operation.OVERHEAD_BYTES + message.operation.payload().length;
  }
}
