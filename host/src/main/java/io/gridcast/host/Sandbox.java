package io.gridcast.host;

import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Runs a command in the replica sandbox: as an unprivileged user that sees only the system's
 * programs, the JDK and the paths it is given, and can write no file of the host. Results return
 * through pipes, so the caller opens nothing that the command made. Where the sandbox is
 * unavailable the command runs as the caller; see {@link #checkUnprivileged}.
 */
public final class Sandbox implements AutoCloseable {
  /** The launcher of the JDK that the sandbox shows. */
  public static final String JAVA_PROGRAM = JavaCommands.JAVA_PROGRAM;

  private static final String LOOPBACK_SCRIPT =
      "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && exec \"$@\"";

  // The values of the argument SOCKET of restrict.pl.
  private static final String NO_UNIX_SOCKETS = "";
  private static final String ANY_UNIX_SOCKETS = "-";

  private static boolean probeSucceeded;

  private final Path directory;
  private final IsolationSpec spec;
  private final boolean enforced;

  private Sandbox(Path directory, IsolationSpec spec, boolean enforced) {
    this.directory = directory;
    this.spec = spec;
    this.enforced = enforced;
  }

  /** Opens a sandbox with the user IDs and the memory limit of {@code spec}. */
  public static Sandbox open(IsolationSpec spec) throws IOException {
    return open(spec, Files.createTempDirectory("gridcast-sandbox"));
  }

  /** Keeps the sandbox's mount point in {@code directory}, which {@link #close} deletes. */
  public static Sandbox open(IsolationSpec spec, Path directory) throws IOException {
    return new Sandbox(Files.createDirectories(directory), spec, findFailure().isEmpty());
  }

  /** Throws {@link ConfigurationException} if commands would run as root. */
  public static void checkUnprivileged() throws IOException {
    Optional<String> failure = findFailure();
    if (failure.isPresent() && FileTrees.isRoot()) {
      throw new ConfigurationException(
          "refusing to run the application as root without the replica sandbox: " + failure.get());
    }
  }

  /** Starts a JVM in the real sandbox, since a container can forbid any one of its steps. */
  static synchronized Optional<String> findFailure() throws IOException {
    if (probeSucceeded) {
      return Optional.empty();
    }
    if (!FileTrees.isRoot()) {
      return Optional.of("needs root");
    }
    try (Sandbox sandbox =
        new Sandbox(Files.createTempDirectory("gridcast-probe"), IsolationSpec.DEFAULT, true)) {
      List<String> command = List.of(JAVA_PROGRAM, "-Xmx16m", "-version");
      Optional<String> failure =
          ChildProcesses.findFailure(
              sandbox.createCommand(
                  0, List.of(), NO_UNIX_SOCKETS, ResourceLimits.MIN_THREAD_COUNT, command));
      probeSucceeded = failure.isEmpty();
      return failure;
    }
  }

  /** Returns the path under which a command finds its own temporary storage, of 512 MiB. */
  public Path getScratchDirectory() {
    return enforced ? Path.of("/tmp") : directory;
  }

  /**
   * Starts {@code command} with pipes as its standard streams. It dies with this JVM. Its network
   * is a loopback interface of its own, if this machine can create one.
   *
   * @param readOnlyPaths absolute paths, visible under their own names; their modes must let every
   *     user read them, but those of their parents need not
   */
  public Process startProcess(List<Path> readOnlyPaths, List<String> command) throws IOException {
    return startProcess(readOnlyPaths, ResourceLimits.MIN_THREAD_COUNT, command);
  }

  Process startProcess(List<Path> readOnlyPaths, int maxThreadCount, List<String> command)
      throws IOException {
    List<String> prefix = List.of("unshare", "--net", "sh", "-c", LOOPBACK_SCRIPT, "loopback");
    boolean hasOwnNetwork = enforced && ChildProcesses.findFailure(prefix).isEmpty();
    return startCommand(
        hasOwnNetwork ? prefix : List.of(),
        readOnlyPaths,
        ANY_UNIX_SOCKETS,
        maxThreadCount,
        command);
  }

  /** Like {@link #startProcess}, on the host's network, and therefore without Unix sockets. */
  public Process startServerProcess(List<Path> readOnlyPaths, List<String> command)
      throws IOException {
    return startCommand(
        List.of(), readOnlyPaths, NO_UNIX_SOCKETS, ResourceLimits.MIN_THREAD_COUNT, command);
  }

  /** Kills a started process and its descendants, and waits until they have exited. */
  public static void killProcess(Process process) {
    if (process.isAlive()) {
      ChildProcesses.killTrees(List.of(process.toHandle()));
    }
  }

  @Override
  public void close() throws IOException {
    FileTrees.deleteTree(directory);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A reservation also ends with this JVM.
  private Process startCommand(
      List<String> prefix,
      List<Path> readOnlyPaths,
      String unixSockets,
      int maxThreadCount,
      List<String> command)
      throws IOException {
    if (!enforced) {
      return ChildProcesses.startProcess(new ProcessBuilder(command));
    }
    FileLock user = UserReservations.reserveOffset();
    try {
      List<String> words = new ArrayList<>(prefix);
      words.addAll(
          createCommand(
              (int) user.position(), readOnlyPaths, unixSockets, maxThreadCount, command));
      Process process = ChildProcesses.startProcess(new ProcessBuilder(words));
      process.onExit().thenRun(() -> UserReservations.releaseOffset(user));
      return process;
    } catch (IOException | RuntimeException e) {
      user.release();
      throw e;
    }
  }

  private List<String> createCommand(
      int userOffset,
      List<Path> readOnlyPaths,
      String unixSockets,
      int maxThreadCount,
      List<String> innerCommand)
      throws IOException {
    int userId = spec.firstUserId() + userOffset;
    // It has no directory to link files into.
    String limits =
        "%s %s %s 0 0"
            .formatted(
                (long) spec.replicaMemoryMib() << 20,
                maxThreadCount,
                ResourceLimits.MIN_DESCRIPTOR_COUNT);
    List<String> command =
        new ArrayList<>(Isolation.createSandboxCommand(directory, directory.resolve("root")));
    command.addAll(List.of(Integer.toString(userId), limits, "", unixSockets));

    command.addAll(Isolation.NO_GROUP_FILES);
    command.add(JavaCommands.JAVA_HOME.toString());
    readOnlyPaths.forEach(path -> command.add(path.toString()));
    command.add("--");
    command.addAll(innerCommand);
    return command;
  }
}
