package io.gridcast.grid.application;

import io.gridcast.api.StateReader;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads points in ascending order, with one scan for adjacent ones instead of a seek for each. */
final class PointCursor {
  /** Scanning this many costs about one more seek, which bounds the loss for scattered points. */
  private static final int ROWS_PER_SCAN = 64;

  /** Keys compare unsigned, so this follows every substation's. */
  private static final byte[] END_KEY = Table.POINTS.createKey(Integer.MIN_VALUE);

  private final StateReader state;
  private List<Map.Entry<byte[], byte[]>> rows = List.of();
  private int rowIndex;

  PointCursor(StateReader state) {
    this.state = state;
  }

  /** {@code key} must not precede that of the previous call. */
  byte @Nullable [] readRow(byte[] key) {
    while (rowIndex < rows.size() && Arrays.compareUnsigned(rows.get(rowIndex).getKey(), key) < 0) {
      rowIndex++;
    }
    if (rowIndex == rows.size()) {
      rows = state.scan(key, END_KEY, ROWS_PER_SCAN);
      rowIndex = 0;
    }
    return !rows.isEmpty() && Arrays.equals(rows.get(rowIndex).getKey(), key)
        ? rows.get(rowIndex).getValue()
        : null;
  }
}
