package io.gridcast.replica.delivery;

import io.gridcast.protocol.Operation;

/**
 * Learns which types of a group's operations read only cached rows, so that they need no
 * prediction. A type is a payload's first two bytes, which in the bundled application are its
 * format and kind.
 */
final class OperationTypes {
  /** Whatever a type's rate of misses, at most 1.1% of its calls then miss unpredicted. */
  static final int MIN_CACHED_STREAK = 32;

  private static final int TYPE_COUNT = 256;

  /** By type, the consecutive predictions whose keys were all cached. Types may share an entry. */
  private final byte[] cachedStreaks = new byte[TYPE_COUNT];

  boolean needsPrediction(Operation operation) {
    return cachedStreaks[computeType(operation)] < MIN_CACHED_STREAK;
  }

  void recordCached(Operation operation) {
    if (needsPrediction(operation)) {
      cachedStreaks[computeType(operation)]++;
    }
  }

  void recordMiss(Operation operation) {
    cachedStreaks[computeType(operation)] = 0;
  }

  private static int computeType(Operation operation) {
    byte[] payload = operation.payload();
    return payload.length < 2 ? 0 : (31 * payload[0] + payload[1]) & (TYPE_COUNT - 1);
  }
}
