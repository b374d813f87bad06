package io.gridcast.storage.transfer;

import io.gridcast.base.BootClock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A bounded pool that starts a thread only when no other is idle, and ends idle ones. The JDK's
 * pools either start a thread for every task up to their size, or do not queue.
 */
final class ElasticThreadPool implements Executor {
  /** It outlasts the gaps between bursts of reads, which would each start their threads again. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final String threadName;
  private final int maxThreadCount;

  /** Empty while a worker is idle. */
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** The most recent first, since its caches are warm. */
  private final Deque<Worker> idleWorkers = new ConcurrentLinkedDeque<>();

  private int threadCount;

  private static final class Worker {
    final Thread thread = Thread.currentThread();
    volatile @Nullable Runnable task;
  }

  ElasticThreadPool(String threadName, int maxThreadCount) {
    this.threadName = threadName;
    this.maxThreadCount = maxThreadCount;
  }

  /** Queues {@code task}, which must not throw. */
  @Override
  public synchronized void execute(Runnable task) {
    if (tryHandOff(task)) {
      return;
    }
    if (threadCount < maxThreadCount) {
      threadCount++;
      Thread thread = new Thread(() -> runTasks(task), threadName);
      thread.setDaemon(true);
      thread.start();
    } else {
      tasks.add(task);
    }
  }

  /** Gives {@code task} to an idle thread, if there is one. It takes no lock. */
  boolean tryHandOff(Runnable task) {
    Worker worker = idleWorkers.pollFirst();
    if (worker != null) {
      worker.task = task;
      LockSupport.unpark(worker.thread);
    }
    return worker != null;
  }

  private void runTasks(Runnable firstTask) {
    Worker worker = new Worker();
    for (Runnable task = firstTask; task != null; task = takeTask(worker)) {
      task.run();
    }
  }

  /** Returns null if the calling thread should end. */
  private @Nullable Runnable takeTask(Worker worker) {
    synchronized (this) {
      if (!tasks.isEmpty()) {
        return tasks.remove();
      }
      worker.task = null;
      idleWorkers.addFirst(worker);
    }
    long deadlineNanos = BootClock.getNanos() + IDLE_TIMEOUT_NANOS;
    while (worker.task == null) {
      if (deadlineNanos - BootClock.getNanos() <= 0 && tryRetire(worker)) {
        return null;
      }
      LockSupport.parkNanos(IDLE_TIMEOUT_NANOS);
    }
    return worker.task;
  }

  /** Fails if a task is being handed to {@code worker}. */
  private synchronized boolean tryRetire(Worker worker) {
    boolean isRetired = idleWorkers.removeLastOccurrence(worker);
    threadCount -= isRetired ? 1 : 0;
    return isRetired;
  }
}
