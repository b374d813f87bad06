package io.gridcast.storage.transfer;

import io.gridcast.base.BootClock;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A bounded pool that starts a thread only when no other is idle, and ends idle ones. The JDK's
 * pools either start a thread for every task up to their size, or do not queue.
 */
final class ElasticThreadPool implements Executor {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final String threadName;
  private final int maxThreadCount;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int threadCount;
  private int idleCount;

  ElasticThreadPool(String threadName, int maxThreadCount) {
    this.threadName = threadName;
    this.maxThreadCount = maxThreadCount;
  }

  /** Queues {@code task}, which must not throw. */
  @Override
  public synchronized void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() <= idleCount) {
      notify();
    } else if (threadCount < maxThreadCount) {
      threadCount++;
      Thread thread = new Thread(this::runTasks, threadName);
      thread.setDaemon(true);

      thread.start();
    }
  }

  private void runTasks() {
    for (Runnable task = takeTask(); task != null; task = takeTask()) {
      task.run();
    }
  }

  /** Returns null if the calling thread should end. */
  private synchronized @Nullable Runnable takeTask() {
    long deadlineNanos = BootClock.getNanos() + IDLE_TIMEOUT_NANOS;
    idleCount++;
    try {
      while (tasks.isEmpty() && deadlineNanos - BootClock.getNanos() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - BootClock.getNanos());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    idleCount--;
    if (tasks.isEmpty()) {
      threadCount--;
    }
    return tasks.poll();
  }
}
