package io.gridcast.bench;

import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/**
 * Monotonic time in microseconds from the end of the warm-up. The wall clock is read once, so
 * machines that share an origin agree as closely as their wall clocks did at that moment.
 */
public final class RunClock {
  public static final long MICROS_PER_SECOND = 1_000_000;

  /** Shared, or a pause between the two reads would set two clocks of a process apart. */
  private static final long EPOCH_OFFSET_MICROS = getEpochMicros() - System.nanoTime() / 1000;

  private final long originEpochMicros;

  public RunClock(long originEpochMicros) {
    this.originEpochMicros = originEpochMicros;
  }

  public static long getEpochMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * MICROS_PER_SECOND + now.getNano() / 1000;
  }

  public static long toMicros(double seconds) {
    return Math.round(seconds * MICROS_PER_SECOND);
  }

  public static double toSeconds(long micros) {
    return micros / (double) MICROS_PER_SECOND;
  }

  public long getOriginEpochMicros() {
    return originEpochMicros;
  }

  public long getMicros() {
    return System.nanoTime() / 1000 + EPOCH_OFFSET_MICROS - originEpochMicros;
  }

  public void sleepUntil(long timeMicros) throws InterruptedException {
    for (long now = getMicros(); now < timeMicros; now = getMicros()) {
      LockSupport.parkNanos((timeMicros - now) * 1000);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
