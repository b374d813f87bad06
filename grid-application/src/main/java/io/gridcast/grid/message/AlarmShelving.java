package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;

/**
 * Shelves a point's entry in the alarm list, and returns the entry. It replaces an earlier
 * shelving.
 *
 * @param durationMillis counts from the commit; 0 unshelves the entry
 */
public record AlarmShelving(
    int substation, PointId point, String name, int durationMillis, String operator)
    implements OperatorUpdate<AlarmEntry> {
  public static final int MAX_DURATION_MILLIS = 7 * 86_400_000;

  public AlarmShelving {
    GridFormat.checkIndex("substation", substation);
    GridFormat.checkRange("durationMillis", durationMillis, 0, MAX_DURATION_MILLIS);
    Actor.checkOperator(operator);
  }

  public AlarmShelving(int substation, PointId point, int durationMillis, String operator) {
    this(substation, point, "", durationMillis, operator);
  }

  @Override
  public AlarmEntry decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, AlarmEntry::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.ALARM_SHELVING.writeHeader(encoder).putInt(substation).put(point);
    PointId.putOptionalName(encoder, name);
    GridFormat.putShortText(encoder.putInt(durationMillis), operator);
  }

  @Override
  public AlarmShelving withPoint(PointId newPoint, String newName) {
    return new AlarmShelving(substation, newPoint, newName, durationMillis, operator);
  }

  static AlarmShelving readBody(Decoder decoder) {
    return new AlarmShelving(
        GridFormat.getIndex(decoder),
        PointId.readFrom(decoder),
        PointId.readOptionalName(decoder),
        decoder.getInt(),
        GridFormat.getShortText(decoder));
  }
}
