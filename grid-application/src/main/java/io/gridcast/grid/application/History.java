package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.HistoryEntry;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The retention of one substation's history. All entries share one table and one sequence. An alarm
 * leaves after a fixed number of later entries, but an action only after a fixed number of its own
 * kind, so neither alarms nor their acknowledgements evict a command or a tag.
 */
final class History implements Encodable {
  private static final int MAX_ROWS_PER_SCAN = 1024;

  /** The ordinal is the index of the stored counters. */
  private enum Kind {
    COMMAND,
    TAG,
    ALARM_HANDLING
  }

  private final Transaction transaction;
  private final int substation;

  /** The entries that an earlier release stored are not counted, so that many more are retained. */
  private final int[] entryCounts = new int[Kind.values().length];

  /** For each kind, a lower bound of the counts in its entries' keys. */
  private final long[] minSequences = new long[entryCounts.length];

  History(Transaction transaction, int substation) {
    this.transaction = transaction;
    this.substation = substation;
  }

  boolean hasActions() {
    for (int entryCount : entryCounts) {
      if (entryCount != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns the count from which the rows have at least {@code sequence}. */
  static long findFirstCount(StateReader state, int substation, long sequence) {
    if (state.getRollbackMicros() == 0) {
      return sequence;
    }
    // Sequences ascend with the counts, and none is below its count.
    long low = 0;
    long high = sequence;
    while (low < high) {
      long middle = (low + high) >>> 1;
      byte[] fromKey = Table.HISTORY.createKey(substation, middle);
      List<byte[]> rows = Table.HISTORY.scanValues(state, substation, fromKey, 1);
      if (rows.isEmpty()
          || GridFormat.decode(rows.get(0), HistoryEntry::readFrom).sequence() >= sequence) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** The key holds {@code count}, to which the entry's sequence adds the {@link Numbering} base. */
  void appendEntry(long count, HistoryEntry entry) {
    transaction.put(Table.HISTORY.createKey(substation, count), entry.encode());
    long oldCount = count - Quotas.RETAINED_HISTORY_PER_SUBSTATION;
    byte[] oldRow =
        oldCount > 0 ? transaction.get(Table.HISTORY.createKey(substation, oldCount)) : null;
    if (oldRow != null) {
      tryEvictEntry(oldCount, oldRow, null);
    }
    Kind kind = findKind(entry.event());
    if (kind == null) {
      return;
    }
    if (entryCounts[kind.ordinal()] < Quotas.RETAINED_ACTIONS_PER_KIND) {
      entryCounts[kind.ordinal()]++;
    } else {
      evictOldestEntry(kind);
    }
  }

  void readCounters(Decoder decoder) {
    for (int index = 0; index < entryCounts.length; index++) {
      entryCounts[index] = decoder.getInt();
      minSequences[index] = decoder.getCounter();
    }
  }

  @Override
  public void writeTo(Encoder encoder) {
    for (int index = 0; index < entryCounts.length; index++) {
      encoder.putInt(entryCounts[index]).putLong(minSequences[index]);
    }
  }

  /** Passes each entry once for each kind, so the amortized cost is constant. */
  private void evictOldestEntry(Kind kind) {
    for (int rowCount = 1; ; rowCount = Math.min(2 * rowCount, MAX_ROWS_PER_SCAN)) {
      byte[] fromKey = Table.HISTORY.createKey(substation, minSequences[kind.ordinal()]);
      // The entry that was just appended has this kind, so the loop ends.
      for (Map.Entry<byte[], byte[]> row :
          transaction.scan(fromKey, Table.HISTORY.createKey(substation + 1), rowCount)) {
        if (tryEvictEntry(decodeCount(row.getKey()), row.getValue(), kind)) {
          return;
        }
      }
    }
  }

  /** Deletes {@code row} if it has {@code kind}, which is null for an alarm. */
  private boolean tryEvictEntry(long count, byte[] row, @Nullable Kind kind) {
    HistoryEntry entry = GridFormat.decode(row, HistoryEntry::readFrom);
    if (kind != null) {
      minSequences[kind.ordinal()] = count + 1;
    }
    if (findKind(entry.event()) != kind) {
      return false;
    }
    transaction.delete(Table.HISTORY.createKey(substation, count));
    transaction.creditUsage(getWriter(entry.event()), row.length);
    return true;
  }

  private static long decodeCount(byte[] key) {
    Decoder decoder = new Decoder(key);
    decoder.getFixedBytes(1 + Integer.BYTES); // The table and the substation.
    return decoder.getCounter();
  }

  private ClientId getWriter(GridEvent event) {
    if (event instanceof GridEvent.PointListChange change) {
      return change.sender();
    }
    if (event instanceof GridEvent.OperatorAction action) {
      return ClientId.ofConsole(action.console());
    }
    return event instanceof GridEvent.CommandIssued issued
        ? CommandIssuers.getWriter(issued)
        : ClientId.ofSubstation(substation);
  }

  private static @Nullable Kind findKind(GridEvent event) {
    if (event instanceof GridEvent.Alarm) {
      return null;
    }
    if (event instanceof GridEvent.PointListChange) {
      return Kind.TAG;
    }
    if (!(event instanceof GridEvent.OperatorAction action)
        || action.update() instanceof CommandCancellation) {
      return Kind.COMMAND;
    }
    return action.update() instanceof TagSet || action.update() instanceof TagClear
        ? Kind.TAG
        : Kind.ALARM_HANDLING;
  }
}
