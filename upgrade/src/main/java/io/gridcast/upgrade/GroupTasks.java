package io.gridcast.upgrade;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Runs one phase of the conversion for many groups in parallel, since the cell is stopped. */
final class GroupTasks {
  /** One conversion of 20 million rows needs half of this. */
  private static final long HEAP_BYTES_PER_THREAD = 256 << 20;

  interface Task<T> {
    T processGroup(int group) throws IOException, InterruptedException;
  }

  private GroupTasks() {}

  /**
   * Returns each group's result, or throws the failure of the lowest group once the running tasks
   * have ended. No task of a higher group starts after a failure.
   *
   * @param subject such as "replayed group", begins the line that {@code progress} gets for each
   *     finished task
   */
  static <T> Map<Integer, T> runTasks(
      Collection<Integer> groups, String subject, Consumer<String> progress, Task<T> task)
      throws IOException, InterruptedException {
    List<Integer> sortedGroups = groups.stream().sorted().toList();
    AtomicInteger lowestFailedGroup = new AtomicInteger(Integer.MAX_VALUE);
    AtomicInteger finishedCount = new AtomicInteger();
    List<Callable<T>> calls = new ArrayList<>();
    for (int group : sortedGroups) {
      calls.add(
          () -> {
            if (lowestFailedGroup.get() < group) {
              throw new CancellationException();
            }
            try {
              T result = task.processGroup(group);
              synchronized (calls) {
                progress.accept(
                    "%s %d (%d of %d)"
                        .formatted(subject, group, finishedCount.incrementAndGet(), groups.size()));
              }
              return result;
            } catch (IOException | RuntimeException e) {
              lowestFailedGroup.accumulateAndGet(group, Math::min);
              throw e;
            }
          });
    }
    ExecutorService executor = Executors.newFixedThreadPool(computeThreadCount());
    try {
      Iterator<Future<T>> futures = executor.invokeAll(calls).iterator();
      Map<Integer, T> results = new TreeMap<>();
      for (int group : sortedGroups) {
        results.put(group, getResult(futures.next()));
      }
      return results;
    } finally {
      executor.shutdownNow();
    }
  }

  private static int computeThreadCount() {
    Runtime runtime = Runtime.getRuntime();
    return (int)
        Math.max(
            1,
            Math.min(runtime.availableProcessors(), runtime.maxMemory() / HEAP_BYTES_PER_THREAD));
  }

  private static <T> T getResult(Future<T> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(e.getCause());
    }
  }
}
