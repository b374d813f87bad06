package io.gridcast.storage.table;

import io.gridcast.storage.blockfile.RangeReader;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A position in a {@link SortedRun}, which moves forward. */
final class RunCursor {
  /** Of two rows with equal keys, that of the lower age is newer. */
  final int age;

  private final List<Table> tables;
  private final RangeReader reader;
  private final byte @Nullable [] toKey;
  private int tableIndex;
  private int blockIndex;
  private int rowIndex;
  private byte @Nullable [] block;
  private @Nullable Row row;

  /** Starts at {@code fromKey}, and reads no table that begins at or after {@code toKey}. */
  RunCursor(SortedRun run, int age, RangeReader reader, byte[] fromKey, byte @Nullable [] toKey) {
    this.age = age;
    this.reader = reader;
    this.toKey = toKey;
    tables = run.tables();
    byte[] key = Arrays.compareUnsigned(fromKey, run.startKey()) < 0 ? run.startKey() : fromKey;
    tableIndex = run.findTableIndex(key);
    Table table = tables.get(tableIndex);
    if (isBeyondRange(key) || Arrays.compareUnsigned(key, table.getInfo().lastKey()) > 0) {
      tableIndex = tables.size();
    } else if (Arrays.compareUnsigned(key, table.getInfo().firstKey()) > 0) {
      blockIndex = table.findBlockIndex(key);
      block = table.readBlock(blockIndex, reader);
      rowIndex = RowBlock.findRowIndex(block, key);
    }
    loadRow();
  }

  boolean hasRow() {
    return row != null;
  }

  Row getRow() {
    return Objects.requireNonNull(row);
  }

  boolean isAtTableStart() {
    return blockIndex == 0 && rowIndex == 0;
  }

  void skipRow() {
    rowIndex++;
    loadRow();
  }

  void skipTable() {
    moveToBlock(tableIndex + 1, 0);
    loadRow();
  }

  private void loadRow() {
    row = null;
    while (row == null && tableIndex < tables.size()) {
      Table table = tables.get(tableIndex);
      if (block == null) {
        if (isBeyondRange(table.getInfo().firstKey())) {
          return;
        }
        block = table.readBlock(blockIndex, reader);
      }
      if (rowIndex < RowBlock.getRowCount(block)) {
        row = RowBlock.getRow(table, block, rowIndex);
      } else if (blockIndex + 1 < table.getBlockCount()) {
        moveToBlock(tableIndex, blockIndex + 1);
      } else {
        moveToBlock(tableIndex + 1, 0);
      }
    }
  }

  private void moveToBlock(int newTableIndex, int newBlockIndex) {
    tableIndex = newTableIndex;
    blockIndex = newBlockIndex;
    rowIndex = 0;
    block = null;
  }

  private boolean isBeyondRange(byte[] key) {
    return toKey != null && Arrays.compareUnsigned(key, toKey) >= 0;
  }
}
