package io.gridcast.storage.table;

import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.blockfile.BlockCache;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.RangeReader;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable file of sorted rows, whose index and filters are in memory. Thread-safe. */
public final class Table {
  private final TableInfo info;
  private final BlockFile file;
  private final TableIndex index;

  Table(TableInfo info, BlockFile file) {
    this.info = info;
    this.file = file;
    index = new TableIndex(info, file.getTrailer());
  }

  public TableInfo getInfo() {
    return info;
  }

  public boolean hasFilters() {
    return index.hasFilters();
  }

  /** Returns the only block that can hold {@code key}. */
  public int findBlockIndex(byte[] key) {
    return index.findBlockIndex(key);
  }

  /** Reads one block, and returns its row of {@code key}, or null. */
  public @Nullable Row findRow(int blockIndex, byte[] key, RangeReader reader) {
    byte[] block = readBlock(blockIndex, reader);
    int rowIndex = RowBlock.findRowIndex(block, key);
    if (rowIndex == RowBlock.getRowCount(block)) {
      return null;
    }
    Row row = RowBlock.getRow(this, block, rowIndex);
    return row.compareKey(key) == 0 ? row : null;
  }

  public boolean isBlockCached(int blockIndex, BlockCache cache) {
    return cache.findRange(file, index.getBlockPosition(blockIndex), file.getBlockBytes()) != null;
  }

  /** Returns whether a row refers to a large value in one of {@code files}. */
  public boolean refersToAny(Set<Digest> files) {
    return IntStream.range(0, index.getValueFileCount())
        .mapToObj(index::getValueFile)
        .anyMatch(files::contains);
  }

  TableIndex getIndex() {
    return index;
  }

  byte[] readBlock(int blockIndex, RangeReader reader) {
    int position = index.getBlockPosition(blockIndex);
    if (position % file.getBlockBytes() != 0) {
      throw new MalformedDataException("blockPosition=" + position + " is not aligned");
    }
    return reader.readRange(file, position, file.getBlockBytes());
  }

  /** Number 0 is this file, and the others count through the index's list from 1. */
  Digest getValueFile(int fileNumber) {
    return fileNumber == 0 ? file.getDigest() : index.getValueFile(fileNumber - 1);
  }
}
