package io.gridcast.storage.engine;

import io.gridcast.storage.BoundedExecutor;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.blockfile.PackDirectory;
import io.gridcast.storage.blockfile.Publication;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Changes the directory for all groups of a process, in the order of the calls. Jobs that wait
 * together form a round, whose files are one {@link Publication}. Any thread may call it, and no
 * call waits for the disk.
 */
public final class FilePublisher {
  private final PackDirectory packs;
  private final Executor rounds;
  private final Queue<List<Job>> waitingJobs = new ConcurrentLinkedQueue<>();

  /**
   * A worker runs {@code work}, publishes the files that it returns, and runs {@code onDurable}.
   */
  record Job(FileCatalog catalog, Supplier<List<BlockFile>> work, Runnable onDurable) {}

  FilePublisher(PackDirectory packs, Executor workers) {
    this.packs = packs;
    rounds = new BoundedExecutor(workers, 1);
  }

  /** Runs {@code jobs} in their order, and in one round. */
  void submitJobs(List<Job> jobs) {
    waitingJobs.add(jobs);
    rounds.execute(this::runRound);
  }

  private void runRound() {
    List<Job> jobs = new ArrayList<>();
    Publication publication = new Publication(packs);
    for (List<Job> submitted; (submitted = waitingJobs.poll()) != null; ) {
      jobs.addAll(submitted);
    }
    for (Job job : jobs) {
      for (BlockFile file : job.work.get()) {
        publication.addFile(job.catalog, file);
      }
    }
    publication.publishFiles();
    jobs.forEach(job -> job.onDurable.run());
  }
}
