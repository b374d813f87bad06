package io.gridcast.grid.message;

import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Encodable;
import io.gridcast.wormhole.api.Encoder;

/**
 * What a gateway needs of a stored point, in half the bytes of a {@link PointState}.
 *
 * @param update the stored value, quality, source time and type
 * @param awaitsReport whether the value recently raised an inferred alarm, and no report followed
 */
public record StoredReading(PointUpdate update, boolean awaitsReport) implements Encodable {
  public static StoredReading fromState(PointState state, boolean awaitsReport) {
    return new StoredReading(
        new PointUpdate(state.point(), state.value())
            .withQuality(state.quality())
            .withSourceTime(state.sourceTimeMicros())
            .withType(state.type()),
        awaitsReport);
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putDouble(encoder.put(update.point()), update.value());
    encoder.putByte(update.quality().bits()).putLong(update.sourceTimeMicros());
    encoder.putEnum(update.type()).putBoolean(awaitsReport);
  }

  static StoredReading readFrom(Decoder decoder) {
    return new StoredReading(
        new PointUpdate(PointId.readFrom(decoder), GridFormat.getDouble(decoder))
            .withQuality(new Quality(decoder.getByte()))
            .withSourceTime(decoder.getCounter())
            .withType(decoder.getEnum(PointType.values())),
        decoder.getBoolean());
  }
}
