package io.gridcast.host;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Starts processes that the kernel kills when this JVM dies, and kills process trees. */
public final class ChildProcesses {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** The parent-death signal is sent when the parent thread ends, so one thread starts them all. */
  private static final Executor SPAWNER =
      Executors.newSingleThreadExecutor(
          task -> {
            Thread thread = new Thread(task, "gridcast-spawner");
            thread.setDaemon(true);
            return thread;
          });

  private ChildProcesses() {}

  public static boolean isInstalled(String program) {
    String searchPath = Objects.requireNonNullElse(System.getenv("PATH"), "");
    return Arrays.stream(searchPath.split(File.pathSeparator, -1))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
  }

  /** Returns the prefix that kills a command with its parent, even if it is paused. */
  static List<String> createChildPrefix() {
    List<String> prefix = new ArrayList<>();
    if (isInstalled("setpriv")) {
      prefix.addAll(List.of("setpriv", "--pdeathsig", "KILL"));
    }
    if (isInstalled("setsid")) {
      prefix.add("setsid"); // Ctrl-C then reaches only this JVM, which stops its children itself.
    }
    return prefix;
  }

  /**
   * Returns the prefix that kills a command and its whole session with its parent. A daemon with a
   * session of its own survives, and so does any process once the command has exited.
   */
  static List<String> getParentDeathSessionPrefix() {
    // Bash runs no trap during a foreground command, and ignores 2 signals in a background one.
    // A program such as timeout leaves its process group, and no system call signals a session.
    // The scan repeats until it finds no new process. SIGPIPE from an error would end the shell.
    String script =
        """
        kill_session() {
          local -A killed=([$$]=1)
          local previous_count=0 file stat pid
          while ((previous_count < ${#killed[@]})); do
            previous_count=${#killed[@]}
            for file in /proc/[0-9]*/stat; do
              stat=
              read -r -d '' stat <"$file"
              pid=${stat%% *}
              set -- ${stat##*) }
              [[ $4 == $$ && -z ${killed[$pid]} ]] && killed[$pid]=1 && kill -KILL "$pid"
            done
          done
        } 2>/dev/null
        trap 'kill_session; exit 137' TERM
        (trap - INT QUIT; exec "$@") & wait $!""";
    return isInstalled("setpriv")
        ? List.of("setpriv", "--pdeathsig", "TERM", "setsid", "bash", "-c", script, "hook")
        : List.of();
  }

  static Process startProcess(ProcessBuilder builder) throws IOException {
    List<String> command = createChildPrefix();
    command.addAll(builder.command());
    try {
      return CompletableFuture.supplyAsync(() -> startUnchecked(builder.command(command)), SPAWNER)
          .join();
    } catch (CompletionException e) {
      throw new IOException("cannot start command=" + command + ": " + e.getMessage(), e);
    }
  }

  /** Runs a short command, and returns its output if it fails. */
  static Optional<String> findFailure(List<String> command) throws IOException {
    Process process = startProcess(new ProcessBuilder(command).redirectErrorStream(true));
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return process.onExit().join().exitValue() == 0
        ? Optional.empty()
        : Optional.of(output.strip().replaceAll("\\s*\\R\\s*", "; "));
  }

  /** Kills the processes together, then their descendants, and waits until all have exited. */
  static void killTrees(List<ProcessHandle> roots) {
    List<ProcessHandle> processes =
        Stream.concat(roots.stream(), roots.stream().flatMap(ProcessHandle::descendants)).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    // An orphan stays a zombie, which has no command, until init reaps it.
    waitUntil(
        () ->
            roots.stream().noneMatch(ProcessHandle::isAlive)
                && processes.stream().allMatch(process -> process.info().command().isEmpty()),
        EXIT_TIMEOUT);
  }

  /** Returns whether {@code condition} held within {@code timeout}. */
  static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }

  private static Process startUnchecked(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
