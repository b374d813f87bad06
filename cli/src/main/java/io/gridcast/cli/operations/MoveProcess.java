package io.gridcast.cli.operations;

import io.gridcast.host.ChildProcesses;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs a move in a child process, so that no single kill leaves the group paused. The child
 * finishes a pause without its parent, and the parent replaces a child that was killed.
 */
final class MoveProcess {
  private static final int MAX_START_COUNT = 3;

  /** The JDK reports a death by a signal as this value plus the signal's number. */
  private static final int SIGNAL_EXIT_CODE_BASE = 128;

  private MoveProcess() {}

  /** Runs {@code gridcast} with {@code arguments}, and returns its exit code. */
  static int runChild(List<String> arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    if (ChildProcesses.isInstalled("setsid")) {
      command.add("setsid"); // A signal to the parent's process group then spares the child.
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), "io.gridcast.cli.GridcastCommand"));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command).inheritIO().redirectInput(ProcessBuilder.Redirect.PIPE);
    for (int startCount = 0; startCount < MAX_START_COUNT; startCount++) {
      int exitCode = builder.start().waitFor();
      if (exitCode <= SIGNAL_EXIT_CODE_BASE) {
        return exitCode;
      }
    }
    throw new IOException(
        "the move was killed in each of startCount="
            + MAX_START_COUNT
            + " attempts, and the group may be paused; repeat the command");
  }

  /** Exits once the parent's pipe closes. The move's shutdown hook first finishes a pause. */
  static void exitWithParent() {
    Thread watcher = new Thread(MoveProcess::exitAtEndOfInput, "parent-watcher");
    watcher.setDaemon(true);
    watcher.start();
  }

  @SuppressWarnings("SystemExitOutsideMain") // The main thread is blocked in the move.
  private static void exitAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      return; // The move then runs to its end.
    }
    System.exit(2);
  }
}
