package io.gridcast.storage.table;

import io.gridcast.storage.blockfile.RangeReader;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A position in a {@link SortedRun}, which moves forward. It reads nothing before {@link
 * #readFirstRow}: until then its row is only a lower bound of the first key.
 */
final class RunCursor {
  /** Of two rows with equal keys, that of the lower age is newer. */
  final int age;

  private final List<Table> tables;
  private final RangeReader reader;
  private int tableIndex;
  private int blockIndex;
  private int rowIndex;
  private byte @Nullable [] block;
  private @Nullable Row row;

  RunCursor(SortedRun run, int age, RangeReader reader, byte[] fromKey) {
    this.age = age;
    this.reader = reader;
    tables = run.tables();
    byte[] key = Arrays.compareUnsigned(fromKey, run.startKey()) < 0 ? run.startKey() : fromKey;
    tableIndex = run.findTableIndex(key);
    Table table = tables.get(tableIndex);
    if (Arrays.compareUnsigned(key, table.getInfo().lastKey()) <= 0) {
      blockIndex = table.findBlockIndex(key);
      byte[] bound =
          Arrays.compareUnsigned(key, table.getInfo().firstKey()) <= 0
              ? table.getInfo().firstKey()
              : table.getIndex().findLowerBound(blockIndex, key);
      row = new Row(table, bound, Row.Kind.TOMBSTONE, 0, bound.length, bound.length);
    }
  }

  boolean isRowRead() {
    return block != null;
  }

  void readFirstRow() {
    byte[] bound = getRow().block();
    blockIndex = getRow().table().findBlockIndex(bound);
    block = getRow().table().readBlock(blockIndex, reader);
    rowIndex = RowBlock.findRowIndex(block, bound);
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
        block = table.readBlock(blockIndex, reader);
      }
      if (rowIndex < RowBlock.getRowCount(block)) {
        row = RowBlock.getRow(table, block, rowIndex);
      } else if (blockIndex + 1 < table.getIndex().getBlockCount()) {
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
}
