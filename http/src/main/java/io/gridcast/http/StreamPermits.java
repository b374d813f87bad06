package io.gridcast.http;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the open streams. TCP does not show whether a peer reads, so at the limit a new stream
 * replaces the oldest. A client that did read resumes at its last id.
 */
final class StreamPermits {
  static final long MIN_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final int maxCount;
  private final LongSupplier clock;

  /** The start of each stream by its closer, oldest first. Guarded by this. */
  private final Map<Runnable, Long> startNanos = new LinkedHashMap<>();

  StreamPermits(int maxCount, LongSupplier clock) {
    this.maxCount = maxCount;
    this.clock = clock;
  }

  /** Admits the stream that {@code closer} ends, or returns false after {@code timeoutMillis}. */
  synchronized boolean tryAcquire(Runnable closer, long timeoutMillis) throws InterruptedException {
    // A stream that has ended notifies, and is preferable to one that may be read.
    long deadlineNanos = clock.getAsLong() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    while (startNanos.size() >= maxCount && clock.getAsLong() < deadlineNanos) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - clock.getAsLong());
    }
    if (startNanos.size() >= maxCount) {
      Map.Entry<Runnable, Long> oldest = startNanos.entrySet().iterator().next();
      if (clock.getAsLong() - oldest.getValue() < MIN_AGE_NANOS) {
        return false;
      }
      Runnable oldestCloser = oldest.getKey();
      startNanos.remove(oldestCloser);
      oldestCloser.run();
    }
    startNanos.put(closer, clock.getAsLong());
    return true;
  }

  synchronized void releasePermit(Runnable closer) {
    startNanos.remove(closer);
    notifyAll();
  }
}
