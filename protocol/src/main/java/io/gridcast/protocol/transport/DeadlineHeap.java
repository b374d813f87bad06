package io.gridcast.protocol.transport;

import java.util.Arrays;

/** A binary heap of timers, in which changing a deadline allocates nothing. */
final class DeadlineHeap {
  /** An element that knows its own index in the heap. */
  static class Timer {
    private long deadlineNanos = Long.MAX_VALUE;
    private int heapIndex;
  }

  private Timer[] timers = new Timer[4];
  private int timerCount;

  /** Returns the earliest deadline, or {@link Long#MAX_VALUE} if there is none. */
  long getFirstDeadline() {
    return timerCount == 0 ? Long.MAX_VALUE : timers[0].deadlineNanos;
  }

  Timer removeFirst() {
    Timer first = timers[0];
    setDeadline(first, Long.MAX_VALUE);
    return first;
  }

  /** Adds or moves {@code timer}. A deadline of {@link Long#MAX_VALUE} removes it. */
  void setDeadline(Timer timer, long deadlineNanos) {
    if (deadlineNanos == timer.deadlineNanos) {
      return;
    }
    if (timer.deadlineNanos == Long.MAX_VALUE) {
      if (timerCount == timers.length) {
        timers = Arrays.copyOf(timers, 2 * timerCount);
      }
      timer.heapIndex = timerCount++;
    }
    timer.deadlineNanos = deadlineNanos;
    if (deadlineNanos != Long.MAX_VALUE) {
      siftTimer(timer, timer.heapIndex);
      return;
    }
    Timer last = timers[--timerCount];
    timers[timerCount] = null;
    if (timer.heapIndex < timerCount) {
      siftTimer(last, timer.heapIndex);
    }
  }

  /** Stores {@code timer} at the vacant {@code index}, or above or below it. */
  private void siftTimer(Timer timer, int index) {
    while (index > 0 && timers[(index - 1) / 2].deadlineNanos > timer.deadlineNanos) {
      storeTimer(timers[(index - 1) / 2], index);
      index = (index - 1) / 2;
    }
    for (int child; (child = 2 * index + 1) < timerCount; index = child) {
      if (child + 1 < timerCount && timers[child + 1].deadlineNanos < timers[child].deadlineNanos) {
        child++;
      }
      if (timers[child].deadlineNanos >= timer.deadlineNanos) {
        break;
      }
      storeTimer(timers[child], index);
    }
    storeTimer(timer, index);
  }

  private void storeTimer(Timer timer, int index) {
    timers[index] = timer;
    timer.heapIndex = index;
  }
}
