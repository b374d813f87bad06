package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.List;

/** Adds a tag to a point. Each adds a new one, since two crews may give the same reason. */
public record TagSet(int substation, PointId point, String name, String reason, String operator)
    implements OperatorUpdate<TagSet.Receipt> {
  /**
   * What the tag has stopped, and what it cannot.
   *
   * @param refusedCount the point's waiting commands, none of which is granted any more
   * @param claimedCount its claimed commands that may still move the equipment: those without a
   *     result, and unexpired ones whose result is {@code UNKNOWN}. An unstopped command of an
   *     earlier epoch counts as claimed until 10 minutes after its expiry, since its claim may be
   *     lost.
   * @param claimedCommandNumbers the last {@link #MAX_LISTED_COMMANDS} of those, in order
   */
  public record Receipt(
      long tagNumber, int refusedCount, int claimedCount, List<Long> claimedCommandNumbers)
      implements Encodable {
    public static final int MAX_LISTED_COMMANDS = 100;

    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putVersion(encoder).putLong(tagNumber).putInt(refusedCount).putInt(claimedCount);
      encoder.putInt(claimedCommandNumbers.size());
      claimedCommandNumbers.forEach(encoder::putLong);
    }

    static Receipt readFrom(Decoder decoder) {
      return new Receipt(
          GridFormat.checkVersion(decoder).getCounter(),
          decoder.getInt(),
          decoder.getInt(),
          decoder.getList(MAX_LISTED_COMMANDS, Decoder::getCounter));
    }
  }

  public TagSet {
    GridFormat.checkIndex("substation", substation);
    Tag.checkReason(reason);
    Actor.checkOperator(operator);
  }

  public TagSet(int substation, PointId point, String reason, String operator) {
    this(substation, point, "", reason, operator);
  }

  @Override
  public Receipt decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, Receipt::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.TAG_SET.writeHeader(encoder).putInt(substation).put(point);
    PointId.putOptionalName(encoder, name);
    GridFormat.putShortText(GridFormat.putShortText(encoder, reason), operator);
  }

  @Override
  public TagSet withPoint(PointId newPoint, String newName) {
    return new TagSet(substation, newPoint, newName, reason, operator);
  }

  static TagSet readBody(Decoder decoder) {
    return new TagSet(
        GridFormat.getIndex(decoder),
        PointId.readFrom(decoder),
        PointId.readOptionalName(decoder),
        GridFormat.getShortText(decoder),
        GridFormat.getShortText(decoder));
  }
}
