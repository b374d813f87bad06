package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What the point list said about a command when the group accepted it. A substation therefore needs
 * no copy of the list, and a new list cannot change an accepted command.
 *
 * @param rawValue what to send to the device: of a set point, its value without the scaling
 * @param feedbackAddress the point that the command moves, or null
 * @param feedbackRawValue what that point reports once the command has taken effect, or null if the
 *     command orders no position, as a step does not
 */
public record CommandBinding(
    String name,
    String unit,
    IecType type,
    double rawValue,
    Pulse pulse,
    @Nullable Integer feedbackAddress,
    @Nullable Double feedbackRawValue)
    implements Encodable {
  public CommandBinding {
    GridFormat.checkFinite(rawValue);
    if (feedbackRawValue != null) {
      GridFormat.checkFinite(feedbackRawValue);
    }
  }

  /** The name comes first, as in a {@link PointLabel}. */
  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putShortText(PointId.putName(encoder, name), unit).putByte(type.getTypeId());
    GridFormat.putDouble(encoder, rawValue).putEnum(pulse).putBoolean(feedbackAddress != null);
    if (feedbackAddress != null) {
      encoder.putInt(feedbackAddress);
    }
    encoder.putBoolean(feedbackRawValue != null);
    if (feedbackRawValue != null) {
      GridFormat.putDouble(encoder, feedbackRawValue);
    }
  }

  static CommandBinding readFrom(Decoder decoder) {
    return new CommandBinding(
        PointId.readName(decoder),
        GridFormat.getUnit(decoder),
        IecType.readFrom(decoder),
        GridFormat.getDouble(decoder),
        decoder.getEnum(Pulse.values()),
        decoder.getBoolean() ? GridFormat.getIndex(decoder) : null,
        decoder.getBoolean() ? GridFormat.getDouble(decoder) : null);
  }
}
