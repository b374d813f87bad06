package io.gridcast.storage;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Starts tasks in the order of the calls, at most {@code maxRunningCount} at a time. Thread-safe. A
 * task that throws never frees its share, since a failure ends the incarnation.
 */
public final class BoundedExecutor implements Executor {
  private final Executor workers;
  private final int maxRunningCount;

  /** Without a lock, for which the ordering thread would wait while a worker is preempted. */
  private final Queue<Runnable> waitingTasks = new ConcurrentLinkedQueue<>();

  private final AtomicInteger unfinishedCount = new AtomicInteger();

  public BoundedExecutor(Executor workers, int maxRunningCount) {
    this.workers = workers;
    this.maxRunningCount = maxRunningCount;
  }

  @Override
  public void execute(Runnable task) {
    waitingTasks.add(task);
    if (unfinishedCount.getAndIncrement() < maxRunningCount) {
      workers.execute(this::runNextTask);
    }
  }

  private void runNextTask() {
    waitingTasks.remove().run();
    if (unfinishedCount.decrementAndGet() >= maxRunningCount) {
      workers.execute(this::runNextTask);
    }
  }
}
