package io.gridcast.protocol.multiplex;

import java.util.concurrent.TimeUnit;

/**
 * The dialer's limit on the bulk frames of all channels of a link: the bytes that it has received
 * within the last round trip and 50 ms. So a reply waits for about 50 ms behind them, whether the
 * network or the dialer's CPU is the bottleneck. Both ends count the bytes of all channels' frames.
 */
final class BulkWindow {
  static final int MIN_BYTES = 16 * 1024;

  /** At least this much arrives between two credits. */
  static final int MIN_CREDITED_BYTES = MIN_BYTES / 4;

  /** A TCP connection on a long path has no larger window. */
  static final int MAX_BYTES = 16 << 20;

  private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A joiner answers a hello late, which says nothing of the path. */
  private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final int BUCKET_COUNT = 4;

  /** The received bytes of the current part of the period, and of the parts before it. */
  private final int[] bucketBytes = new int[BUCKET_COUNT + 1];

  private long bucketStartNanos = Long.MIN_VALUE / 2;
  private int bucketIndex;
  private long roundTripNanos = MAX_ROUND_TRIP_NANOS;

  /** What the sender may still send. A frame can exceed it, and so can all that are not bulk. */
  private long creditBytes = MIN_BYTES;

  private long uncreditedBytes;

  void recordRoundTrip(long sampleNanos) {
    roundTripNanos = Math.min(roundTripNanos, sampleNanos);
  }

  /** Counts a received frame, and returns the credit to send for it, or 0. */
  int addFrame(int frameBytes, long nowNanos) {
    long bucketNanos = (roundTripNanos + MAX_QUEUE_NANOS) / BUCKET_COUNT;
    long endedCount = (nowNanos - bucketStartNanos) / bucketNanos;
    bucketStartNanos += endedCount * bucketNanos;
    for (long count = Math.min(endedCount, bucketBytes.length); count > 0; count--) {
      bucketIndex = (bucketIndex + 1) % bucketBytes.length;
      bucketBytes[bucketIndex] = 0;
    }
    bucketBytes[bucketIndex] = Math.min(MAX_BYTES, bucketBytes[bucketIndex] + frameBytes);
    creditBytes -= frameBytes;
    uncreditedBytes += frameBytes;
    int recentBytes = 0;
    for (int byteCount : bucketBytes) {
      recentBytes += byteCount;
    }
    int windowBytes = Math.max(MIN_BYTES, Math.min(MAX_BYTES, recentBytes));
    if (creditBytes > windowBytes - windowBytes / 3 || uncreditedBytes < MIN_CREDITED_BYTES) {
      return 0;
    }
    uncreditedBytes = 0;
    int addedBytes = (int) (windowBytes - creditBytes);
    creditBytes = windowBytes;
    return addedBytes;
  }
}
