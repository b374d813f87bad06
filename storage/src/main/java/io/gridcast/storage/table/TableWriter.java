package io.gridcast.storage.table;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.BlockFileWriter;
import io.gridcast.storage.blockfile.FileCatalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Writes one {@link Table} from rows in ascending key order. Its bytes depend on them alone. */
public final class TableWriter {
  private static final byte[] EMPTY = {};
  private static final int REFERENCE_BYTES = 3 * Integer.BYTES;

  private final LsmOptions options;
  private final BlockFileWriter file;
  private final TableIndexWriter index;
  private final Map<Digest, Integer> valueFileIndexes = new LinkedHashMap<>();

  /** They are written a piece at a time, so that large values between them need little padding. */
  private final List<PendingBlock> pendingBlocks = new ArrayList<>();

  private byte[] block = EMPTY;
  private byte[] blockLowKey = EMPTY;
  private byte[] firstKey = EMPTY;
  private int lastKeyOffset;
  private int lastKeyEndOffset;
  private int rowCount;
  private int tombstoneCount;
  private int ownValueBytes;
  private long referencedValueBytes;

  private record PendingBlock(byte[] block, byte[] lowKey, byte[] highKey) {}

  /** A complete table that is not yet published. */
  public record Result(TableInfo info, BlockFile file) {}

  public TableWriter(FileCatalog catalog, boolean hasFilters, BooleanSupplier isPaced) {
    index = new TableIndexWriter(hasFilters);
    options = catalog.getOptions();
    file = new BlockFileWriter(catalog, isPaced);
  }

  /** Returns the size of the rows and values so far. */
  public int getByteCount() {
    return file.getPosition() + pendingBlocks.size() * options.blockBytes();
  }

  public void addValue(byte[] key, byte[] value) {
    if (value.length <= options.getMaxInlineValueBytes()) {
      addRow(Row.Kind.INLINE, key, value);
      return;
    }
    int position = file.getPosition();
    file.appendBytes(value);
    ownValueBytes += value.length;
    addRow(Row.Kind.REFERENCE, key, encodeReference(0, position, value.length));
  }

  /** Adds a row whose value stays in another file. */
  public void addReference(byte[] key, ValueReference reference) {
    valueFileIndexes.putIfAbsent(reference.file(), valueFileIndexes.size() + 1);
    int fileIndex = Objects.requireNonNull(valueFileIndexes.get(reference.file()));
    referencedValueBytes += reference.length();
    addRow(
        Row.Kind.REFERENCE,
        key,
        encodeReference(fileIndex, reference.position(), reference.length()));
  }

  public void addTombstone(byte[] key) {
    addRow(Row.Kind.TOMBSTONE, key, EMPTY);
  }

  /** Adds an inline row or a tombstone of another table. */
  public void copyRow(Row row) {
    int keyBytes = row.payloadOffset() - row.keyOffset();
    int payloadBytes = row.getStoredBytes() - keyBytes;
    addKey(row.kind(), row.block(), row.keyOffset(), keyBytes, payloadBytes);
    System.arraycopy(row.block(), row.payloadOffset(), block, lastKeyEndOffset, payloadBytes);
  }

  /** Writes the rest of a table that has at least one row. */
  public Result finishTable() {
    byte[] lastKey = Arrays.copyOfRange(block, lastKeyOffset, lastKeyEndOffset);
    pendingBlocks.add(new PendingBlock(block, blockLowKey, lastKey));
    writePendingBlocks();
    BlockFile finished = file.finishFile(index.finishIndex(valueFileIndexes.keySet()));
    TableInfo info =
        new TableInfo(
            finished.getDigest(),
            finished.getFileBytes(),
            rowCount,
            tombstoneCount,
            ownValueBytes,
            referencedValueBytes,
            firstKey,
            lastKey);
    return new Result(info, finished);
  }

  public void discardTable() {
    file.discardFile();
  }

  private void addRow(Row.Kind kind, byte[] key, byte[] payload) {
    addKey(kind, key, 0, key.length, payload.length);
    System.arraycopy(payload, 0, block, lastKeyEndOffset, payload.length);
  }

  /** Starts a row, whose payload the caller copies to {@code lastKeyEndOffset}. */
  private void addKey(Row.Kind kind, byte[] source, int keyOffset, int keyBytes, int payloadBytes) {
    int offset = rowCount == 0 ? -1 : RowBlock.tryReserveRow(block, kind, keyBytes, payloadBytes);
    if (offset < 0) {
      startBlock(Arrays.copyOfRange(source, keyOffset, keyOffset + keyBytes));
      offset = RowBlock.tryReserveRow(block, kind, keyBytes, payloadBytes);
    }
    System.arraycopy(source, keyOffset, block, offset, keyBytes);
    lastKeyOffset = offset;
    lastKeyEndOffset = offset + keyBytes;
    rowCount++;
    tombstoneCount += kind == Row.Kind.TOMBSTONE ? 1 : 0;
  }

  /** The block's separator is the shortest prefix of {@code key} above the previous key. */
  private void startBlock(byte[] key) {
    if (rowCount == 0) {
      firstKey = key;
      blockLowKey = key;
    } else {
      int commonBytes = Arrays.mismatch(block, lastKeyOffset, lastKeyEndOffset, key, 0, key.length);
      byte[] separator = Arrays.copyOf(key, commonBytes + 1);
      pendingBlocks.add(new PendingBlock(block, blockLowKey, separator));
      blockLowKey = separator;
    }
    if (pendingBlocks.size() * options.blockBytes() >= options.pieceBytes()) {
      writePendingBlocks();
    }
    block = new byte[options.blockBytes()];
  }

  private void writePendingBlocks() {
    file.padToBlockBoundary();
    for (PendingBlock pending : pendingBlocks) {
      index.addBlock(file.getPosition(), pending.block, pending.lowKey, pending.highKey);
      file.appendBytes(pending.block);
    }
    pendingBlocks.clear();
  }

  private static byte[] encodeReference(int fileIndex, int position, int length) {
    return new Encoder(REFERENCE_BYTES).putInt(fileIndex).putInt(position).putInt(length).toBytes();
  }
}
