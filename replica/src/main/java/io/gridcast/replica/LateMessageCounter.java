package io.gridcast.replica;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Counts one group's messages that had no reply within 200 ms. A request has no send time, so the
 * messages that a client queued behind a full window of late requests are estimated: they count as
 * submitted at a steady rate. The differences of the expiries show when that queue began and ended,
 * unless the client's lifetimes differ. A queue that is too short for its sender's rate shows that
 * the sender was blocked, so its next messages count as queued too.
 */
final class LateMessageCounter {
  private static final long LATE_NANOS = Limits.DEADLINE_NANOS;

  /** A client sends its queue over several round trips. */
  private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Of the messages that the window's rate predicts. That rate is from few intervals. */
  private static final double MIN_QUEUED_FRACTION = 0.75;

  private static final int MAX_SESSION_COUNT = 1024;

  /** Exceeds the time from one drop of an unanswered request to the drop of its next copy. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final LateMessageTotal total;
  private final StallDetector stalls;
  private final Map<SessionKey, Delay> delays = new HashMap<>();

  private record SessionKey(ClientId client, long session) {
    SessionKey(Request request) {
      this(request.getClient(), request.session());
    }
  }

  /** The consecutive late requests of one session. The times and the sequence are the last's. */
  private static final class Delay {
    int requestCount;
    long sequence;
    long startNanos;
    long endNanos;
    long expiryMicros;
    long firstExpiryMicros;
    int messageCount;

    /** The mean time between the submissions of the window's messages. */
    double intervalNanos;

    long queueStartNanos;
    long queuedCount;

    /** Those of {@link #queuedCount} that their expiries show as having waited in the client. */
    long clientQueuedCount;

    long measuredLateCount;
    long lateQueuedCount;
  }

  LateMessageCounter(LateMessageTotal total, StallDetector stalls) {
    this.total = total;
    this.stalls = stalls;
  }

  /** Takes a request at its reply, or at its drop. */
  void recordRequest(Request request, long arrivalNanos, long nowNanos) {
    Delay delay = delays.isEmpty() ? null : delays.get(new SessionKey(request));
    int messageCount = request.operations().size();
    if (delay != null && request.sequence() <= delay.sequence) {
      delay.endNanos = nowNanos; // It was counted at its drop.
      return;
    }
    if (delay != null && delay.requestCount >= Limits.LARGE_REQUEST_WINDOW) {
      long submittedNanos = estimateSubmissionNanos(delay, request);
      boolean wasQueued = Math.abs(arrivalNanos - submittedNanos) > LATE_NANOS;
      if (arrivalNanos - delay.endNanos <= MAX_DRAIN_NANOS && (wasQueued || hasBacklog(delay))) {
        if (delay.queuedCount == 0) { // Its earlier messages may have timed out in the client.
          boolean isInStall = submittedNanos < delay.endNanos - LATE_NANOS;
          delay.queueStartNanos = isInStall ? submittedNanos : delay.startNanos;
        }
        if (nowNanos - arrivalNanos > LATE_NANOS) { // The stall continues for the rest.
          delay.sequence = request.sequence();
          delay.endNanos = nowNanos;
        }
        delay.clientQueuedCount += wasQueued ? messageCount : 0;
        addQueuedMessages(delay, request, arrivalNanos, nowNanos);
        return;
      }
      // Small requests have a larger window.
      if (delay.requestCount == Limits.ORDINARY_WINDOW
          || arrivalNanos > delay.endNanos
          || delay.queuedCount > 0) {
        delays.remove(new SessionKey(request));
        delay = null;
      }
    }
    long startNanos = stalls.getWaitStartNanos(arrivalNanos);
    if (nowNanos - startNanos > LATE_NANOS) {
      total.addOwnCount(request.getClient(), messageCount, nowNanos);
      if (delay != null || delays.size() < MAX_SESSION_COUNT) {
        delay = delays.computeIfAbsent(new SessionKey(request), key -> new Delay());
        recordRate(delay, request);
        delay.requestCount++;
        delay.sequence = request.sequence();
        delay.startNanos = startNanos;
        delay.endNanos = nowNanos;
        delay.expiryMicros = request.expiryMicros();
      }
    } else if (delay != null) {
      delays.remove(new SessionKey(request));
    }
  }

  void removeIdleSessions(long nowNanos) {
    delays.values().removeIf(delay -> nowNanos - delay.endNanos > MAX_IDLE_NANOS);
    total.removeIdleClients(nowNanos);
  }

  /** Assumes that {@code request} has the lifetime of the last late one. */
  private static long estimateSubmissionNanos(Delay delay, Request request) {
    long offsetNanos = TimeUnit.MICROSECONDS.toNanos(request.expiryMicros() - delay.expiryMicros);
    return delay.startNanos + Math.max(0, Math.min(offsetNanos, MAX_IDLE_NANOS));
  }

  private static void recordRate(Delay delay, Request request) {
    if (delay.requestCount == 0) {
      delay.firstExpiryMicros = request.expiryMicros();
    } else {
      long spanNanos =
          TimeUnit.MICROSECONDS.toNanos(request.expiryMicros() - delay.firstExpiryMicros);
      delay.intervalNanos = (double) spanNanos / Math.max(1, delay.messageCount);
    }
    delay.messageCount += request.operations().size();
  }

  /**
   * Returns whether the client's queue stopped growing during the stall. A sender that limits its
   * messages in flight, such as {@code publish}, submits the rest only after the stall.
   */
  private static boolean hasBacklog(Delay delay) {
    long lateSpanNanos = delay.endNanos - LATE_NANOS - delay.queueStartNanos;
    return delay.clientQueuedCount > 0
        && (double) delay.clientQueuedCount * delay.intervalNanos
            < MIN_QUEUED_FRACTION * (double) lateSpanNanos;
  }

  private void addQueuedMessages(Delay delay, Request request, long arrivalNanos, long nowNanos) {
    int messageCount = request.operations().size();
    delay.queuedCount += messageCount;
    delay.measuredLateCount += nowNanos - arrivalNanos > LATE_NANOS ? messageCount : 0;
    double lateFraction =
        (double) (delay.endNanos - LATE_NANOS - delay.queueStartNanos)
            / (double) Math.max(1, arrivalNanos - delay.queueStartNanos);
    long estimate =
        Math.max(
            delay.measuredLateCount,
            (long) ((double) delay.queuedCount * Math.min(1, lateFraction)));
    if (estimate > delay.lateQueuedCount) {
      total.addOwnCount(request.getClient(), estimate - delay.lateQueuedCount, nowNanos);
      delay.lateQueuedCount = estimate;
    }
  }
}
