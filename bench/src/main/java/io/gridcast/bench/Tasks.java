package io.gridcast.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Threads and polling for the benchmark's blocking code. */
public final class Tasks {
  private static final int POLL_MILLIS = 20;

  /** The body of a thread. */
  @FunctionalInterface
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  private Tasks() {}

  /** Runs {@code task} on a new daemon thread. Cancelling the future interrupts the thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // That stage only interrupts.
  public static CompletableFuture<Void> startThread(String name, Task task) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Thread thread =
        new Thread(
            () -> {
              try {
                task.run();
                result.complete(null);
              } catch (IOException | InterruptedException | RuntimeException | Error e) {
                result.completeExceptionally(e);
              }
            },
            name);
    thread.setDaemon(true);
    thread.start();

    result.whenComplete(
        (value, error) -> {
          if (result.isCancelled()) {
            thread.interrupt();
          }
        });
    return result;
  }

  /** Waits for all of {@code tasks}. The first failure cancels the others and is thrown. */
  public static void joinAll(List<CompletableFuture<Void>> tasks) {
    try {
      List<CompletableFuture<Void>> running = new ArrayList<>(tasks);
      while (!running.isEmpty()) {
        CompletableFuture.anyOf(running.toArray(CompletableFuture<?>[]::new)).join();
        running.removeIf(task -> task.isDone() && !task.isCompletedExceptionally());
      }
    } finally {
      tasks.forEach(task -> task.cancel(true));
    }
  }

  /** Polls {@code condition}, and returns whether it held within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Thread.sleep(POLL_MILLIS);
    }
    return true;
  }
}
