package io.gridcast.storage.engine;

import io.gridcast.storage.BackgroundTasks;
import io.gridcast.storage.BoundedExecutor;
import io.gridcast.storage.Disk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.blockfile.BlockCache;
import io.gridcast.storage.blockfile.PackDirectory;
import java.util.concurrent.Executor;

/**
 * What the stores of a process share.
 *
 * @param urgentCompaction runs the slices that must not wait behind the pauses of paced ones
 * @param transferThread runs an action in the transfer thread's next poll; called from any thread
 */
public record EngineContext(
    PackDirectory packs,
    LsmOptions options,
    BlockCache cache,
    BackgroundTasks tasks,
    FilePublisher publisher,
    ReadScheduler reads,
    Executor pacedCompaction,
    Executor urgentCompaction,
    Executor transferThread,
    Runnable wakeOrdering) {
  /** Groups take turns by the slice, so compaction's load does not grow with their number. */
  private static final int MAX_CONCURRENT_SLICES = 2;

  public static EngineContext createContext(
      Disk disk,
      LsmOptions options,
      int cacheBytes,
      BackgroundTasks tasks,
      Executor readers,
      Executor transferThread,
      Runnable wakeOrdering) {
    PackDirectory packs = new PackDirectory(disk, options);
    return new EngineContext(
        packs,
        options,
        new BlockCache(cacheBytes),
        tasks,
        new FilePublisher(packs, tasks),
        new ReadScheduler(task -> tasks.executeOn(readers, task), wakeOrdering),
        new BoundedExecutor(tasks, MAX_CONCURRENT_SLICES),
        new BoundedExecutor(tasks, MAX_CONCURRENT_SLICES),
        transferThread,
        wakeOrdering);
  }
}
