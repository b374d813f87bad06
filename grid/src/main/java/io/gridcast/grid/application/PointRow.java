package io.gridcast.grid.application;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;

/**
 * A stored point. Trailing fields that are 0 are omitted.
 *
 * @param leaseId the lease of the gateway that published it, or 0 for any other publisher
 * @param inferredAlarmMicros when {@code inferredValue} raised an alarm whose report is missing, or
 *     0
 */
record PointRow(PointState state, long leaseId, long inferredAlarmMicros, double inferredValue) {
  static PointRow decode(byte[] bytes) {
    Decoder decoder = new Decoder(bytes);
    return new PointRow(
        PointState.readFrom(decoder),
        decoder.getRemaining() > 0 ? decoder.getCounter() : 0,
        decoder.getRemaining() > 0 ? decoder.getCounter() : 0,
        decoder.getRemaining() > 0 ? Double.longBitsToDouble(decoder.getLong()) : 0);
  }

  byte[] encode() {
    if (leaseId == 0) {
      return state.encode();
    }
    Encoder encoder = new Encoder(47).put(state).putLong(leaseId);
    if (inferredAlarmMicros != 0) {
      encoder.putLong(inferredAlarmMicros).putLong(Double.doubleToLongBits(inferredValue));
    }
    return encoder.toBytes();
  }

  /**
   * Returns whether {@code update} differs at most in its source time and the flags for its age and
   * time.
   */
  boolean hasReading(PointUpdate update) {
    return state.value() == update.value()
        && state.type() == update.type()
        && state.quality().getReadingFlags().equals(update.quality().getReadingFlags());
  }
}
