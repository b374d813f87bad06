package io.gridcast.storage.table;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.blockfile.BlockCache;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.RangeReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable file of sorted rows. Its index and filter are read in place, from the trailer. */
public final class Table {
  static final int VERSION = 1;

  /** A row block's position, and the end offset of its separator. */
  private static final int INDEX_ENTRY_BYTES = 2 * Integer.BYTES;

  private final TableInfo info;
  private final BlockFile file;
  private final byte[] trailer;
  private final ByteBuffer trailerView;
  private final int blockCount;
  private final int entriesOffset;
  private final int separatorsOffset;
  private final int filterOffset;
  private final int valueFilesOffset;

  /** Takes constant time: each index entry is checked when it is used. */
  public Table(TableInfo info, BlockFile file) {
    this.info = info;
    this.file = file;
    trailer = file.getTrailer();
    trailerView = ByteBuffer.wrap(trailer);
    Decoder header = new Decoder(trailer);
    header.expectVersion("table", VERSION);
    blockCount = header.getBoundedInt("blockCount", trailer.length / INDEX_ENTRY_BYTES);
    int separatorBytes = header.getBoundedInt("separatorBytes", trailer.length);
    int filterBytes = header.getBoundedInt("filterBytes", trailer.length);
    entriesOffset = header.getPosition();
    separatorsOffset = entriesOffset + blockCount * INDEX_ENTRY_BYTES;
    filterOffset = separatorsOffset + separatorBytes;
    valueFilesOffset = filterOffset + filterBytes;
    if (blockCount == 0 || valueFilesOffset > trailer.length) {
      throw new MalformedDataException(
          "an index of blockCount=" + blockCount + " does not fit trailerBytes=" + trailer.length);
    }
  }

  public TableInfo getInfo() {
    return info;
  }

  public boolean mayContain(long keyHash) {
    return BloomFilter.mayContain(trailer, filterOffset, valueFilesOffset - filterOffset, keyHash);
  }

  /** Reads one block, and returns the row of {@code key}, or null. */
  public @Nullable Row findRow(byte[] key, RangeReader reader) {
    byte[] block = readBlock(findBlockIndex(key), reader);
    int rowIndex = RowBlock.findRowIndex(block, key);
    if (rowIndex == RowBlock.getRowCount(block)) {
      return null;
    }
    Row row = RowBlock.getRow(this, block, rowIndex);
    return row.compareKey(key) == 0 ? row : null;
  }

  /** Returns whether {@link #findRow} would find its block in {@code cache}. */
  public boolean isBlockCached(byte[] key, BlockCache cache) {
    return cache.findRange(file, getBlockPosition(findBlockIndex(key)), file.getBlockBytes())
        != null;
  }

  /** Returns whether a row refers to a large value in one of {@code files}. */
  public boolean refersToAny(Set<Digest> files) {
    return IntStream.rangeClosed(1, getValueFileCount())
        .mapToObj(this::getValueFile)
        .anyMatch(files::contains);
  }

  int getBlockCount() {
    return blockCount;
  }

  /** Returns the last block whose separator is at most {@code key}. The first one's is empty. */
  int findBlockIndex(byte[] key) {
    int low = 0;
    for (int high = blockCount - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      int startOffset = getSeparatorEnd(middle - 1);
      int endOffset = getSeparatorEnd(middle);
      if (startOffset < separatorsOffset || startOffset > endOffset || endOffset > filterOffset) {
        throw new MalformedDataException("the separator of blockIndex=" + middle + " is malformed");
      }
      if (Arrays.compareUnsigned(trailer, startOffset, endOffset, key, 0, key.length) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  byte[] readBlock(int blockIndex, RangeReader reader) {
    return reader.readRange(file, getBlockPosition(blockIndex), file.getBlockBytes());
  }

  /** Index 0 is this file, and the others count through the trailer's list from 1. */
  Digest getValueFile(int fileIndex) {
    if (fileIndex == 0) {
      return file.getDigest();
    }
    if (fileIndex < 0 || fileIndex > getValueFileCount()) {
      throw new MalformedDataException("valueFileIndex=" + fileIndex + " is not listed");
    }
    int endOffset = valueFilesOffset + fileIndex * Digest.BYTES;
    return Digest.readFrom(
        new Decoder(Arrays.copyOfRange(trailer, endOffset - Digest.BYTES, endOffset)));
  }

  private int getBlockPosition(int blockIndex) {
    int position = trailerView.getInt(entriesOffset + blockIndex * INDEX_ENTRY_BYTES);
    if (position % file.getBlockBytes() != 0) {
      throw new MalformedDataException("blockPosition=" + position + " is not aligned");
    }
    return position;
  }

  private int getSeparatorEnd(int blockIndex) {
    return separatorsOffset
        + trailerView.getInt(entriesOffset + blockIndex * INDEX_ENTRY_BYTES + Integer.BYTES);
  }

  private int getValueFileCount() {
    return (trailer.length - valueFilesOffset) / Digest.BYTES;
  }
}
