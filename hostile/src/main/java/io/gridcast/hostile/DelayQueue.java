package io.gridcast.hostile;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Runs actions at their due times; equal times keep the order of their arrival. */
final class DelayQueue {
  /** Beyond this, actions are lost, which a hostile sender can afford. */
  private static final int MAX_QUEUED_BYTES = 32 << 20;

  private static final int ACTION_OVERHEAD_BYTES = 128;

  private record Delayed(long dueNanos, long sequence, int costBytes, Runnable action) {}

  private final PriorityQueue<Delayed> queue =
      new PriorityQueue<>(
          Comparator.comparingLong(Delayed::dueNanos).thenComparingLong(Delayed::sequence));
  private long nextSequence;
  private int queuedBytes;

  void addAction(long dueNanos, int retainedBytes, Runnable action) {
    if (queuedBytes < MAX_QUEUED_BYTES) {
      queue.add(
          new Delayed(dueNanos, nextSequence++, retainedBytes + ACTION_OVERHEAD_BYTES, action));
      queuedBytes += retainedBytes + ACTION_OVERHEAD_BYTES;
    }
  }

  /** Runs what is due, and returns when the next action is. */
  long runActions(long nowNanos) {
    while (!queue.isEmpty() && queue.element().dueNanos <= nowNanos) {
      Delayed delayed = queue.remove();
      queuedBytes -= delayed.costBytes;
      delayed.action.run();
    }
    return queue.isEmpty() ? Long.MAX_VALUE : queue.element().dueNanos;
  }
}
