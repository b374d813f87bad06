package io.gridcast.client.internal.link;

import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Finds a slot that sends far more than the others. All correct members send about the same, so the
 * limit follows the third-highest slot and needs no knowledge of the application's rates.
 */
final class FloodDetector {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int BYTES_PER_UNIT = 16 * 1024;

  /** More than a subscription window of the largest events, which one member may send first. */
  private static final int FREE_UNITS = 8192;

  private static final int MAX_RATIO = 4;

  private final long[] units = new long[Thresholds.SLOT_COUNT];
  private long periodEndNanos = Long.MIN_VALUE;

  /** Counts a frame, and returns whether {@code slot} is flooding. */
  boolean addFrame(int slot, byte[] frame, long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + PERIOD_NANOS;
      Arrays.fill(units, 0);
    }
    units[slot] += ReplicaFrame.Page.countFrames(frame) + frame.length / BYTES_PER_UNIT;
    return units[slot] > FREE_UNITS
        && units[slot] > FREE_UNITS + MAX_RATIO * Slots.getThirdHighest(units);
  }
}
