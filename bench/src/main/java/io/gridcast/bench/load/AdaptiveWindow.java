package io.gridcast.bench.load;

/**
 * Limits the messages of a bulk transfer that await an answer. It grows while answers are quick and
 * halves when they are not, so that the transfer runs at the speed of the machine. Thread-safe.
 */
final class AdaptiveWindow {
  static final long TARGET_LATENCY_MICROS = 250_000;
  static final int MIN_SIZE = 16;

  /** In bytes of records this stays below one client's limit on pending messages. */
  static final int MAX_SIZE = 1536;

  private static final double GROWTH_PER_ANSWER = 0.25;

  private double size = MIN_SIZE;
  private int pendingCount;
  private long lastDecreaseMicros = Long.MIN_VALUE;

  synchronized int getSize() {
    return (int) size;
  }

  synchronized void acquirePermit() throws InterruptedException {
    while (pendingCount >= getSize()) {
      wait();
    }
    pendingCount++;
  }

  synchronized void releasePermit(long sentMicros, long answeredMicros) {
    if (answeredMicros - sentMicros <= TARGET_LATENCY_MICROS) {
      size = Math.min(MAX_SIZE, size + GROWTH_PER_ANSWER);
    } else if (sentMicros >= lastDecreaseMicros) { // Earlier messages reflect the earlier size.
      size = Math.max(MIN_SIZE, size / 2);
      lastDecreaseMicros = answeredMicros;
    }
    pendingCount--;
    notifyAll();
  }

  synchronized void waitUntilEmpty() throws InterruptedException {
    while (pendingCount > 0) {
      wait();
    }
  }
}
