package io.gridcast.bench.network;

import io.gridcast.bench.BenchException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Runs the system's network tools. */
final class Commands {
  private Commands() {}

  /** Runs {@code command} with {@code input}, and returns its output. */
  static String runCommand(String input, String... command)
      throws IOException, InterruptedException {
    Process process = createProcess(command).redirectErrorStream(true).start();
    try (OutputStream stream = process.getOutputStream()) {
      stream.write(input.getBytes(StandardCharsets.UTF_8));
    } catch (IOException ignored) {
      // It has exited, and its output says why.
    }
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new BenchException(
          "`"
              + String.join(" ", command)
              + "` failed: "
              + output.strip().lines().findFirst().orElse("")
              + "; this workload needs root, iproute2 and nftables");
    }
    return output;
  }

  static ProcessBuilder createProcess(String... command) {
    // Users other than root often lack these directories on their PATH.
    List<String> arguments =
        new ArrayList<>(List.of("env", "PATH=" + System.getenv("PATH") + ":/usr/sbin:/sbin"));
    arguments.addAll(List.of(command));
    return new ProcessBuilder(arguments);
  }
}
