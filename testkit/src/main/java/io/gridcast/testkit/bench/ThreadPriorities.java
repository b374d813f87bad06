package io.gridcast.testkit.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives threads the lowest real-time priority. Beside hundreds of replicas, a thread of the
 * benchmark would get a single replica's share of the CPU, and report its own wait as theirs. Each
 * method returns whether the system allowed the change.
 */
public final class ThreadPriorities {
  /** As the kernel names them, cut to 15 characters. */
  private static final Set<String> CLIENT_THREAD_NAMES = Set.of("gridcast-client", "bench-sender");

  private ThreadPriorities() {}

  public static boolean raiseClientThreads() throws InterruptedException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        if (isClientThread(thread) && !raiseThread(thread)) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  public static boolean raiseCurrentThread() throws InterruptedException {
    try {
      return raiseThread(Files.readSymbolicLink(Path.of("/proc/thread-self")));
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean raiseThread(Path thread) throws IOException, InterruptedException {
    String threadId = thread.getFileName().toString();
    return new ProcessBuilder("chrt", "--reset-on-fork", "--rr", "--pid", "1", threadId)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }

  private static boolean isClientThread(Path thread) {
    try {
      return CLIENT_THREAD_NAMES.contains(Files.readString(thread.resolve("comm")).strip());
    } catch (IOException e) {
      return false; // The thread has ended.
    }
  }
}
