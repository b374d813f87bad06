package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;

/**
 * Acknowledges a point's alarms up to the one that the operator saw, and returns the entry. That
 * stays unacknowledged if it has a later occurrence.
 *
 * @param occurrenceMicros that occurrence's time, which tells it from another with its number after
 *     a restore or a format; 0 for any
 */
public record AlarmAcknowledgement(
    int substation,
    PointId point,
    String name,
    long occurrenceNumber,
    long occurrenceMicros,
    String operator)
    implements OperatorUpdate<AlarmEntry> {
  public AlarmAcknowledgement {
    GridFormat.checkIndex("substation", substation);
    GridFormat.checkRange("occurrenceNumber", occurrenceNumber, 1, 1L << 62);
    GridFormat.checkCounter("occurrenceMicros", occurrenceMicros);
    Actor.checkOperator(operator);
  }

  public AlarmAcknowledgement(
      int substation,
      PointId point,
      long occurrenceNumber,
      long occurrenceMicros,
      String operator) {
    this(substation, point, "", occurrenceNumber, occurrenceMicros, operator);
  }

  public AlarmAcknowledgement(AlarmEntry entry, String operator) {
    this(
        entry.substation(),
        entry.point(),
        entry.lastOccurrence().number(),
        entry.lastOccurrence().timestampMicros(),
        operator);
  }

  @Override
  public AlarmEntry decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, AlarmEntry::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.ALARM_ACKNOWLEDGEMENT.writeHeader(encoder).putInt(substation).put(point);
    PointId.putOptionalName(encoder, name);
    GridFormat.putShortText(encoder.putLong(occurrenceNumber).putLong(occurrenceMicros), operator);
  }

  @Override
  public AlarmAcknowledgement withPoint(PointId newPoint, String newName) {
    return new AlarmAcknowledgement(
        substation, newPoint, newName, occurrenceNumber, occurrenceMicros, operator);
  }

  static AlarmAcknowledgement readBody(Decoder decoder) {
    return new AlarmAcknowledgement(
        GridFormat.getIndex(decoder),
        PointId.readFrom(decoder),
        PointId.readOptionalName(decoder),
        decoder.getCounter(),
        decoder.getCounter(),
        GridFormat.getShortText(decoder));
  }
}
