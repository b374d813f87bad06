package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * A tag, which makes its point refuse every command.
 *
 * @param number the sequence number of the history entry that records its setting
 * @param name the point's name in the list, or empty
 */
public record Tag(
    int substation,
    PointId point,
    long number,
    String reason,
    Actor setBy,
    long timestampMicros,
    String name)
    implements Encodable {
  public static final int MAX_REASON_BYTES = 200;

  /** The encoding that ends with a name. It is never stored. */
  private static final int NAMED_FORMAT_VERSION = 2;

  public Tag {
    checkReason(reason);
  }

  /** Creates a tag with no name. */
  public Tag(
      int substation,
      PointId point,
      long number,
      String reason,
      Actor setBy,
      long timestampMicros) {
    this(substation, point, number, reason, setBy, timestampMicros, "");
  }

  public Tag withPoint(PointId newPoint, String newName) {
    return new Tag(substation, newPoint, number, reason, setBy, timestampMicros, newName);
  }

  public static Tag readFrom(Decoder decoder) {
    int formatVersion = decoder.getByte();
    GridFormat.checkRange("formatVersion", formatVersion, GridFormat.VERSION, NAMED_FORMAT_VERSION);
    return new Tag(
        GridFormat.getIndex(decoder),
        PointId.readFrom(decoder),
        decoder.getCounter(),
        GridFormat.getShortText(decoder),
        Actor.readFrom(decoder),
        decoder.getCounter(),
        formatVersion == NAMED_FORMAT_VERSION ? PointId.readName(decoder) : "");
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(name.isEmpty() ? GridFormat.VERSION : NAMED_FORMAT_VERSION);
    encoder.putInt(substation).put(point).putLong(number);
    GridFormat.putShortText(encoder, reason).put(setBy).putLong(timestampMicros);
    if (!name.isEmpty()) {
      PointId.putName(encoder, name);
    }
  }

  static void checkReason(String reason) {
    GridFormat.checkText("reason", reason, MAX_REASON_BYTES);
    if (reason.chars().allMatch(character -> character == ' ')) {
      throw new IllegalArgumentException("reason is empty");
    }
  }
}
