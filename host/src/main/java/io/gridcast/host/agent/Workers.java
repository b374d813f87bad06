package io.gridcast.host.agent;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The named threads of one connection. Once it is closed, it discards tasks. Thread-safe. */
final class Workers implements AutoCloseable {
  /** A thread that waits for a hung disk is left behind. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

  private final Map<String, ScheduledThreadPoolExecutor> executors = new HashMap<>();
  private final List<Thread> threads = new ArrayList<>();
  private boolean isClosed;

  static Thread createThread(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }

  static void awaitExit(Thread thread) {
    try {
      thread.join(EXIT_TIMEOUT.toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns an executor that runs its tasks in order, on the thread {@code name}. */
  Executor getWorker(String name) {
    return task -> scheduleTask(name, Duration.ZERO, task);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // runTask reports a failure.
  synchronized void scheduleTask(String name, Duration delay, Runnable task) {
    if (!isClosed) {
      executors
          .computeIfAbsent(name, this::createExecutor)
          .schedule(() -> runTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  /** Interrupts the running tasks, and waits for them. */
  @Override
  public void close() {
    List<Thread> started;
    synchronized (this) {
      isClosed = true;
      executors.values().forEach(ThreadPoolExecutor::shutdownNow);
      started = List.copyOf(threads);
    }
    started.forEach(Workers::awaitExit);
  }

  private ScheduledThreadPoolExecutor createExecutor(String name) {
    return new ScheduledThreadPoolExecutor(1, task -> registerThread(createThread(name, task)));
  }

  private synchronized Thread registerThread(Thread thread) {
    threads.add(thread);
    return thread;
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) { // Its future would hide it.
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
