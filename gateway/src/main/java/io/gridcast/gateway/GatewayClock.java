package io.gridcast.gateway;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * The times that the core was last given, and bounds of the agreed time from the group's answers.
 */
final class GatewayClock {
  private long nowNanos;
  private Instant wallTime = Instant.EPOCH;

  // The answer with the highest timestamp.
  private long sampleMicros;
  private long sampleSubmittedAtNanos;
  private long sampleReceivedAtNanos;
  private boolean isSampleNew;

  void advanceTime(long newNanos, Instant newWallTime) {
    nowNanos = newNanos;
    wallTime = newWallTime;
    if (isSampleNew) {
      // After a stall, the answer may have arrived later than the time of the step that saw it.
      sampleReceivedAtNanos = newNanos;
      isSampleNew = false;
    }
  }

  long getNanos() {
    return nowNanos;
  }

  Instant getWallTime() {
    return wallTime;
  }

  /** Records the agreed time of a message that was submitted at {@code submittedAtNanos}. */
  void recordSample(long timestampMicros, long submittedAtNanos) {
    if (timestampMicros > sampleMicros) {
      sampleMicros = timestampMicros;
      sampleSubmittedAtNanos = submittedAtNanos;
      sampleReceivedAtNanos = nowNanos;
      isSampleNew = true;
    }
  }

  /** Returns a lower bound of the agreed time. */
  long getMinAgreedMicros() {
    return sampleMicros == 0 ? 0 : sampleMicros + (nowNanos - sampleReceivedAtNanos) / 1000;
  }

  /** Returns a local time that is no later than the agreed time {@code agreedMicros}. */
  long computeEarliestNanos(long agreedMicros) {
    return sampleSubmittedAtNanos + TimeUnit.MICROSECONDS.toNanos(agreedMicros - sampleMicros);
  }
}
