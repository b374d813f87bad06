package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;

/**
 * Represents a {@link PointListUpdate} in the group stream, without its definitions.
 *
 * @param isChanged whether this step has put the list with {@code revision} in force, or has moved
 *     values that were published by name
 * @param pointCount that of the list in force
 * @param operator the name that the sender gave with a change, or empty
 */
public record PointListStatus(
    int substation, boolean isChanged, long revision, int pointCount, String operator)
    implements DerivedUpdate {
  public PointListStatus {
    Actor.checkOperator(operator);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.POINT_LIST_STATUS.writeHeader(encoder).putInt(substation).putBoolean(isChanged);
    GridFormat.putShortText(encoder.putLong(revision).putInt(pointCount), operator);
  }

  static PointListStatus readBody(Decoder decoder) {
    return new PointListStatus(
        GridFormat.getIndex(decoder),
        decoder.getBoolean(),
        decoder.getCounter(),
        decoder.getInt(),
        GridFormat.getShortText(decoder));
  }
}
