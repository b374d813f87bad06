package io.gridcast.storage.table;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import java.util.Collection;
import java.util.stream.LongStream;

/** Collects a {@link TableIndex} from a table's complete blocks of rows, in order. */
final class TableIndexWriter {
  private final boolean hasFilters;
  private final Encoder entries = new Encoder(64);
  private final Encoder separators = new Encoder(64);
  private final Encoder fragments = new Encoder(64);
  private final LongStream.Builder keyHashes = LongStream.builder();
  private int blockCount;

  TableIndexWriter(boolean hasFilters) {
    this.hasFilters = hasFilters;
  }

  /**
   * Adds the block at {@code position}.
   *
   * @param lowKey its separator, or for the first block the table's first key
   * @param highKey the next block's separator, or for the last block the table's last key
   */
  void addBlock(int position, byte[] block, byte[] lowKey, byte[] highKey) {
    if (blockCount++ > 0) {
      separators.putFixedBytes(lowKey);
    }
    int prefixBytes = KeyFragments.getPrefixBytes(lowKey, highKey);
    for (int rowIndex = 0; hasFilters && rowIndex < RowBlock.getRowCount(block); rowIndex++) {
      int keyOffset = RowBlock.getKeyOffset(block, rowIndex);
      int endOffset = RowBlock.getKeyEndOffset(block, keyOffset);
      keyHashes.add(BloomFilter.hashKey(block, keyOffset, endOffset - keyOffset));
      fragments.putInt(KeyFragments.extractFragment(block, keyOffset + prefixBytes, endOffset));
    }
    entries.putInt(position).putInt(separators.getSize()).putInt(fragments.getSize());
  }

  byte[] finishIndex(Collection<Digest> valueFiles) {
    byte[] filter = BloomFilter.buildFilter(keyHashes.build().toArray());
    Encoder index =
        new Encoder(
            64 + entries.getSize() + separators.getSize() + filter.length + fragments.getSize());
    index.putByte(TableIndex.VERSION).putInt(blockCount);
    index.putInt(separators.getSize()).putInt(filter.length).putInt(fragments.getSize());
    index.putFixedBytes(entries.toBytes()).putFixedBytes(separators.toBytes());
    index.putFixedBytes(filter).putFixedBytes(fragments.toBytes());
    valueFiles.forEach(index::put);
    return index.toBytes();
  }
}
