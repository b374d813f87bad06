package io.gridcast.client;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Runs tasks in time order, on a clock that its caller advances. */
public final class Scheduler {
  private record Task(long dueNanos, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private long taskCount;
  public long nowNanos;

  public Scheduler(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  void schedule(long delayNanos, Runnable action) {
    tasks.add(new Task(nowNanos + delayNanos, taskCount++, action));
  }

  public long getNextDueNanos() {
    return tasks.isEmpty() ? Long.MAX_VALUE : tasks.element().dueNanos;
  }

  public long runDueTasks(long atNanos) {
    nowNanos = atNanos;
    while (getNextDueNanos() <= atNanos) {
      tasks.remove().action.run();
    }
    return getNextDueNanos();
  }
}
