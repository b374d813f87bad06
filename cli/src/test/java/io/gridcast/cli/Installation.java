package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The packaged archive, unpacked outside the checkout and run through its launcher. */
record Installation(Path directory) {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** A finished command. */
  record Outcome(int exitCode, String output, String errors) {}

  /** A running command. Closing it kills it, and its processes die with it. */
  record Run(Process process, Path outputFile, Path errorFile) implements AutoCloseable {
    Outcome waitForExit() throws IOException, InterruptedException {
      if (!process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        close();
        throw new AssertionError("no exit within " + TIMEOUT + ": " + Files.readString(errorFile));
      }
      return new Outcome(
          process.exitValue(), Files.readString(outputFile), Files.readString(errorFile));
    }

    Run waitUntilReady() throws Exception {
      try {
        waitUntil("ready", () -> !process.isAlive() || Files.readString(outputFile).endsWith("\n"));
      } catch (AssertionError timeout) {
        throw new AssertionError("not ready: " + Files.readString(errorFile), timeout);
      }
      assertThat(Files.readString(outputFile)).as(Files.readString(errorFile)).isEqualTo("ready\n");
      return this;
    }

    @Override
    public void close() {
      List<ProcessHandle> descendants = process.descendants().toList();
      process.destroyForcibly().onExit().join();
      descendants.forEach(ProcessHandle::destroyForcibly);
      // A process keeps its locks and ports until it has exited. A zombie has no command.
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (descendants.stream().anyMatch(descendant -> descendant.info().command().isPresent())) {
        assertThat(deadlineNanos - System.nanoTime()).as("time left for the exits").isPositive();
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
      }
    }
  }

  static Installation unpack(Path directory) throws IOException, InterruptedException {
    return installArchive(System.getProperty("gridcast.archive"), directory);
  }

  static Installation unpackHostArchive(Path directory) throws IOException, InterruptedException {
    return installArchive(System.getProperty("gridcast.hostArchive"), directory);
  }

  private static Installation installArchive(String archive, Path directory)
      throws IOException, InterruptedException {
    Installation installation = new Installation(directory);
    installation.runProgram("../packaging/install.sh", archive, directory);
    return installation;
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(deadlineNanos - System.nanoTime()).as("time left for " + description).isPositive();
      Thread.sleep(50);
    }
  }

  Run startCommand(Object... arguments) throws IOException {
    List<Object> command = new ArrayList<>(List.of(directory.resolve("bin/gridcast")));
    command.addAll(List.of(arguments));
    return startProgram(command, directory.toFile());
  }

  Outcome runCommand(Object... arguments) throws IOException, InterruptedException {
    return startCommand(arguments).waitForExit();
  }

  /** Runs a gridcast command that must succeed, and returns its output. */
  String getOutput(Object... arguments) throws IOException, InterruptedException {
    return checkSuccess(runCommand(arguments));
  }

  /** Runs another program, which must succeed. */
  void runProgram(Object... command) throws IOException, InterruptedException {
    checkSuccess(startProgram(List.of(command), new File(".")).waitForExit());
  }

  private static String checkSuccess(Outcome outcome) {
    assertThat(outcome.exitCode()).as(outcome.toString()).isZero();
    return outcome.output().strip();
  }

  Run startProgram(List<Object> command, File workingDirectory) throws IOException {
    Path outputFile = Files.createTempFile(directory, "output", ".txt");
    Path errorFile = Files.createTempFile(directory, "errors", ".txt");
    Process process =
        new ProcessBuilder(command.stream().map(Object::toString).toList())
            .directory(workingDirectory)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    process.getOutputStream().close();
    return new Run(process, outputFile, errorFile);
  }
}
