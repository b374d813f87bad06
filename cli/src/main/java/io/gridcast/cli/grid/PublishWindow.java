package io.gridcast.cli.grid;

import java.time.Duration;

/**
 * Limits the lines in flight to what the link commits in a quarter of their expiry, which counts
 * from their submission. It starts small, and doubles with each round trip. It is thread-safe.
 */
final class PublishWindow {
  /** With the minimum charge this allows 2,048 lines in flight, well within the client's limits. */
  private static final int MAX_CHARACTERS = 2 << 20;

  private static final int MIN_CHARACTERS = 16 * 1024;
  private static final int MIN_CHARGE = 1024;

  private final long targetLatencyNanos;
  private int limitCharacters = MIN_CHARACTERS;
  private int usedCharacters;

  PublishWindow(Duration expiry) {
    targetLatencyNanos = expiry.toNanos() / 4;
  }

  /** A line that exceeds the limit is sent alone. */
  synchronized boolean hasRoom(int lineLength) {
    return usedCharacters == 0 || usedCharacters + getCharge(lineLength) <= limitCharacters;
  }

  synchronized void acquireLine(int lineLength) throws InterruptedException {
    while (!hasRoom(lineLength)) {
      wait();
    }
    usedCharacters += getCharge(lineLength);
  }

  /** Adapts the limit to a line that was committed. Only a window in use grows. */
  synchronized void recordLatency(int lineLength, long latencyNanos) {
    if (latencyNanos > targetLatencyNanos) {
      limitCharacters = Math.max(MIN_CHARACTERS, limitCharacters - getCharge(lineLength));
    } else if (2 * usedCharacters >= limitCharacters) {
      limitCharacters = Math.min(MAX_CHARACTERS, limitCharacters + getCharge(lineLength));
    }
  }

  synchronized void releaseLine(int lineLength) {
    usedCharacters -= getCharge(lineLength);
    notifyAll();
  }

  private static int getCharge(int lineLength) {
    return Math.max(lineLength, MIN_CHARGE);
  }
}
