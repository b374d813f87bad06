package io.gridcast.storage.lsm;

import io.gridcast.storage.blockfile.BlockCache;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.blockfile.PinnedRanges;
import io.gridcast.storage.blockfile.RangeReader;
import io.gridcast.storage.blockfile.ScanReader;
import io.gridcast.storage.memtable.Memtable;
import io.gridcast.storage.table.BloomFilter;
import io.gridcast.storage.table.MergingCursor;
import io.gridcast.storage.table.Row;
import io.gridcast.storage.table.SortedRun;
import io.gridcast.storage.table.Table;
import io.gridcast.storage.table.ValueReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads the runs of one manifest, whose files the catalog must hold meanwhile. Any thread may read
 * keys, and one may scan.
 */
public final class Snapshot {
  private static final int LOCATION_COUNT = 8192;

  /** The merged rows of hot scans may take this fraction of the block cache's size. */
  private static final int SCAN_CACHE_DIVISOR = 4;

  /** Ends a load within a long range of tombstones. */
  private static final int MAX_LOADED_KEYS = 4096;

  private final List<SortedRun> runs = new ArrayList<>();
  private final FileCatalog catalog;
  private final BlockCache cache;
  private final ScanCache scanCache;

  /** Those of the current scan, or null if it may wait for the disk. */
  private @Nullable PinnedRanges scanRanges;

  /**
   * By key hash, where keys were last found, so that a hot one is not sought in every run. Threads
   * may race, since an entry is immutable and always true.
   */
  private final @Nullable Location[] locations = new Location[LOCATION_COUNT];

  /** {@code table} is null if no run has the key. */
  private record Location(byte[] key, @Nullable Table table, int blockIndex) {}

  public Snapshot(List<Run> runsNewestFirst, FileCatalog catalog, BlockCache cache) {
    this.catalog = catalog;
    this.cache = cache;
    scanCache = new ScanCache(this::openScanSource, cache.getMaxBytes() / SCAN_CACHE_DIVISOR);
    for (Run run : runsNewestFirst) {
      runs.addAll(run.openInputs(catalog));
      if (!run.tables().isEmpty()) {
        runs.add(SortedRun.openRun(catalog, run.tables(), Run.MIN_KEY));
      }
    }
  }

  public byte @Nullable [] get(byte[] key) {
    return readValue(key, cache);
  }

  public boolean containsKey(byte[] key) {
    return findLiveRow(key, cache) != null;
  }

  /** Loads what {@link #get} needs into the cache. */
  public void prefetchKey(byte[] key) {
    readValue(key, cache::prefetchRange);
  }

  /** Returns whether {@link #get} would read nothing. */
  public boolean isCached(byte[] key) {
    long keyHash = BloomFilter.hashKey(key);
    for (SortedRun run : runs) {
      Table table = run.findCandidateTable(key, keyHash);
      if (table == null) {
        continue;
      }
      int blockIndex = table.findBlockIndex(key);
      if (!table.isBlockCached(blockIndex, cache)) {
        return false;
      }
      Row row = table.findRow(blockIndex, key, cache);
      if (row != null) {
        return row.kind() != Row.Kind.REFERENCE || isValueCached(row.getReference());
      }
    }
    return true;
  }

  /**
   * Iterates over the values and tombstones with {@code fromKey <= key < toKey}. An entry's value
   * must be taken while the catalog holds the files.
   */
  public Iterator<Map.Entry<byte[], byte[]>> iterateRange(byte[] fromKey, byte[] toKey) {
    return iterateRange(fromKey, toKey, null);
  }

  /** The same from memory alone, unless {@code pinned} is null. It ends any earlier iteration. */
  public Iterator<Map.Entry<byte[], byte[]>> iterateRange(
      byte[] fromKey, byte[] toKey, @Nullable PinnedRanges pinned) {
    scanRanges = pinned;
    return scanCache.iterateRange(fromKey, toKey);
  }

  /**
   * Reads the first {@code maxCount} values of a range, on any thread, through readers that {@code
   * wrapper} has wrapped.
   */
  public void loadRows(
      byte[] fromKey, byte[] toKey, int maxCount, UnaryOperator<RangeReader> wrapper) {
    RangeReader reader = wrapper.apply(cache::prefetchRange);
    MergingCursor cursor =
        new MergingCursor(
            runs,
            run -> isDense(run) ? wrapper.apply(new ScanReader(cache, () -> {})) : reader,
            fromKey,
            toKey);
    int valueCount = 0;
    for (int keyCount = 0; keyCount < MAX_LOADED_KEYS && cursor.getVersionCount() > 0; keyCount++) {
      Row row = cursor.getVersion(0);
      if (row.kind() == Row.Kind.REFERENCE) {
        row.readValue(catalog, reader);
      }
      if (row.kind() != Row.Kind.TOMBSTONE && ++valueCount >= maxCount) {
        return;
      }
      cursor.skipKey();
    }
  }

  public boolean isEmpty() {
    return runs.isEmpty();
  }

  /**
   * Passes the rows of a range to {@code visitor} until it returns false, on any thread. A value
   * that exceeds {@code maxValueBytes} is null.
   */
  public void visitRows(
      byte[] fromKey,
      byte[] toKey,
      int maxValueBytes,
      BiPredicate<byte[], byte @Nullable []> visitor) {
    RangeReader reader = cache::prefetchRange;
    MergingCursor cursor = new MergingCursor(runs, run -> reader, fromKey, toKey);
    for (; cursor.getVersionCount() > 0; cursor.skipKey()) {
      Row row = cursor.getVersion(0);
      boolean isLarge =
          row.kind() == Row.Kind.REFERENCE && row.getReference().length() > maxValueBytes;
      if (row.kind() != Row.Kind.TOMBSTONE
          && !visitor.test(row.copyKey(), isLarge ? null : row.readValue(catalog, reader))) {
        return;
      }
    }
  }

  /** Only the oldest run, which has no filters, is dense enough for reading ahead. */
  private static boolean isDense(SortedRun run) {
    return !run.tables().get(0).hasFilters();
  }

  private MergingIterator openScanSource(byte[] fromKey, byte[] toKey) {
    return new MergingIterator(fromKey, toKey, scanRanges);
  }

  private boolean isValueCached(ValueReference value) {
    return cache.findRange(catalog.getFile(value.file()), value.position(), value.length()) != null;
  }

  /** Like {@link #get}, through {@code reader}. */
  public byte @Nullable [] readValue(byte[] key, RangeReader reader) {
    Row row = findLiveRow(key, reader);
    return row == null ? null : row.readValue(catalog, reader);
  }

  private @Nullable Row findLiveRow(byte[] key, RangeReader reader) {
    Row row = findNewestRow(key, reader);
    return row == null || row.kind() == Row.Kind.TOMBSTONE ? null : row;
  }

  private @Nullable Row findNewestRow(byte[] key, RangeReader reader) {
    long keyHash = BloomFilter.hashKey(key);
    int locationIndex = (int) keyHash & (LOCATION_COUNT - 1);
    Location location = locations[locationIndex];
    if (location != null && Arrays.equals(location.key, key)) {
      return location.table == null
          ? null
          : location.table.findRow(location.blockIndex, key, reader);
    }
    for (int index = 0; index < runs.size(); index++) {
      Table table = runs.get(index).findCandidateTable(key, keyHash);
      if (table != null) {
        int blockIndex = table.findBlockIndex(key);
        Row row = table.findRow(blockIndex, key, reader);
        if (row != null) {
          locations[locationIndex] = new Location(row.copyKey(), table, blockIndex);
          return row;
        }
      }
    }
    // An insertion looks its key up twice: to read it, and to count the state's size.
    locations[locationIndex] = new Location(key.clone(), null, 0);
    return null;
  }

  /** It is hot until it misses the block cache, so scattered scans evict no merged rows. */
  private final class MergingIterator implements ScanCache.SourceIterator, RangeReader {
    private final MergingCursor cursor;
    private final @Nullable PinnedRanges pinned;
    private boolean hasMissedCache;

    /** The cursor moves only on demand, so that a scan reads no block beyond its last row. */
    private boolean isKeyTaken;

    MergingIterator(byte[] fromKey, byte[] toKey, @Nullable PinnedRanges pinned) {
      this.pinned = pinned;
      cursor = new MergingCursor(runs, this::createReader, fromKey, toKey);
    }

    private RangeReader createReader(SortedRun run) {
      return pinned == null && isDense(run)
          ? new ScanReader(cache, () -> hasMissedCache = true)
          : this;
    }

    @Override
    public byte[] readRange(BlockFile file, int position, int length) {
      if (pinned != null) {
        return pinned.readRange(file, position, length);
      }
      byte[] bytes = cache.findRange(file, position, length);
      hasMissedCache |= bytes == null;
      return bytes == null ? cache.readRange(file, position, length) : bytes;
    }

    @Override
    public boolean isHot() {
      return pinned == null ? !hasMissedCache : !pinned.hasMissed();
    }

    @Override
    public boolean hasNext() {
      if (isKeyTaken) {
        cursor.skipKey();
        isKeyTaken = false;
      }
      return cursor.getVersionCount() > 0;
    }

    @Override
    public Map.Entry<byte[], byte[]> next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      isKeyTaken = true;
      Row row = cursor.getVersion(0);
      return switch (row.kind()) {
        case TOMBSTONE -> Map.entry(row.copyKey(), Memtable.getTombstone());
        case INLINE -> Map.entry(row.copyKey(), row.readValue(catalog, this));
        case REFERENCE -> new LargeValueEntry(row, this);
      };
    }
  }

  /** Reads its value on demand, since a memtable may hide it. */
  private final class LargeValueEntry implements Map.Entry<byte[], byte[]> {
    private final Row row;
    private final RangeReader reader;
    private final byte[] key;
    private byte @Nullable [] value;

    LargeValueEntry(Row row, RangeReader reader) {
      this.row = row;
      this.reader = reader;
      key = row.copyKey();
    }

    @Override
    public byte[] getKey() {
      return key;
    }

    @Override
    public byte[] getValue() {
      if (value == null) {
        value = row.readValue(catalog, reader);
      }
      return value;
    }

    @Override
    public byte[] setValue(byte[] newValue) {
      throw new UnsupportedOperationException();
    }
  }
}
