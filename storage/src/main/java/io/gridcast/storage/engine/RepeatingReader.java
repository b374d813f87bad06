package io.gridcast.storage.engine;

import io.gridcast.storage.CacheMissException;
import io.gridcast.storage.NonBlockingReader;
import io.gridcast.storage.blockfile.BlockCache;
import io.gridcast.storage.blockfile.PinnedRanges;
import io.gridcast.storage.blockfile.RangeReader;
import io.gridcast.storage.lsm.Snapshot;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link NonBlockingReader} of an {@link LsmStateStore}. */
final class RepeatingReader implements NonBlockingReader {
  private final Supplier<LayeredRows> rows;
  private final BlockCache cache;
  private final ReadScheduler.GroupQueue readQueue;
  private final PinnedRanges pinnedRanges;
  private volatile boolean isLoading;

  /** The snapshot of which a load has failed. Its files may only have been released meanwhile. */
  private volatile @Nullable Snapshot failedSnapshot;

  RepeatingReader(
      Supplier<LayeredRows> rows, BlockCache cache, ReadScheduler.GroupQueue readQueue) {
    this.rows = rows;
    this.cache = cache;
    this.readQueue = readQueue;
    pinnedRanges = new PinnedRanges(cache);
  }

  @Override
  public <T> @Nullable T tryRead(Supplier<T> work) {
    if (isLoading) {
      return null;
    }
    LayeredRows current = rows.get();
    Snapshot failed = failedSnapshot;
    if (failed != null) {
      failedSnapshot = null;
    }
    // A blocking read reports the damage, with the same consequences as anywhere else.
    current.setReader(current.getSnapshot().equals(failed) ? null : this);
    try {
      T result = work.get();
      pinnedRanges.clear();
      return result;
    } catch (CacheMissException e) {
      return null;
    } finally {
      current.setReader(null);
    }
  }

  @Override
  public boolean isLoading() {
    return isLoading;
  }

  PinnedRanges getPinnedRanges() {
    return pinnedRanges;
  }

  /** Loads the range that was missed, and then lets {@code loader} load the rest of the read. */
  void startLoad(Snapshot snapshot, Consumer<RangeReader> loader) {
    if (isLoading) {
      return; // The work has caught the first miss.
    }
    PinnedRanges.Range missed = pinnedRanges.getMissedRange();
    isLoading = true;
    readQueue.startAwaitedRead(
        () -> {
          RangeReader reader = pinnedRanges.createPinningReader(cache::prefetchRange);
          boolean isLoaded =
              LayeredRows.tryLoad(
                  () -> {
                    reader.readRange(missed.file(), missed.position(), missed.length());
                    loader.accept(reader);
                  });
          failedSnapshot = isLoaded ? null : snapshot;
          isLoading = false;
        });
  }
}
