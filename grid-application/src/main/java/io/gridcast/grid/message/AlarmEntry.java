package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A point's one entry in the alarm list.
 *
 * @param isActive whether the point's present value is abnormal
 * @param acknowledgedOccurrence the number of the last acknowledged occurrence, or 0
 * @param acknowledgedBy who acknowledged that one, or null
 * @param shelving null unless the entry is shelved
 * @param label set in an answer if the point is listed, or the alarm is an extension's
 */
public record AlarmEntry(
    int substation,
    PointId point,
    Occurrence lastOccurrence,
    boolean isActive,
    long acknowledgedOccurrence,
    @Nullable Actor acknowledgedBy,
    @Nullable Shelving shelving,
    @Nullable PointLabel label)
    implements Encodable {
  /** The point of the entry that counts a substation's alarms which had no room for their own. */
  public static final PointId OVERFLOW_POINT = new PointId(-1, "alarms/overflow");

  /** The encoding that ends with a label. It is never stored. */
  private static final int LABELLED_FORMAT_VERSION = 2;

  /**
   * One alarm. Its encoding has a fixed length, so that replacing it works in a full group.
   *
   * @param number counts the point's alarms, from 1
   * @param sourceTimeMicros the device's time, or 0
   */
  public record Occurrence(
      long number,
      long timestampMicros,
      double value,
      PointType type,
      Quality quality,
      long sourceTimeMicros,
      boolean possibleRepeat,
      @Nullable DisconnectCause disconnectCause)
      implements Encodable {
    public Occurrence {
      GridFormat.checkFinite(value);
      type.findSwitchState(value); // Refuses a value that is no position of a switch.
    }

    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putDouble(encoder.putLong(number).putLong(timestampMicros), value).putEnum(type);
      encoder.putByte(quality.bits()).putLong(sourceTimeMicros).putBoolean(possibleRepeat);
      encoder.putByte(disconnectCause == null ? 0 : disconnectCause.ordinal() + 1);
    }

    static Occurrence readFrom(Decoder decoder) {
      return new Occurrence(
          decoder.getCounter(),
          decoder.getCounter(),
          GridFormat.getDouble(decoder),
          decoder.getEnum(PointType.values()),
          new Quality(decoder.getByte()),
          decoder.getCounter(),
          decoder.getBoolean(),
          decodeCause(decoder.getByte()));
    }

    private static @Nullable DisconnectCause decodeCause(int code) {
      GridFormat.checkRange("causeCode", code, 0, DisconnectCause.values().length);
      return code == 0 ? null : DisconnectCause.values()[code - 1];
    }
  }

  /** The period, in agreed time, for which the list of unacknowledged alarms omits the entry. */
  public record Shelving(Actor shelvedBy, long startMicros, long endMicros) {}

  /** Creates an entry with no label. */
  public AlarmEntry(
      int substation,
      PointId point,
      Occurrence lastOccurrence,
      boolean isActive,
      long acknowledgedOccurrence,
      @Nullable Actor acknowledgedBy,
      @Nullable Shelving shelving) {
    this(
        substation,
        point,
        lastOccurrence,
        isActive,
        acknowledgedOccurrence,
        acknowledgedBy,
        shelving,
        null);
  }

  /** Returns whether the last occurrence is acknowledged. */
  public boolean isAcknowledged() {
    return acknowledgedOccurrence >= lastOccurrence.number();
  }

  public boolean isShelved() {
    return shelving != null;
  }

  public AlarmEntry withOccurrence(Occurrence occurrence, boolean newIsActive) {
    return new AlarmEntry(
        substation,
        point,
        occurrence,
        newIsActive,
        acknowledgedOccurrence,
        acknowledgedBy,
        shelving,
        label);
  }

  public AlarmEntry withAcknowledgement(long occurrenceNumber, Actor actor) {
    return new AlarmEntry(
        substation, point, lastOccurrence, isActive, occurrenceNumber, actor, shelving, label);
  }

  public AlarmEntry withShelving(@Nullable Shelving newShelving) {
    return new AlarmEntry(
        substation,
        point,
        lastOccurrence,
        isActive,
        acknowledgedOccurrence,
        acknowledgedBy,
        newShelving,
        label);
  }

  public AlarmEntry withLabel(double scaledValue, PointType listedType, PointLabel newLabel) {
    Occurrence last = lastOccurrence;
    Occurrence scaled =
        new Occurrence(
            last.number,
            last.timestampMicros,
            scaledValue,
            listedType,
            last.quality,
            last.sourceTimeMicros,
            last.possibleRepeat,
            last.disconnectCause);
    return new AlarmEntry(
        substation,
        point,
        scaled,
        isActive,
        acknowledgedOccurrence,
        acknowledgedBy,
        shelving,
        newLabel);
  }

  public static AlarmEntry readFrom(Decoder decoder) {
    int formatVersion = decoder.getByte();
    GridFormat.checkRange(
        "formatVersion", formatVersion, GridFormat.VERSION, LABELLED_FORMAT_VERSION);
    return new AlarmEntry(
        GridFormat.getIndex(decoder),
        PointId.readFrom(decoder),
        Occurrence.readFrom(decoder),
        decoder.getBoolean(),
        decoder.getCounter(),
        decoder.getBoolean() ? Actor.readFrom(decoder) : null,
        decoder.getBoolean()
            ? new Shelving(Actor.readFrom(decoder), decoder.getCounter(), decoder.getCounter())
            : null,
        formatVersion == LABELLED_FORMAT_VERSION ? PointLabel.readFrom(decoder) : null);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(label == null ? GridFormat.VERSION : LABELLED_FORMAT_VERSION);
    encoder.putInt(substation).put(point).put(lastOccurrence);
    encoder.putBoolean(isActive).putLong(acknowledgedOccurrence);
    GridFormat.putOptional(encoder, acknowledgedBy);
    encoder.putBoolean(shelving != null);
    if (shelving != null) {
      encoder.put(shelving.shelvedBy).putLong(shelving.startMicros).putLong(shelving.endMicros);
    }
    if (label != null) {
      encoder.put(label);
    }
  }
}
