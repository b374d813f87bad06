package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.AlarmCondition;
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
 * @param entry its {@code isActive} is whether a value that may be the newest alarm's is abnormal
 * @param staleVersion the point's version if it may not have the newest value, and otherwise 0
 * @param isValueCertain whether the entry's value had a certain order, and only the point's later
 *     ones may be replays. It is stored as the sign of {@code staleVersion}.
 * @param verdict set if a point list or an extension decides whether the entry is active
 */
public record AlarmRow(
    AlarmEntry entry, long staleVersion, boolean isValueCertain, @Nullable Verdict verdict)
    implements Encodable {
  /** {@code priority} is that of an extension's alarm. A listed point has its own. */
  record Verdict(AlarmCondition condition, int priority) {
    static final Verdict NORMAL = new Verdict(AlarmCondition.NORMAL, 0);
  }

  /**
   * What an alarm's value has done to its point.
   *
   * @param previous the point before the alarm, or null
   * @param isStored whether the point now has the value
   * @param isOrderUncertain whether either of the two values may be the newer one
   */
  record PointChange(@Nullable PointState previous, boolean isStored, boolean isOrderUncertain) {
    /** For an alarm that is certainly the newest, so that the previous value does not matter. */
    static final PointChange NONE = new PointChange(null, true, false);
  }

  AlarmRow(AlarmEntry entry, long staleVersion) {
    this(entry, staleVersion, false);
  }

  private AlarmRow(AlarmEntry entry, long staleVersion, boolean isValueCertain) {
    this(entry, staleVersion, isValueCertain, null);
  }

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
        bytes,
        decoder -> {
          AlarmEntry entry = AlarmEntry.readFrom(decoder);
          long signedVersion = decoder.getLong();
          return new AlarmRow(
              entry,
              Math.abs(signedVersion),
              signedVersion < 0,
              decoder.getRemaining() == 0
                  ? null
                  : new Verdict(decoder.getEnum(AlarmCondition.values()), decoder.getByte()));
        });
  }

  AlarmRow withEntry(AlarmEntry newEntry) {
    return new AlarmRow(newEntry, staleVersion, isValueCertain, verdict);
  }

  AlarmRow withVerdict(Verdict newVerdict) {
    boolean isActive = newVerdict.condition != AlarmCondition.NORMAL;
    return new AlarmRow(
        entry.withOccurrence(entry.lastOccurrence(), isActive), 0, false, newVerdict);
  }

  /** Returns this row for another point, and with another number of its last occurrence. */
  AlarmRow withIdentity(PointId point, long number) {
    AlarmEntry.Occurrence last = entry.lastOccurrence();
    return withEntry(
        new AlarmEntry(
            entry.substation(),
            point,
            new AlarmEntry.Occurrence(
                number,
                last.timestampMicros(),
                last.value(),
                last.type(),
                last.quality(),
                last.sourceTimeMicros(),
                last.possibleRepeat(),
                last.disconnectCause()),
            entry.isActive(),
            entry.isAcknowledged() ? number : entry.acknowledgedOccurrence(),
            entry.acknowledgedBy(),
            entry.shelving()));
  }

  /** Returns what a moved entry leaves: its number, which no list shows. */
  AlarmRow createRemainder() {
    AlarmEntry.Occurrence last = entry.lastOccurrence();
    return new AlarmRow(
        new AlarmEntry(entry.substation(), entry.point(), last, false, last.number(), null, null),
        0,
        false,
        Verdict.NORMAL);
  }

  AlarmCondition getCondition() {
    return verdict == null ? AlarmCondition.NORMAL : verdict.condition;
  }

  /** Returns the row after {@code point}, which raised no alarm and may be a replay. */
  AlarmRow withUncertainValue(PointChange change, PointState point) {
    if (staleVersion != 0 && staleVersion == point.version() - 1) {
      return new AlarmRow(entry, point.version(), isValueCertain);
    }
    AlarmEntry.Occurrence last = entry.lastOccurrence();
    PointState previous = last.number() != 0 && change.isStored() ? change.previous() : null;
    return previous != null && isActiveAt(previous) && !isActiveAt(point)
        ? new AlarmRow(entry.withOccurrence(last, true), point.version(), true)
        : this;
  }

  /** {@code isStored} is whether the point has the alarm's value, or a newer one. */
  public AlarmRow addOccurrence(GridEvent.Alarm alarm, long timestampMicros, boolean isStored) {
    PointChange change = new PointChange(null, isStored, !isStored);
    return addOccurrence(alarm, entry.lastOccurrence().number() + 1, timestampMicros, change);
  }

  /** An alarm that may be older than the point's value is counted, but ends no active alarm. */
  AlarmRow addOccurrence(
      GridEvent.Alarm alarm, long number, long timestampMicros, PointChange change) {
    PointUpdate update = alarm.update();
    boolean isAbnormal =
        hasPoint()
            ? isAbnormal(update.type(), update.value(), update.quality())
            : alarm.disconnectCause() != null;
    AlarmEntry.Occurrence last = entry.lastOccurrence();
    PointState previous = hasPoint() && last.number() != 0 ? change.previous() : null;
    boolean wasActive = previous != null && isActiveAt(previous);
    boolean keepsValue =
        !change.isStored()
            && previous != null
            && last.value() == previous.value()
            && (wasActive || !isAbnormal);
    PointUpdate shown = keepsValue ? createUpdate(update.point(), last) : update;
    AlarmEntry.Occurrence occurrence =
        new AlarmEntry.Occurrence(
            number,
            timestampMicros,
            shown.value(),
            shown.type(),
            shown.quality(),
            shown.sourceTimeMicros(),
            alarm.possibleRepeat(),
            alarm.disconnectCause());

    if (change.isOrderUncertain()) {
      return new AlarmRow(
          entry.withOccurrence(occurrence, isAbnormal || wasActive), alarm.version());
    }
    return change.isStored()
        ? new AlarmRow(entry.withOccurrence(occurrence, isAbnormal), 0)
        : withEntry(entry.withOccurrence(occurrence, wasActive));
  }

  static PointUpdate createUpdate(PointId point, AlarmEntry.Occurrence occurrence) {
    return new PointUpdate(point, occurrence.value())
        .withType(occurrence.type())
        .withQuality(occurrence.quality())
        .withSourceTime(occurrence.sourceTimeMicros());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(entry).putLong(isValueCertain ? -staleVersion : staleVersion);
    if (verdict != null) {
      encoder.putEnum(verdict.condition).putByte(verdict.priority);
    }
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
        hasPoint() && verdict == null
            ? pointReader.apply(Table.POINTS.createKey(entry.substation(), entry.point()))
            : null;
    return isActiveAt(stored == null ? null : PointState.readFrom(new Decoder(stored)));
  }

  private boolean isActiveAt(@Nullable PointState point) {
    if (point == null || verdict != null) {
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
    return !isReservedPoint(entry.point());
  }

  /** Returns whether {@code point} names alarms that the group raises itself. */
  static boolean isReservedPoint(PointId point) {
    return point.equals(GridEvent.Alarm.CONNECTION_POINT)
        || point.equals(GridEvent.Alarm.EXTENSION_POINT)
        || point.equals(AlarmEntry.OVERFLOW_POINT);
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
