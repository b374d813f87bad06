package io.gridcast.bench.disk;

import io.gridcast.bench.BenchException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Runs the system's disk utilities. */
final class Programs {
  private Programs() {}

  /** Returns the program's output, or throws with it if the program fails. */
  static String runProgram(Object... command) throws IOException {
    List<String> words = Arrays.stream(command).map(String::valueOf).toList();
    Process process = new ProcessBuilder(words).redirectErrorStream(true).start();
    String output =
        new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new BenchException(
          "%s failed with exitCode=%d: %s"
              .formatted(words.get(0), exitCode, output.replace('\n', ' ')));
    }
    return output;
  }
}
