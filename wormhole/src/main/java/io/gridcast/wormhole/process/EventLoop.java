package io.gridcast.wormhole.process;

import io.gridcast.base.BootClock;
import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.admin.WormholeExport;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Serializes all events of the core and its sockets under one lock. One thread selects, and never
 * waits for a disk. A writer thread runs its own completion, which saves a wake-up.
 *
 * <p>An exception leaves the lock held, so no thread uses the core again before the process exits.
 */
@SuppressWarnings("LockNotBeforeTry")
final class EventLoop implements Executor {
  private static final long MILLISECOND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Beyond this rate the replicas' calls wait up to a millisecond, and share a wake-up and a frame.
   */
  private static final int PACED_SELECTS_PER_SECOND = 1000;

  private static final int PACED_SELECT_BURST = 16;

  /** Handles a channel that is ready. */
  interface Handler {
    void onReady(SelectionKey key) throws IOException;
  }

  private final Selector selector = Selector.open();

  /** Has only the channels that are served at once at any rate. */
  private final Selector urgentSelector = Selector.open();

  private final TokenBucket selectBudget =
      new TokenBucket(PACED_SELECTS_PER_SECOND, PACED_SELECT_BURST, BootClock.getNanos());
  private final Lock lock = new ReentrantLock();
  private LongSupplier poller = () -> Long.MAX_VALUE;
  private boolean selecting;
  private boolean servedPacedChannel;
  private long deadlineNanos = Long.MAX_VALUE;
  private long maxSyncNanos;
  private long maxLatenessNanos;
  private long lateCount;

  /** Workers wait until the calling thread enters {@link #run}. */
  EventLoop() throws IOException {
    lock.lock();
  }

  /**
   * Returns an executor on one thread that lives as long as the process. The thread starts now,
   * since it would inherit the priority of whichever thread submits first.
   */
  static Executor startWorker(String name) {
    ThreadPoolExecutor worker =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> createThread(name, task));
    worker.prestartCoreThread();
    return worker;
  }

  static Thread createThread(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }

  static void closeChannel(Closeable channel) {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  SelectionKey register(SelectableChannel channel, int operations, Handler handler) {
    try {
      SelectionKey key = channel.configureBlocking(false).register(selector, operations, handler);
      selector.wakeup(); // A selection that is in progress does not see the key.
      return key;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Registers a channel whose input is never paced. */
  void registerUrgent(SelectableChannel channel, Handler handler) throws IOException {
    register(channel, SelectionKey.OP_READ, handler);
    channel.register(urgentSelector, SelectionKey.OP_READ, handler);
  }

  /** Runs {@code task} and the poller on the calling worker, which must not hold the lock. */
  @Override
  public void execute(Runnable task) {
    lock.lock();
    task.run();
    runPoller();

    lock.unlock();
  }

  /** Returns a writer that commits wait for, so its longest write is part of the status. */
  FileStorage.Writer startSyncWriter(String name) {
    Executor worker = startWorker(name);
    return (task, onDone) ->
        worker.execute(
            () -> {
              long startNanos = BootClock.getNanos();
              task.run();
              long syncNanos = BootClock.getNanos() - startNanos;
              execute(
                  () -> {
                    maxSyncNanos = Math.max(maxSyncNanos, syncNanos);
                    onDone.run();
                  });
            });
  }

  /**
   * Runs for ever.
   *
   * @param poller called after each batch of events, and at the time that it returns
   */
  void run(LongSupplier poller) throws IOException {
    this.poller = poller;
    runPoller();
    while (true) {
      selectEvents();
    }
  }

  WormholeExport.Lateness getLateness() {
    return new WormholeExport.Lateness(maxLatenessNanos / 1000, lateCount, maxSyncNanos / 1000);
  }

  private void selectEvents() throws IOException {
    long nowNanos = BootClock.getNanos();
    long waitNanos = Math.min(deadlineNanos, nowNanos + MAX_WAIT_NANOS) - nowNanos;
    long pauseNanos = selectBudget.getWaitNanos(1, nowNanos);
    Selector activeSelector = pauseNanos > 0 ? urgentSelector : selector;
    waitNanos = pauseNanos > 0 ? Math.min(waitNanos, pauseNanos) : waitNanos;
    servedPacedChannel = false;
    selecting = true;
    lock.unlock();
    if (waitNanos <= 0) {
      activeSelector.selectNow(this::dispatchKey);
    } else {
      activeSelector.select(this::dispatchKey, (waitNanos - 1) / MILLISECOND_NANOS + 1);
    }
    lock.lock();
    selecting = false;
    nowNanos = BootClock.getNanos();
    selectBudget.take(servedPacedChannel ? 1 : 0, nowNanos);
    if (nowNanos > deadlineNanos) {
      maxLatenessNanos = Math.max(maxLatenessNanos, nowNanos - deadlineNanos);
      lateCount += nowNanos - deadlineNanos > 10 * MILLISECOND_NANOS ? 1 : 0;
    }
    runPoller();
  }

  private void runPoller() {
    long nextDeadlineNanos = poller.getAsLong();
    if (selecting && nextDeadlineNanos < deadlineNanos) {
      selector.wakeup();
    }
    deadlineNanos = nextDeadlineNanos;
  }

  private void dispatchKey(SelectionKey key) {
    lock.lock();
    try {
      servedPacedChannel |= key.channel().keyFor(urgentSelector) == null;
      if (key.isValid()) {
        ((Handler) key.attachment()).onReady(key);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    lock.unlock();
  }
}
