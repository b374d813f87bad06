package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway needs of a stored point, in half the bytes of a {@link PointState}.
 *
 * @param update the stored value, quality, source time and type
 * @param inferredValue the value of a recent inferred alarm whose report is missing
 */
public record StoredReading(PointUpdate update, @Nullable Double inferredValue)
    implements Encodable {
  public static StoredReading fromState(PointState state, @Nullable Double inferredValue) {
    return new StoredReading(
        new PointUpdate(state.point(), state.value())
            .withQuality(state.quality())
            .withSourceTime(state.sourceTimeMicros())
            .withType(state.type()),
        inferredValue);
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putDouble(encoder.put(update.point()), update.value());
    encoder.putByte(update.quality().bits()).putLong(update.sourceTimeMicros());
    encoder.putEnum(update.type()).putBoolean(inferredValue != null);
    if (inferredValue != null) {
      GridFormat.putDouble(encoder, inferredValue);
    }
  }

  static StoredReading readFrom(Decoder decoder) {
    return new StoredReading(
        new PointUpdate(PointId.readFrom(decoder), GridFormat.getDouble(decoder))
            .withQuality(new Quality(decoder.getByte()))
            .withSourceTime(decoder.getCounter())
            .withType(decoder.getEnum(PointType.values())),
        decoder.getBoolean() ? GridFormat.getDouble(decoder) : null);
  }
}
