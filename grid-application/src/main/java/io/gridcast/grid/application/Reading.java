package io.gridcast.grid.application;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.Quality;

/**
 * A point's last value on one connection.
 *
 * @param connectionId 0 for a value that another publisher had stored before any gateway
 * @param dataLossCount the connection's count when the value arrived, or -1 for a possible replay
 *     that a lost report may have followed
 * @param quality the outstation's own flags
 */
record Reading(long connectionId, int dataLossCount, double value, Quality quality, PointType type)
    implements Encodable {
  /** No connection has this count, so the next value is compared as after a data loss. */
  private static final int PENDING_COMPARISON_COUNT = -1;

  Reading {
    quality = quality.withoutFlag(Quality.Flag.AMBIGUOUS_TIME);
  }

  static Reading readFrom(Decoder decoder) {
    return new Reading(
        decoder.getCounter(),
        decoder.getInt(),
        Double.longBitsToDouble(decoder.getLong()),
        new Quality(decoder.getByte()),
        decoder.getEnum(PointType.values()));
  }

  boolean differsFrom(Reading baseline) {
    return value != baseline.value
        || quality.bits() != baseline.quality.bits()
        || (type != baseline.type && baseline.type != PointType.UNSPECIFIED);
  }

  /** A measurement drifts within its deadband, so a change shows no lost report by itself. */
  boolean mayHaveDriftedFrom(Reading baseline) {
    return type.isMeasurement()
        && type == baseline.type
        && quality.bits() == baseline.quality.bits()
        && !mayFollowLoss(baseline);
  }

  /** Returns whether a report may have been lost since {@code baseline}. */
  boolean mayFollowLoss(Reading baseline) {
    return connectionId != baseline.connectionId || dataLossCount != baseline.dataLossCount;
  }

  /** Returns this reading as a baseline from which no value counts as drift. */
  Reading withPendingComparison() {
    return new Reading(connectionId, PENDING_COMPARISON_COUNT, value, quality, type);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(connectionId).putInt(dataLossCount).putLong(Double.doubleToLongBits(value));
    encoder.putByte(quality.bits()).putEnum(type);
  }
}
