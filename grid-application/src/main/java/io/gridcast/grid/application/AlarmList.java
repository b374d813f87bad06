package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.Actor;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.AlarmShelving;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.OperatorUpdate;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The alarm list that the consoles share. It has one entry for each point that has had an alarm.
 */
final class AlarmList {
  private AlarmList() {}

  /** Stores the entries that must be able to change when the substation may add nothing. */
  static void reserveGatewayEntries(int substation, Transaction transaction) {
    for (PointId point : List.of(GridEvent.Alarm.CONNECTION_POINT, AlarmEntry.OVERFLOW_POINT)) {
      byte[] key = AlarmRow.createKey(substation, point);
      if (transaction.get(key) == null) {
        transaction.put(key, AlarmRow.createEmpty(substation, point).encode());
      }
    }
  }

  /** Unless {@code mayAddEntry}, the first alarm of a point goes to the overflow entry. */
  static void addOccurrence(
      GridEvent.Alarm alarm,
      long timestampMicros,
      AlarmRow.PointChange change,
      boolean mayAddEntry,
      Transaction transaction) {
    AlarmRow row = readRow(alarm.substation(), alarm.update().point(), transaction);
    if (!mayAddEntry && !hasOccurrence(row)) {
      row = readRow(alarm.substation(), AlarmEntry.OVERFLOW_POINT, transaction);
    }
    long number = Numbering.createNextNumber(row.entry().lastOccurrence().number(), transaction);
    writeRow(row.addOccurrence(alarm, number, timestampMicros, change), transaction);
  }

  static void addOverflow(GridEvent.Alarm alarm, long timestampMicros, Transaction transaction) {
    AlarmRow row = readRow(alarm.substation(), AlarmEntry.OVERFLOW_POINT, transaction);
    long number = Numbering.createNextNumber(row.entry().lastOccurrence().number(), transaction);
    writeRow(
        row.addOccurrence(alarm, number, timestampMicros, AlarmRow.PointChange.NONE), transaction);
  }

  /** Keeps an entry active past {@code point}, which raised no alarm and may be a replay too. */
  static void extendUncertainty(
      int substation, AlarmRow.PointChange change, PointState point, Transaction transaction) {
    AlarmRow row = readRow(substation, point.point(), transaction);
    AlarmRow extended = row.withUncertainValue(change, point);
    if (extended.staleVersion() != row.staleVersion()) {
      writeRow(extended, transaction);
    }
  }

  /**
   * Returns whether the entry at {@code previous} is active with a value that may be a replay, and
   * that differs from {@code value}.
   */
  static boolean contradictsUncertainEntry(
      int substation, PointState previous, double value, StateReader state) {
    AlarmRow row = readRow(substation, previous.point(), state);
    return row.staleVersion() == previous.version()
        && !row.isValueCertain()
        && row.entry().isActive()
        && row.entry().lastOccurrence().value() != value;
  }

  /** Ends the alarm of a deleted point, since no value can. */
  static void deactivateEntry(int substation, PointId point, Transaction transaction) {
    AlarmEntry entry = readRow(substation, point, transaction).entry();
    if (entry.isActive()) {
      writeRow(new AlarmRow(entry.withOccurrence(entry.lastOccurrence(), false), 0), transaction);
    }
  }

  /**
   * Moves an entry along with its value. An unacknowledged entry prevails over an acknowledged one,
   * and its number exceeds the other's, so that no earlier acknowledgement covers it.
   *
   * @param keepsValue whether {@code target} keeps its own value
   */
  static void moveEntry(
      int substation, PointId source, PointId target, boolean keepsValue, Transaction transaction) {
    AlarmRow moved = readRow(substation, source, transaction);
    if (!hasOccurrence(moved)) {
      return;
    }
    AlarmRow present = readRow(substation, target, transaction);
    boolean keepsEntry =
        moved.entry().isAcknowledged() == present.entry().isAcknowledged()
            ? keepsValue && hasOccurrence(present)
            : moved.entry().isAcknowledged();
    AlarmRow kept = keepsEntry ? present : moved;
    long otherNumber = (keepsEntry ? moved : present).entry().lastOccurrence().number();
    long minNumber = kept.entry().isAcknowledged() ? otherNumber : otherNumber + 1;
    writeRow(
        kept.withIdentity(target, Math.max(minNumber, kept.entry().lastOccurrence().number())),
        transaction);
    writeRow(moved.createRemainder(), transaction);
  }

  static AlarmEntry acknowledgeAlarm(
      Actor actor, Message message, AlarmAcknowledgement update, Transaction transaction) {
    AlarmRow row = requireRow(update, transaction);
    AlarmEntry entry = row.entry();
    AlarmEntry.Occurrence last = entry.lastOccurrence();
    if (update.occurrenceNumber() > last.number()) {
      throw new RejectedMessageException(
          "occurrenceNumber="
              + update.occurrenceNumber()
              + " exceeds the point's last, which is "
              + last.number());
    }
    if (update.occurrenceNumber() == last.number()
        && update.occurrenceMicros() != 0
        && update.occurrenceMicros() != last.timestampMicros()) {
      throw new RejectedMessageException(
          "occurrenceNumber="
              + last.number()
              + " names another alarm: a restore, a replay or a format has reused the number");
    }
    if (update.occurrenceNumber() > entry.acknowledgedOccurrence()) {
      if (entry.acknowledgedBy() != null) {
        creditActor(entry.acknowledgedBy(), 0, transaction);
      }
      row = row.withEntry(entry.withAcknowledgement(update.occurrenceNumber(), actor));
      writeRow(row, transaction);
    }
    return readEntry(row, message, transaction);
  }

  static AlarmEntry shelveAlarm(
      Actor actor, Message message, AlarmShelving update, Transaction transaction) {
    AlarmRow row = requireRow(update, transaction);
    AlarmEntry.Shelving shelving = null;
    if (update.durationMillis() > 0) {
      long startMicros = message.timestampMicros();
      shelving =
          new AlarmEntry.Shelving(
              actor, startMicros, startMicros + update.durationMillis() * 1000L);
    } else if (!row.isShelvedAt(message)) {
      throw new RejectedMessageException("point=" + update.point() + " is not shelved");
    }
    if (row.entry().shelving() != null) {
      creditActor(row.entry().shelving().shelvedBy(), 2 * Long.BYTES, transaction);
    }
    row = row.withEntry(row.entry().withShelving(shelving));
    writeRow(row, transaction);
    return readEntry(row, message, transaction);
  }

  static byte @Nullable [] readAlarm(
      GridQuery.ReadAlarm query, Message message, StateReader state) {
    int substation = query.substation();
    PointId point =
        resolvePoint(substation, query.point(), ListedPoints.readActive(state, substation), state);
    AlarmRow row = readRow(substation, point, state);
    return hasOccurrence(row) ? readEntry(row, message, state).encode() : null;
  }

  /** An address means the entry that the alarm list shows there, also before the sweep. */
  static PointId resolvePoint(int substation, PointId point, ListedPoints list, StateReader state) {
    return point.hasNumber() ? point : NamedValues.locateValue(substation, point, list, state);
  }

  static Page<AlarmEntry> listAlarms(
      GridQuery.ListAlarms query, Message message, StateReader state) {
    PointCursor points = new PointCursor(state);
    IntFunction<ListedPoints> lists = ListedPoints.createCursor(state);
    return Pages.readPage(
        Table.ALARM_ENTRIES,
        query.range(),
        state,
        stored -> {
          AlarmRow row = AlarmRow.decode(stored);
          if (query.onlyUnacknowledged()
              && (row.entry().isAcknowledged() || row.isShelvedAt(message))) {
            return List.of();
          }
          AlarmEntry entry = row.readEntry(message, points::readRow);
          return entry.isActive() || !entry.isAcknowledged() || entry.isShelved()
              ? List.of(PointLabels.labelEntry(entry, row, lists.apply(entry.substation())))
              : List.of();
        });
  }

  private static AlarmEntry readEntry(AlarmRow row, Message message, StateReader state) {
    return PointLabels.labelEntry(
        row.readEntry(message, state::get),
        row,
        ListedPoints.readActive(state, row.entry().substation()));
  }

  private static AlarmRow requireRow(OperatorUpdate<?> update, StateReader state) {
    AlarmRow row = readRow(update.substation(), update.point(), state);
    if (!hasOccurrence(row)) {
      throw new RejectedMessageException(
          "substation-" + update.substation() + " has had no alarm at point=" + update.point());
    }
    return row;
  }

  static boolean hasOccurrence(AlarmRow row) {
    return row.entry().lastOccurrence().number() != 0;
  }

  static AlarmRow readRow(int substation, PointId point, StateReader state) {
    byte[] stored = state.get(AlarmRow.createKey(substation, point));
    return stored == null ? AlarmRow.createEmpty(substation, point) : AlarmRow.decode(stored);
  }

  static void writeRow(AlarmRow row, Transaction transaction) {
    transaction.put(
        AlarmRow.createKey(row.entry().substation(), row.entry().point()), row.encode());
  }

  private static void creditActor(Actor replaced, int otherBytes, Transaction transaction) {
    transaction.creditUsage(
        ClientId.ofConsole(replaced.console()), replaced.encode().length + otherBytes);
  }
}
