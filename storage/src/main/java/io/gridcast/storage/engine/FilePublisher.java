package io.gridcast.storage.engine;

import io.gridcast.storage.BoundedExecutor;
import io.gridcast.storage.Disk;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Changes the directory for all groups of a process, in the order of the calls. Jobs that wait
 * together form a round, which writes all their files, then syncs them, and syncs the directory
 * once. Any thread may call it, and no call waits for the disk.
 */
public final class FilePublisher {
  private final Disk disk;
  private final Executor rounds;
  private final Queue<List<Job>> waitingJobs = new ConcurrentLinkedQueue<>();

  /**
   * A worker runs {@code work}, publishes the files that it returns, and runs {@code onDurable}.
   */
  record Job(FileCatalog catalog, Supplier<List<BlockFile>> work, Runnable onDurable) {}

  FilePublisher(Disk disk, Executor workers) {
    this.disk = disk;
    rounds = new BoundedExecutor(workers, 1);
  }

  /** Runs {@code jobs} in their order, and in one round. */
  void submitJobs(List<Job> jobs) {
    waitingJobs.add(jobs);
    rounds.execute(this::runRound);
  }

  private void runRound() {
    List<Job> jobs = new ArrayList<>();
    List<FileCatalog.NewFile> newFiles = new ArrayList<>();
    for (List<Job> submitted; (submitted = waitingJobs.poll()) != null; ) {
      jobs.addAll(submitted);
    }
    for (Job job : jobs) {
      for (BlockFile file : job.work.get()) {
        newFiles.add(new FileCatalog.NewFile(job.catalog, file));
      }
    }
    FileCatalog.publishFiles(disk, newFiles);
    jobs.forEach(job -> job.onDurable.run());
  }
}
