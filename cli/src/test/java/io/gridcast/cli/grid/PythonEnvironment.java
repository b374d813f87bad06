package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** The system's Python, with the client as pip installs it. */
final class PythonEnvironment {
  private final Path source;
  private final Path packages;

  PythonEnvironment(Path directory) {
    source = directory.resolve("python");
    packages = directory.resolve("python-packages");
  }

  /** Installs from a copy, since pip builds in the source directory. */
  void installClient() throws Exception {
    runProcess(new ProcessBuilder("cp", "-R", "../python", source.toString()));
    runProcess(
        createCommand(
            "-m",
            "pip",
            "install",
            "--no-index",
            "--no-build-isolation",
            "--no-cache-dir",
            "--target=" + packages,
            source.toString()));
  }

  ProcessBuilder createCommand(String... arguments) {
    ProcessBuilder builder = new ProcessBuilder("/usr/bin/python3", "-B");
    builder.command().addAll(List.of(arguments));
    builder.environment().put("PYTHONPATH", packages.toString());
    return builder;
  }

  /** Returns the output of a process that must succeed. */
  static String runProcess(ProcessBuilder builder) throws Exception {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
