package io.gridcast.gateway;

import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes in flight to about those that the group commits in a second, so that none
 * expires behind the others, and a claim waits for no more. See journal/thin-links.md.
 */
final class UploadWindow {
  /** Takes about 1 s at 64 kbit/s while the client still sends each request to all members. */
  private static final int MIN_BYTES = 1024;

  private static final int MAX_BYTES = 256 * 1024;
  private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** A few bytes may pass within a traffic shaper's burst, which overstates the rate. */
  private static final long MIN_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The link may have slowed since the window was last in use. */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  private int windowBytes = MIN_BYTES;
  private int inFlightBytes;
  private long usedAtNanos;

  /** The lowest latency so far, which no smaller window reduces. */
  private long baseLatencyNanos = TARGET_LATENCY_NANOS;

  /** Returns the bytes that may still be submitted, which can be negative. */
  int getAvailableBytes(long nowNanos) {
    if (inFlightBytes >= windowBytes / 2) {
      usedAtNanos = nowNanos;
    } else if (nowNanos - usedAtNanos > LIFETIME_NANOS) {
      windowBytes = MIN_BYTES;
    }
    return windowBytes - inFlightBytes;
  }

  /** Returns the bytes in flight, these included. */
  int addBytes(int byteCount) {
    inFlightBytes += byteCount;
    return inFlightBytes;
  }

  void removeBytes(int byteCount) {
    inFlightBytes -= byteCount;
  }

  /** A timely commit gives only a lower bound on the throughput, so it never shrinks the window. */
  void recordCommit(int bytesAtSubmission, long latencyNanos, long nowNanos) {
    baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
    long targetNanos = TARGET_LATENCY_NANOS + baseLatencyNanos;
    long capacityBytes =
        bytesAtSubmission * targetNanos / Math.max(MIN_LATENCY_NANOS, latencyNanos);
    if (capacityBytes >= windowBytes || latencyNanos > targetNanos) {
      windowBytes = (int) Math.min(MAX_BYTES, Math.max(MIN_BYTES, capacityBytes));
      usedAtNanos = nowNanos;
    }
  }
}
