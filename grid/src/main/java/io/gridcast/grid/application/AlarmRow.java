package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.SwitchState;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A stored alarm entry. Rows are never deleted, so an occurrence's number is never reused. It is
 * public for the upgrade.
 *
 * @param entry its {@code isActive} is that of the last occurrence's own value
 * @param staleVersion the point's version if that value could not be stored in it, and otherwise 0
 */
public record AlarmRow(AlarmEntry entry, long staleVersion) implements Encodable {
  /** Returns a row without an occurrence, which is as large as one with it. */
  public static AlarmRow createEmpty(int substation, PointId point) {
    AlarmEntry.Occurrence none =
        new AlarmEntry.Occurrence(0, 0, 0, PointType.UNSPECIFIED, Quality.GOOD, 0, false, null);
    return new AlarmRow(new AlarmEntry(substation, point, none, false, 0, null, null), 0);
  }

  public static byte[] createKey(int substation, PointId point) {
    return Table.ALARM_ENTRIES.createKey(substation, point);
  }

  public static AlarmRow decode(byte[] bytes) {
    return GridFormat.decode(
        bytes, decoder -> new AlarmRow(AlarmEntry.readFrom(decoder), decoder.getCounter()));
  }

  /** {@code isStored} is whether the point has the alarm's value, or a newer one. */
  public AlarmRow addOccurrence(GridEvent.Alarm alarm, long timestampMicros, boolean isStored) {
    return addOccurrence(alarm, entry.lastOccurrence().number() + 1, timestampMicros, isStored);
  }

  AlarmRow addOccurrence(
      GridEvent.Alarm alarm, long number, long timestampMicros, boolean isStored) {
    PointUpdate update = alarm.update();
    AlarmEntry.Occurrence occurrence =
        new AlarmEntry.Occurrence(
            number,
            timestampMicros,
            update.value(),
            update.type(),
            update.quality(),
            update.sourceTimeMicros(),
            alarm.possibleRepeat(),
            alarm.disconnectCause());
    boolean isActive =
        hasPoint()
            ? isAbnormal(update.type(), update.value(), update.quality())
            : alarm.disconnectCause() != null;
    return new AlarmRow(entry.withOccurrence(occurrence, isActive), isStored ? 0 : alarm.version());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(entry).putLong(staleVersion);
  }

  /** An outage of unknown length ends a shelving. */
  boolean isShelvedAt(Message message) {
    AlarmEntry.Shelving shelving = entry.shelving();
    return shelving != null
        && !message.hasExpired(shelving.startMicros(), shelving.endMicros() - 1);
  }

  /**
   * Returns what a read shows. It reads the point, so that plain telemetry need not touch this row.
   */
  AlarmEntry readEntry(Message message, Function<byte[], byte @Nullable []> pointReader) {
    AlarmEntry current = entry.withOccurrence(entry.lastOccurrence(), isActive(pointReader));
    return isShelvedAt(message) ? current : current.withShelving(null);
  }

  private boolean isActive(Function<byte[], byte @Nullable []> pointReader) {
    byte[] stored =
        hasPoint()
            ? pointReader.apply(Table.POINTS.createKey(entry.substation(), entry.point()))
            : null;
    PointState point = stored == null ? null : PointState.readFrom(new Decoder(stored));
    if (point == null) {
      return entry.isActive();
    }
    if (point.version() == staleVersion) { // Either value may be the newer one.
      return entry.isActive() || isAbnormal(point.type(), point.value(), point.quality());
    }
    // The group knows no limits of a measurement, so another value without an alarm is normal.
    boolean isContinuous = point.type().isMeasurement() || point.type() == PointType.UNSPECIFIED;
    boolean hasReturned = isContinuous && point.value() != entry.lastOccurrence().value();
    return isAbnormal(point.type(), hasReturned ? 0 : point.value(), point.quality());
  }

  private boolean hasPoint() {
    return !entry.point().equals(GridEvent.Alarm.CONNECTION_POINT)
        && !entry.point().equals(GridEvent.Alarm.EXTENSION_POINT)
        && !entry.point().equals(AlarmEntry.OVERFLOW_POINT);
  }

  private static boolean isAbnormal(PointType type, double value, Quality quality) {
    return quality.hasFlag(Quality.Flag.INVALID)
        || switch (type) {
          case DOUBLE -> value != SwitchState.OFF.ordinal() && value != SwitchState.ON.ordinal();
          case PROTECTION_EVENT -> value != SwitchState.OFF.ordinal();
          case STEP_POSITION -> false;
          default -> value != 0;
        };
  }
}
