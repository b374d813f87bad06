package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What a point list adds to a value. The value beside it is then scaled, and in {@code unit}.
 *
 * @param rawValue the value as the substation has published it
 * @param condition of an update or an alarm entry whose alarms the list decides; otherwise null
 * @param priority see {@link PointDefinition#priority}
 */
public record PointLabel(
    String name, String unit, double rawValue, @Nullable AlarmCondition condition, int priority)
    implements Encodable {
  private static final AlarmCondition[] CONDITIONS = AlarmCondition.values();

  public PointLabel {
    GridFormat.checkFinite(rawValue);
    GridFormat.checkRange("priority", priority, 0, PointDefinition.MAX_PRIORITY);
  }

  /** The name comes first, and as a {@link PointId}, so that a stream's filter can match it. */
  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putShortText(PointId.putName(encoder, name), unit);
    GridFormat.putDouble(encoder, rawValue).putBoolean(condition != null);
    if (condition != null) {
      encoder.putEnum(condition);
    }
    encoder.putByte(priority);
  }

  static PointLabel readFrom(Decoder decoder) {
    return new PointLabel(
        PointId.readName(decoder),
        GridFormat.getUnit(decoder),
        GridFormat.getDouble(decoder),
        decoder.getBoolean() ? decoder.getEnum(CONDITIONS) : null,
        decoder.getByte());
  }
}
