package io.gridcast.replica.process;

import io.gridcast.replica.process.worker.DaemonThreads;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Runs optional tasks of the ordering thread, on a thread that starts with the first. It takes the
 * newest task first, since the ordering thread does the work of the oldest itself when it needs it.
 */
final class BackgroundExecutor implements Executor {
  private static final int MAX_TASKS = 512;

  private final BlockingDeque<Runnable> tasks = new LinkedBlockingDeque<>(MAX_TASKS);
  private boolean isStarted;

  @Override
  public void execute(Runnable task) {
    if (!isStarted) {
      isStarted = true;
      DaemonThreads.startThread("spare", this::runTasks);
    }
    while (!tasks.offerFirst(task)) {
      tasks.pollLast();
    }
  }

  private void runTasks() {
    try {
      while (true) {
        tasks.takeFirst().run();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
