package io.gridcast.replica.batchlog;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * Runs one producer's disk operations on a thread of its own, in order. A task that follows a sync
 * therefore runs only once the data is durable. An exception ends the thread, and no later task
 * runs.
 */
public final class WriteQueue {
  /** Beyond this the producer blocks. Only batches without a vote, as in a replay, can reach it. */
  static final int MAX_QUEUED_BYTES = 16 << 20;

  /** Counted for each task, so that the limit also bounds their number. */
  private static final int TASK_OVERHEAD_BYTES = 256;

  private record Task(Runnable action, int byteCount) {}

  private final Runnable onIdle;

  /** The first is running. */
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();

  private long queuedBytes;
  private long finishedCount;
  private boolean isIdleAwaited;

  /**
   * Starts the queue.
   *
   * @param threadStarter runs the queue's endless loop on a new thread
   * @param onIdle runs on that thread, when the queue drains after {@link #isBusy} was true
   */
  public WriteQueue(Executor threadStarter, Runnable onIdle) {
    this.onIdle = onIdle;
    threadStarter.execute(this::runTasks);
  }

  /** Queues {@code action}, which holds {@code byteCount} bytes, and returns its number from 1. */
  public synchronized long addTask(int byteCount, Runnable action) {
    while (queuedBytes > MAX_QUEUED_BYTES) {
      awaitChange();
    }
    Task task = new Task(action, byteCount + TASK_OVERHEAD_BYTES);
    tasks.add(task);
    queuedBytes += task.byteCount;
    notifyAll();
    return finishedCount + tasks.size();
  }

  public synchronized boolean isEmpty() {
    return tasks.isEmpty();
  }

  /** Returns whether a task is unfinished. If so, {@code onIdle} follows. */
  synchronized boolean isBusy() {
    isIdleAwaited = !tasks.isEmpty();
    return isIdleAwaited;
  }

  synchronized void awaitTask(long taskNumber) {
    while (finishedCount < taskNumber) {
      awaitChange();
    }
  }

  private void runTasks() {
    while (true) {
      awaitFirstTask().action.run();
      if (finishFirstTask()) {
        onIdle.run();
      }
    }
  }

  private synchronized Task awaitFirstTask() {
    while (tasks.isEmpty()) {
      awaitChange();
    }
    return tasks.element();
  }

  /** Returns whether {@code onIdle} is due. */
  private synchronized boolean finishFirstTask() {
    queuedBytes -= tasks.remove().byteCount;
    finishedCount++;
    notifyAll();
    boolean isDue = isIdleAwaited && tasks.isEmpty();
    isIdleAwaited &= !isDue;
    return isDue;
  }

  @SuppressWarnings("WaitNotInLoop") // Each caller has the loop.
  private void awaitChange() {
    try {
      wait();
    } catch (InterruptedException e) {
      throw new IllegalStateException("interrupted while waiting for the write queue", e);
    }
  }
}
