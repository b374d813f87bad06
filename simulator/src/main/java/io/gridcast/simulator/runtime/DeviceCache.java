package io.gridcast.simulator.runtime;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongConsumer;

/** A disk's volatile cache: the direct overwrites, of any file, that a flush makes durable. */
public final class DeviceCache {
  private record WaitingAction(long writeCount, Runnable action) {}

  private final Queue<LongConsumer> cachedWrites = new ArrayDeque<>();
  private final Queue<WaitingAction> waitingActions =
      new PriorityQueue<>(Comparator.comparingLong(WaitingAction::writeCount));
  private long durableWriteCount;

  /** Returns how many writes have ever entered the cache. */
  public long getWriteCount() {
    return durableWriteCount + cachedWrites.size();
  }

  /** Runs {@code action} as soon as a flush has covered the first {@code writeCount} writes. */
  public void runWhenDurable(long writeCount, Runnable action) {
    if (writeCount <= durableWriteCount) {
      action.run();
    } else {
      waitingActions.add(new WaitingAction(writeCount, action));
    }
  }

  /** Returns the write's index, which {@code onFlushed} gets too. */
  long addWrite(LongConsumer onFlushed) {
    cachedWrites.add(onFlushed);
    return getWriteCount() - 1;
  }

  void persistWrites(long writeCount) {
    while (durableWriteCount < writeCount) {
      cachedWrites.remove().accept(durableWriteCount++);
    }
    while (!waitingActions.isEmpty() && waitingActions.element().writeCount <= writeCount) {
      waitingActions.remove().action.run();
    }
  }
}
