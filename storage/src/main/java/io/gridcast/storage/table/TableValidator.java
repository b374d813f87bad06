package io.gridcast.storage.table;

import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.blockfile.BlockFile;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Checks that a table of unknown origin is what {@link TableWriter} writes for its rows. */
public final class TableValidator {
  private final Table table;
  private final LsmOptions options;
  private final Set<Digest> valueFiles = new LinkedHashSet<>();
  private byte[] firstKey = {};
  private byte[] lastKey = {};
  private int rowCount;
  private int tombstoneCount;
  private long ownValueBytes;
  private long referencedValueBytes;

  private TableValidator(Table table, LsmOptions options) {
    this.table = table;
    this.options = options;
  }

  /**
   * Passes each row that refers to a large value to {@code onReference}.
   *
   * @throws MalformedDataException unless the index, the filters and {@code info} suit the rows
   */
  public static void checkTable(
      TableInfo info, BlockFile file, LsmOptions options, Consumer<Row> onReference) {
    TableValidator validator = new TableValidator(new Table(info, file), options);
    validator.require(file.getBlockBytes() == options.blockBytes(), "block size");
    validator.require(
        Arrays.equals(validator.rebuildIndex(onReference), file.getTrailer()), "index");
    validator.require(validator.ownValueBytes <= file.getFileBytes(), "size of its values");
    validator.require(
        Arrays.equals(validator.describeTable(file).encode(), info.encode()), "summary");
  }

  private byte[] rebuildIndex(Consumer<Row> onReference) {
    TableIndex index = table.getIndex();
    TableIndexWriter writer = new TableIndexWriter(index.hasFilters());
    byte[] previousBlock = {};
    byte[] previousLowKey = {};
    for (int blockIndex = 0; blockIndex < index.getBlockCount(); blockIndex++) {
      byte[] block = table.readBlock(blockIndex, BlockFile::readRange);
      require(RowBlock.getRowCount(block) > 0, "row count of a block");
      byte[] previousKey = lastKey;
      for (int rowIndex = 0; rowIndex < RowBlock.getRowCount(block); rowIndex++) {
        addRow(RowBlock.getRow(table, block, rowIndex), onReference);
      }
      byte[] lowKey = RowBlock.getRow(table, block, 0).copyKey();
      if (blockIndex > 0) {
        lowKey = Arrays.copyOf(lowKey, Arrays.mismatch(previousKey, lowKey) + 1);
        writer.addBlock(
            index.getBlockPosition(blockIndex - 1), previousBlock, previousLowKey, lowKey);
      }
      previousBlock = block;
      previousLowKey = lowKey;
    }
    writer.addBlock(
        index.getBlockPosition(index.getBlockCount() - 1), previousBlock, previousLowKey, lastKey);
    return writer.finishIndex(valueFiles);
  }

  private void addRow(Row row, Consumer<Row> onReference) {
    require(rowCount == 0 || row.compareKey(lastKey) > 0, "order of keys");
    lastKey = row.copyKey();
    firstKey = rowCount++ == 0 ? lastKey : firstKey;
    require(row.endOffset() - row.payloadOffset() <= options.getMaxInlineValueBytes(), "row size");
    if (row.kind() == Row.Kind.TOMBSTONE) {
      tombstoneCount++;
    } else if (row.kind() == Row.Kind.REFERENCE) {
      ValueReference reference = row.getReference();
      if (reference.file().equals(table.getInfo().digest())) {
        ownValueBytes += reference.length();
      } else {
        valueFiles.add(reference.file());
        referencedValueBytes += reference.length();
      }
      onReference.accept(row);
    }
  }

  private TableInfo describeTable(BlockFile file) {
    return new TableInfo(
        file.getDigest(),
        file.getFileBytes(),
        rowCount,
        tombstoneCount,
        (int) ownValueBytes,
        referencedValueBytes,
        firstKey,
        lastKey);
  }

  private void require(boolean isValid, String property) {
    if (!isValid) {
      throw new MalformedDataException(
          "table=" + table.getInfo().digest() + " has an invalid " + property);
    }
  }
}
