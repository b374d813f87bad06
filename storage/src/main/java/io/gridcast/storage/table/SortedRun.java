package io.gridcast.storage.table;

import io.gridcast.storage.blockfile.FileCatalog;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Open tables with ascending, disjoint key ranges.
 *
 * @param startKey rows below it do not count, since a merge has consumed them
 */
public record SortedRun(List<Table> tables, byte[] startKey) {
  public static SortedRun openRun(FileCatalog catalog, List<TableInfo> tables, byte[] startKey) {
    return new SortedRun(
        tables.stream().map(info -> new Table(info, catalog.getFile(info.digest()))).toList(),
        startKey);
  }

  /** Returns the only table that may hold {@code key}, or null. It reads nothing. */
  public @Nullable Table findCandidateTable(byte[] key, long keyHash) {
    Table table = tables.get(findTableIndex(key));
    return table.getIndex().mayContain(keyHash)
            && Arrays.compareUnsigned(key, table.getInfo().firstKey()) >= 0
            && Arrays.compareUnsigned(key, table.getInfo().lastKey()) <= 0
            && Arrays.compareUnsigned(key, startKey) >= 0
        ? table
        : null;
  }

  /** Returns the first table whose last key is at least {@code key}, or else the last table. */
  int findTableIndex(byte[] key) {
    int low = 0;
    for (int high = tables.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(tables.get(middle).getInfo().lastKey(), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
