package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * A tag, which makes its point refuse every command.
 *
 * @param number the sequence number of the history entry that records its setting
 */
public record Tag(
    int substation, PointId point, long number, String reason, Actor setBy, long timestampMicros)
    implements Encodable {
  public static final int MAX_REASON_BYTES = 200;

  public Tag {
    checkReason(reason);
  }

  public static Tag readFrom(Decoder decoder) {
    return new Tag(
        GridFormat.getIndex(GridFormat.checkVersion(decoder)),
        PointId.readFrom(decoder),
        decoder.getCounter(),
        GridFormat.getShortText(decoder),
        Actor.readFrom(decoder),
        decoder.getCounter());
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putVersion(encoder).putInt(substation).put(point).putLong(number);
    GridFormat.putShortText(encoder, reason).put(setBy).putLong(timestampMicros);
  }

  static void checkReason(String reason) {
    GridFormat.checkText("reason", reason, MAX_REASON_BYTES);
    if (reason.chars().allMatch(character -> character == ' ')) {
      throw new IllegalArgumentException("reason is empty");
    }
  }
}
