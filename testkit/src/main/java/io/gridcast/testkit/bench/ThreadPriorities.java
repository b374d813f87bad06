package io.gridcast.testkit.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives threads the lowest real-time priority. Beside hundreds of replicas, a thread of the
 * benchmark would get a single replica's share of the CPU, and report its own wait as theirs. Later
 * threads and child processes do not inherit it. Each method returns whether the system allowed it.
 */
public final class ThreadPriorities {
  private static final long REPEAT_MILLIS = 1000;

  private ThreadPriorities() {}

  /** Raises all threads, since any of them can hold a lock or delay a safepoint. */
  public static boolean raiseAllThreads() throws InterruptedException {
    String pid = Long.toString(ProcessHandle.current().pid());
    boolean isRaised = raisePriority(pid, "--all-tasks");
    // The command also fails if a thread ends while it runs.
    return isRaised || raisePriority(pid, "--all-tasks");
  }

  /** Repeats {@link #raiseAllThreads} for threads that start later, until it is interrupted. */
  public static void raiseNewThreads() throws InterruptedException {
    while (true) {
      Thread.sleep(REPEAT_MILLIS);
      raiseAllThreads();
    }
  }

  public static boolean raiseCurrentThread() throws InterruptedException {
    try {
      return raisePriority(
          Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString());
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean raisePriority(String id, String... options) throws InterruptedException {
    List<String> command = new ArrayList<>(List.of("chrt", "--reset-on-fork", "--rr"));
    command.addAll(List.of(options));
    command.addAll(List.of("--pid", "1", id));
    try {
      ProcessBuilder builder = new ProcessBuilder(command);
      return builder.redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor() == 0;
    } catch (IOException e) {
      return false;
    }
  }
}
