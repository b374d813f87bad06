package io.gridcast.simulator.runtime;

import java.util.Arrays;

/** Simulated time, and the pending timers in an indexed binary heap. Ties run in schedule order. */
public final class Scheduler {
  private Timer[] heap = new Timer[256];
  private int timerCount;
  private long nowNanos;
  private long nextSequence;
  private long stepCount;

  /** An action that is scheduled at most once at a time, and can be moved without allocation. */
  public final class Timer {
    private final Runnable action;
    private long dueNanos;
    private long sequence;
    private int heapIndex = -1;

    private Timer(Runnable action) {
      this.action = action;
    }

    /** Schedules or moves the timer. A time in the past means now. */
    public void scheduleAt(long timeNanos) {
      dueNanos = Math.max(timeNanos, nowNanos);
      sequence = nextSequence++;
      if (heapIndex < 0) {
        if (timerCount == heap.length) {
          heap = Arrays.copyOf(heap, 2 * timerCount);
        }
        heapIndex = timerCount++;
      }
      restoreHeapOrder(this, heapIndex);
    }

    /** Like {@link #scheduleAt}, but never postpones the timer. */
    public void scheduleBy(long timeNanos) {
      if (heapIndex < 0 || timeNanos < dueNanos) {
        scheduleAt(timeNanos);
      }
    }

    public void cancel() {
      if (heapIndex >= 0) {
        Timer last = heap[--timerCount];
        if (last != this) {
          restoreHeapOrder(last, heapIndex);
        }
        heapIndex = -1;
      }
    }

    private boolean isBefore(Timer other) {
      return dueNanos < other.dueNanos || (dueNanos == other.dueNanos && sequence < other.sequence);
    }
  }

  public long getNowNanos() {
    return nowNanos;
  }

  public long getStepCount() {
    return stepCount;
  }

  public Timer createTimer(Runnable action) {
    return new Timer(action);
  }

  public void scheduleAt(long timeNanos, Runnable action) {
    new Timer(action).scheduleAt(timeNanos);
  }

  public void scheduleAfter(long delayNanos, Runnable action) {
    scheduleAt(nowNanos + delayNanos, action);
  }

  /** Runs every timer that is due within {@code durationNanos}, and advances time that far. */
  public void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (timerCount > 0 && heap[0].dueNanos <= endNanos) {
      Timer timer = heap[0];
      timer.cancel();
      nowNanos = timer.dueNanos;
      stepCount++;
      timer.action.run();
    }
    nowNanos = endNanos;
  }

  private void restoreHeapOrder(Timer timer, int startIndex) {
    int index = startIndex;
    while (index > 0 && timer.isBefore(heap[(index - 1) / 2])) {
      storeTimer(heap[(index - 1) / 2], index);
      index = (index - 1) / 2;
    }
    for (int child = 2 * index + 1; child < timerCount; child = 2 * index + 1) {
      if (child + 1 < timerCount && heap[child + 1].isBefore(heap[child])) {
        child++;
      }
      if (!heap[child].isBefore(timer)) {
        break;
      }
      storeTimer(heap[child], index);
      index = child;
    }
    storeTimer(timer, index);
  }

  private void storeTimer(Timer timer, int index) {
    heap[index] = timer;
    timer.heapIndex = index;
  }
}
