package io.gridcast.bench;

import io.gridcast.host.ChildProcesses;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Runs the system's disk and network utilities. */
public final class Programs {
  private Programs() {}

  /** Returns the program's output, or throws with it if the program fails. */
  public static String runProgram(Object... command) throws IOException {
    return runWithInput("", command);
  }

  public static String runWithInput(String input, Object... command) throws IOException {
    List<String> words = Arrays.stream(command).map(String::valueOf).toList();
    Process process = new ProcessBuilder(words).redirectErrorStream(true).start();
    try (OutputStream stream = process.getOutputStream()) {
      stream.write(input.getBytes(StandardCharsets.UTF_8));
    } catch (IOException ignored) {
      // It has exited, and its output says why.
    }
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

  /** Throws unless the workload's {@code key} can use {@code program}. */
  public static void checkEnvironment(String key, String program) throws IOException {
    if (!FileTrees.isRoot() || !ChildProcesses.isInstalled(program)) {
      throw new BenchException(key + " needs root, and " + program + " on PATH");
    }
  }
}
