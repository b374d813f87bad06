package io.gridcast.replica.process;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Lowers the priority of C2 alone, for which the JVM has no option. C1 must keep that of the
 * ordering thread, which interprets whatever C1 has not compiled. See journal/warm-start.md.
 */
final class CompilerPriority {
  static final String ENABLED_PROPERTY = "gridcast.lowerC2Priority";

  private static final String NICE_VALUE = "19";

  private CompilerPriority() {}

  /** A failure costs only latency, so it is logged. */
  static void lowerC2Priority() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isC2Thread(thread)) {
          new ProcessBuilder("renice", "-n", NICE_VALUE, "-p", thread.getFileName().toString())
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .redirectError(ProcessBuilder.Redirect.DISCARD) // It may be lower already.
              .start()
              .waitFor(); // onExit needs the common pool, which a replica never starts.
        }
      }
    } catch (IOException | InterruptedException e) {
      System.err.println("replica: cannot lower the priority of C2: " + e.getMessage());
    }
  }

  private static boolean isC2Thread(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException e) {
      return false; // The thread has ended.
    }
  }
}
