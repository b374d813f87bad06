package io.gridcast.upgrade;

import io.gridcast.base.MalformedDataException;
import io.gridcast.grid.application.AlarmRow;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.HistoryEntry;
import io.gridcast.grid.message.PointId;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Builds the alarm list from the retained history. No release before 0.4.0 recorded
 * acknowledgements, so each entry is unacknowledged.
 */
final class AlarmListMigration {
  /** The first byte of a history row's key. */
  static final int HISTORY_TABLE = 5;

  private AlarmListMigration() {}

  /** Adds the alarm of {@code historyRow}, if it has one. The keys are the application's own. */
  static void addHistoryRow(
      byte[] historyRow,
      Function<byte[], byte @Nullable []> rowReader,
      BiConsumer<byte[], byte[]> rowWriter) {
    HistoryEntry entry;
    try {
      entry = GridFormat.decode(historyRow, HistoryEntry::readFrom);
    } catch (MalformedDataException e) {
      return; // A modified grid application has stored a row of its own.
    }
    if (entry.event() instanceof GridEvent.Alarm alarm) {
      PointId point = alarm.update().point();
      byte[] key = AlarmRow.createKey(alarm.substation(), point);
      byte[] stored = rowReader.apply(key);
      AlarmRow row =
          stored == null
              ? AlarmRow.createEmpty(alarm.substation(), point)
              : AlarmRow.decode(stored);
      rowWriter.accept(key, row.addOccurrence(alarm, entry.timestampMicros(), true).encode());
    }
  }
}
