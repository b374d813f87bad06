package io.gridcast.storage.engine;

import io.gridcast.storage.BoundedExecutor;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shares the workers' reads between a shard's groups, which take turns by the key. It has no lock,
 * for which the ordering thread would wait while a worker is preempted.
 */
public final class ReadScheduler {
  /** With reads of 5 ms, a joiner then replays 7 times as fast as a shard usually commits. */
  public static final int MAX_CONCURRENT_READS = 64;

  /** A worker then returns to the pool. */
  private static final int MAX_READS_PER_TASK = 32;

  /** One of this many reads ignores commands, so that a group with many starves no other. */
  private static final int UNPRIORITIZED_READ_INTERVAL = 4;

  private final Executor readers;
  private final Runnable wakeOrdering;
  private final List<GroupQueue> queues = new CopyOnWriteArrayList<>();
  private final AtomicInteger nextCommandQueueIndex = new AtomicInteger();
  private final AtomicInteger takenCount = new AtomicInteger();
  private final AtomicInteger nextQueueIndex = new AtomicInteger();

  /** One group's reads. They keep their order, since a command waits for the entries before it. */
  final class GroupQueue {
    private final Deque<Runnable> reads = new ConcurrentLinkedDeque<>();

    /** The queued lists that belong to a command. */
    private final AtomicInteger commandCount = new AtomicInteger();

    private final AtomicBoolean hasFinishedRead = new AtomicBoolean();
    private long awaitedReadCount;

    /** Runs {@code read} before the group's prefetches, and then wakes the ordering thread. */
    void startAwaitedRead(Runnable read) {
      awaitedReadCount++;
      reads.addFirst(
          () -> {
            read.run();
            hasFinishedRead.set(true);
            wakeOrdering.run();
          });
      startTask(1);
    }

    long getAwaitedReadCount() {
      return awaitedReadCount;
    }

    boolean pollFinishedRead() {
      return hasFinishedRead.get() && hasFinishedRead.getAndSet(false);
    }

    /** Runs {@code read} for each key, and returns a condition that holds from then on. */
    BooleanSupplier startReads(List<byte[]> keys, boolean hasCommand, Consumer<byte[]> read) {
      Completion completion = new Completion(keys.size());
      for (byte[] key : keys) {
        reads.add(
            () -> {
              read.accept(key);
              completion.finishRead();
            });
      }
      int readCount = keys.size();
      if (hasCommand && !reads.isEmpty()) {
        commandCount.incrementAndGet();
        reads.add(commandCount::decrementAndGet);
        readCount++;
      }
      int taskCount = Math.min(MAX_CONCURRENT_READS, readCount);
      for (int task = 0; task < taskCount; task++) {
        startTask((readCount + task) / taskCount);
      }
      return completion;
    }
  }

  /**
   * Wakes the ordering thread only if that has found it false. Most reads end before their request
   * commits, and each wake-up would cost a round.
   */
  private final class Completion implements BooleanSupplier {
    private final AtomicInteger remainingCount;
    private volatile boolean isAwaited;

    Completion(int readCount) {
      remainingCount = new AtomicInteger(readCount);
    }

    @Override
    public boolean getAsBoolean() {
      isAwaited = true; // Before the test, so that a read which ends after the test sees it.
      return remainingCount.get() == 0;
    }

    void finishRead() {
      if (remainingCount.decrementAndGet() == 0 && isAwaited) {
        wakeOrdering.run();
      }
    }
  }

  ReadScheduler(Executor workers, Runnable wakeOrdering) {
    readers = new BoundedExecutor(workers, MAX_CONCURRENT_READS);
    this.wakeOrdering = wakeOrdering;
  }

  GroupQueue addGroupQueue() {
    GroupQueue queue = new GroupQueue();
    queues.add(queue);
    return queue;
  }

  /** The task performs {@code readCount} reads, of whichever groups have their turn then. */
  private void startTask(int readCount) {
    readers.execute(
        () -> {
          for (int count = 0; count < Math.min(readCount, MAX_READS_PER_TASK); count++) {
            takeRead().run();
          }
          if (readCount > MAX_READS_PER_TASK) {
            startTask(readCount - MAX_READS_PER_TASK);
          }
        });
  }

  /** A read is queued for each call, but another worker can take the one that a pass would find. */
  private Runnable takeRead() {
    boolean isPrioritized = takenCount.incrementAndGet() % UNPRIORITIZED_READ_INTERVAL != 0;
    Runnable read = isPrioritized ? pollRead(nextCommandQueueIndex, 1) : null;
    while (read == null) {
      read = pollRead(nextQueueIndex, 0);
    }
    return read;
  }

  private @Nullable Runnable pollRead(AtomicInteger nextIndex, int minCommandCount) {
    int startIndex = nextIndex.get();
    for (int offset = 0; offset < queues.size(); offset++) {
      int index = (startIndex + offset) % queues.size();
      GroupQueue queue = queues.get(index);
      Runnable read = queue.commandCount.get() >= minCommandCount ? queue.reads.poll() : null;
      if (read != null) {
        nextIndex.set(index + 1);
        return read;
      }
    }
    return null;
  }
}
