package io.gridcast.grid.application;

import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Reads pages of a table whose keys are a substation and a point. */
final class Pages {
  /** Bounds a call's work, also if its rows give no entries. */
  static final int MAX_ROWS = 1024;

  /** Bounds what is read beyond a full page. */
  private static final int ROWS_PER_SCAN = 128;

  /** Leaves room for the page's header and remainder. One row's entries are far smaller. */
  static final int MAX_ENTRY_BYTES = StateMachine.MAX_QUERY_RESULT_BYTES - 256;

  private Pages() {}

  static <T extends Encodable> Page<T> readPage(
      Table table, PointRange range, StateReader state, Function<byte[], List<T>> rowReader) {
    return readEntryPage(table, range, state, row -> rowReader.apply(row.getValue()));
  }

  /** Like {@link #readPage}, for a {@code rowReader} that needs the key. */
  static <T extends Encodable> Page<T> readEntryPage(
      Table table,
      PointRange range,
      StateReader state,
      Function<Map.Entry<byte[], byte[]>, List<T>> rowReader) {
    List<T> entries = new ArrayList<>();
    int byteCount = 0;
    PointRange remainder = range;
    // Keys compare unsigned, so the increment is also correct for Integer.MAX_VALUE.
    byte[] toKey = table.createKey(range.lastSubstation() + 1);
    for (int rowCount = 0; rowCount < MAX_ROWS; rowCount += ROWS_PER_SCAN) {
      byte[] fromKey = table.createKeyAfter(remainder.firstSubstation(), remainder.afterPoint());
      List<Map.Entry<byte[], byte[]>> rows = state.scan(fromKey, toKey, ROWS_PER_SCAN);
      for (Map.Entry<byte[], byte[]> row : rows) {
        List<T> rowEntries = rowReader.apply(row);
        for (T entry : rowEntries) {
          byteCount += entry.encode().length;
        }
        if (byteCount > MAX_ENTRY_BYTES) {
          return new Page<>(entries, remainder);
        }
        entries.addAll(rowEntries);
        Decoder key = new Decoder(row.getKey());
        key.getByte();
        remainder = new PointRange(key.getInt(), PointId.readFrom(key), range.lastSubstation());
      }
      if (rows.size() < ROWS_PER_SCAN) {
        return new Page<>(entries, null);
      }
    }
    return new Page<>(entries, remainder);
  }
}
