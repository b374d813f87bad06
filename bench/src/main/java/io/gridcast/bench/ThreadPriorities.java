package io.gridcast.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Gives threads a low real-time priority. Beside hundreds of replicas, a thread of the benchmark
 * would get a single replica's share of the CPU, and report its own wait as theirs. Later threads
 * and child processes do not inherit it.
 */
public final class ThreadPriorities {
  private static final long SCAN_INTERVAL_MILLIS = 1000;

  /** They preempt the others. The names are the kernel's, cut to 15 characters. */
  private static final Set<String> CLIENT_THREAD_NAMES = Set.of("gridcast-client", "bench-sender");

  private static final String BULK_THREAD_NAME = "bench-bulk";

  /** These occupy whole cores, which they must share with the replicas. */
  private static final Pattern BULK_THREAD_NAMES =
      Pattern.compile("Compiler|ZWorker|bench-history|" + BULK_THREAD_NAME);

  private ThreadPriorities() {}

  /** Runs {@code task}, and keeps the calling thread out of a later {@link #raiseAllThreads}. */
  public static void runAsBulkThread(Runnable task) {
    if (!Thread.currentThread().getName().equals(BULK_THREAD_NAME)) {
      Thread.currentThread().setName(BULK_THREAD_NAME);
    }
    task.run();
  }

  /**
   * Raises this process's threads as they appear, until it is interrupted. Any of them can hold a
   * lock or delay a safepoint. Those with bulk work are left out.
   */
  public static void raiseAllThreads() throws IOException, InterruptedException {
    Set<Path> knownThreads = new HashSet<>();
    while (true) {
      List<Path> newThreads;
      try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
        newThreads = threads.filter(knownThreads::add).toList();
      }
      // The clients go first, since each change starts a process, which is slow on a busy machine.
      raiseThreads(newThreads, CLIENT_THREAD_NAMES::contains, 2);
      raiseThreads(
          newThreads,
          name -> !CLIENT_THREAD_NAMES.contains(name) && !BULK_THREAD_NAMES.matcher(name).find(),
          1);
      Thread.sleep(SCAN_INTERVAL_MILLIS);
    }
  }

  /** Returns whether the system allowed it. */
  public static boolean raiseCurrentThread() throws InterruptedException {
    try {
      return raiseThread(Files.readSymbolicLink(Path.of("/proc/thread-self")), 1);
    } catch (IOException e) {
      return false;
    }
  }

  /** Raises all threads of another process, if the system allows it. */
  public static void raiseProcess(long pid, String priority)
      throws IOException, InterruptedException {
    new ProcessBuilder("chrt", "--all-tasks", "--rr", "--pid", priority, Long.toString(pid))
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }

  private static boolean raiseThread(Path thread, int priority)
      throws IOException, InterruptedException {
    String threadId = thread.getFileName().toString();
    return new ProcessBuilder(
                "chrt", "--reset-on-fork", "--rr", "--pid", Integer.toString(priority), threadId)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }

  private static void raiseThreads(List<Path> threads, Predicate<String> isSelected, int priority)
      throws InterruptedException {
    for (Path thread : threads) {
      try {
        if (isSelected.test(Files.readString(thread.resolve("comm")).strip())) {
          raiseThread(thread, priority);
        }
      } catch (IOException ignored) {
        // The thread has ended.
      }
    }
  }
}
