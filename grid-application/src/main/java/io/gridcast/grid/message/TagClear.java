package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;

/**
 * Removes one tag, and returns it. It is refused unless exactly one of the point's tags matches.
 *
 * @param tagNumber the tag's number, or 0 for any
 * @param reason the tag's reason; with a {@code tagNumber} it may be empty, for any
 */
public record TagClear(
    int substation, PointId point, String name, long tagNumber, String reason, String operator)
    implements OperatorUpdate<Tag> {
  public TagClear {
    GridFormat.checkIndex("substation", substation);
    GridFormat.checkCounter("tagNumber", tagNumber);
    if (tagNumber == 0 || !reason.isEmpty()) {
      Tag.checkReason(reason);
    }
    Actor.checkOperator(operator);
  }

  public TagClear(int substation, PointId point, long tagNumber, String reason, String operator) {
    this(substation, point, "", tagNumber, reason, operator);
  }

  public TagClear(Tag tag, String operator) {
    this(tag.substation(), tag.point(), tag.name(), tag.number(), tag.reason(), operator);
  }

  public boolean matchesTag(Tag tag) {
    return (tagNumber == 0 || tagNumber == tag.number())
        && (reason.isEmpty() || reason.equals(tag.reason()));
  }

  @Override
  public Tag decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, Tag::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.TAG_CLEAR.writeHeader(encoder).putInt(substation).put(point);
    PointId.putOptionalName(encoder, name).putLong(tagNumber);
    GridFormat.putShortText(GridFormat.putShortText(encoder, reason), operator);
  }

  @Override
  public TagClear withPoint(PointId newPoint, String newName) {
    return new TagClear(substation, newPoint, newName, tagNumber, reason, operator);
  }

  static TagClear readBody(Decoder decoder) {
    return new TagClear(
        GridFormat.getIndex(decoder),
        PointId.readFrom(decoder),
        PointId.readOptionalName(decoder),
        decoder.getCounter(),
        GridFormat.getShortText(decoder),
        GridFormat.getShortText(decoder));
  }
}
