package io.gridcast.wormhole.process;

import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.BootClock;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.config.ImageDigest;
import io.gridcast.wormhole.config.WormholeConfig;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Kills, wipes and starts each group's replica, in the order of the calls. Each group has a thread,
 * so that a slow exit delays no other group, and it never ends, because a parent-death signal is
 * tied to the thread that spawned the child. Starts take turns, since they run at real-time
 * priority.
 */
final class ReplicaSupervisor {
  private static final long MAX_OUTPUT_FILE_BYTES = 1 << 20;

  final ExitWatcher exitWatcher = new ExitWatcher();

  private final WormholeConfig config;
  private final EventLoop loop;
  private final Map<Integer, Executor> workers = new ConcurrentHashMap<>();
  final ReplicaDirectories directories;
  private final Map<Integer, ProcessTree> processes = new ConcurrentHashMap<>();

  private Digest verifiedImage = Digest.ZERO;
  private long verifiedAtNanos;

  ReplicaSupervisor(WormholeConfig config, EventLoop loop) throws IOException {
    this.config = config;
    this.loop = loop;
    directories = new ReplicaDirectories(config, EventLoop.startWorker("eraser"));
  }

  /** The callbacks run on the event loop. */
  void startReplica(
      ReplicaLaunch launch,
      ReplicaSocket socket,
      Runnable onExit,
      Consumer<String> onImageRefused) {
    BoundedFile output =
        new BoundedFile(config.getReplicaOutputFile(launch.group()), MAX_OUTPUT_FILE_BYTES);
    long orderedAtNanos = BootClock.getNanos();
    Runnable reportExit = () -> loop.execute(onExit);
    getWorker(launch.group())
        .execute(
            () -> {
              Digest image = launch.image();
              try {
                verifyImageSince(image, orderedAtNanos);
              } catch (RefusedException e) {
                output.appendLine("wormhole: " + e.getMessage());
                loop.execute(() -> onImageRefused.accept(String.valueOf(e.getMessage())));
                return;
              }
              try {
                output.appendLine(
                    "wormhole: " + Instant.now() + " starting incarnation=" + launch.incarnation());
                ProcessTree predecessor = processes.get(launch.group());
                if (predecessor != null) {
                  // Before the bind, so that it cannot connect as its successor.
                  predecessor.awaitExit();
                }
                ProcessTree process =
                    spawnProcess(launch, config.getImageDirectory(image), socket, reportExit);
                Runnable capture =
                    () -> {
                      process.captureOutput(output);
                      reportExit.run();
                    };
                EventLoop.createThread("output-" + launch.group(), capture).start();
              } catch (IOException | UncheckedIOException e) {
                output.appendLine(
                    "wormhole: cannot start incarnation=" + launch.incarnation() + ": " + e);
                reportExit.run();
              }
            });
  }

  void killReplica(int group) {
    getWorker(group)
        .execute(() -> Optional.ofNullable(processes.get(group)).ifPresent(ProcessTree::killTree));
  }

  /** Kills every replica from the calling thread, as the wormhole exits. */
  void killAllReplicas() {
    processes.values().forEach(ProcessTree::killTree);
  }

  void erasePreviousDirectory(int group) {
    getWorker(group)
        .execute(
            () -> {
              try {
                directories.erasePreviousDirectory(group);
              } catch (IOException e) {
                System.err.println(
                    "wormhole: cannot erase the previous directory of group=" + group + ": " + e);
              }
            });
  }

  /** Returns 0 if that incarnation has no process. */
  long getReplicaPid(int group, long incarnation) {
    ProcessTree process = processes.get(group);
    return process != null && process.incarnation == incarnation ? process.getPid() : 0;
  }

  /**
   * Throws {@link RefusedException} unless this host has the image with digest {@code expected}.
   */
  static void verifyImage(WormholeConfig config, Digest expected) {
    Path directory = config.getImageDirectory(expected);
    try {
      Digest actual = ImageDigest.compute(directory);
      if (!actual.equals(expected)) {
        throw new RefusedException("image=" + directory + " was altered: its digest is " + actual);
      }
    } catch (IOException | UncheckedIOException e) {
      throw new RefusedException("cannot read image=" + directory + ": " + e);
    }
  }

  /** Binds a socket file that {@code permissions} and its directory protect. */
  static ServerSocketChannel bindSocket(Path path, String permissions) throws IOException {
    Files.createDirectories(path.getParent());
    Files.deleteIfExists(path);
    ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    try {
      listener.bind(UnixDomainSocketAddress.of(path));
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
      return listener;
    } catch (IOException e) {
      listener.close();
      throw new IOException("cannot bind socket=" + path + ": " + e.getMessage(), e);
    }
  }

  private Executor getWorker(int group) {
    return workers.computeIfAbsent(group, key -> EventLoop.startWorker("supervisor-" + key));
  }

  /** One check serves all starts that were ordered before it began, as after a mass failure. */
  private synchronized void verifyImageSince(Digest image, long orderedAtNanos) {
    if (!image.equals(verifiedImage) || verifiedAtNanos - orderedAtNanos <= 0) {
      long startNanos = BootClock.getNanos();
      verifiedImage = Digest.ZERO;
      verifyImage(config, image);
      verifiedImage = image;
      verifiedAtNanos = startNanos;
    }
  }

  private synchronized ProcessTree spawnProcess(
      ReplicaLaunch launch, Path imageDirectory, ReplicaSocket socket, Runnable reportExit)
      throws IOException {
    Optional<Path> previousDirectory = directories.prepareDirectory(launch);
    // The replica may run as another user. Only its sandbox is given a path to the socket.
    ServerSocketChannel listener = bindSocket(config.getReplicaSocket(launch.group()), "rw-rw-rw-");
    Runnable onConnected =
        () -> getWorker(launch.group()).execute(() -> watchReplica(launch, reportExit));
    loop.execute(
        () -> {
          try {
            socket.acceptOneConnection(loop, listener, onConnected);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    ProcessBuilder builder =
        new ProcessBuilder(buildCommand(launch, imageDirectory, previousDirectory));
    builder.redirectInput(new File("/dev/null")).redirectErrorStream(true);
    builder.environment().put("GRIDCAST_WIPED", launch.wipesDirectory() ? "1" : "0");
    ProcessTree process = new ProcessTree(launch.incarnation(), builder.start());
    processes.put(launch.group(), process);
    return process;
  }

  private void watchReplica(ReplicaLaunch launch, Runnable reportExit) {
    ProcessTree process = processes.get(launch.group());
    if (process != null && process.incarnation == launch.incarnation()) {
      process.findReplica(config.getReplicaSocket(launch.group()));
      exitWatcher.watchProcess(process.getPid(), reportExit);
    }
  }

  private List<String> buildCommand(
      ReplicaLaunch launch, Path imageDirectory, Optional<Path> previousDirectory) {
    Map<String, Object> options = new LinkedHashMap<>();
    options.put("group", launch.group());
    options.put("slot", config.core().host());
    options.put("endpoint", 0);
    options.put("incarnation", launch.incarnation());
    options.put("socket", config.getReplicaSocket(launch.group()));
    options.put("directory", config.getReplicaDirectory(launch.group()));
    options.put("image", imageDirectory);
    previousDirectory.ifPresent(path -> options.put("previous-directory", path));
    List<String> command = new ArrayList<>(config.replicaCommand());
    options.forEach(
        (name, value) ->
            command.replaceAll(argument -> argument.replace("{" + name + "}", value.toString())));
    options.forEach((name, value) -> command.addAll(List.of("--" + name, value.toString())));
    return command;
  }
}
