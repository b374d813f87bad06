package io.gridcast.wormhole.process;

import io.gridcast.base.BootClock;
import io.gridcast.base.Digest;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.IncarnationKey;
import io.gridcast.wormhole.config.ImageDigest;
import io.gridcast.wormhole.config.ReplicaEndpoint;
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
 * Kills, wipes and starts each endpoint's replica, in the order of the calls. Each endpoint has a
 * thread, so that a slow exit delays no other, and it never ends, because a parent-death signal is
 * tied to the thread that spawned the child. Starts take turns, since they run at real-time
 * priority.
 */
final class ReplicaSupervisor {
  private static final long MAX_OUTPUT_FILE_BYTES = 1 << 20;

  final ExitWatcher exitWatcher = new ExitWatcher();

  private final WormholeConfig config;
  private final EventLoop loop;
  private final Map<ReplicaEndpoint, Executor> workers = new ConcurrentHashMap<>();
  final ReplicaDirectories directories;
  private final Map<ReplicaEndpoint, ProcessTree> processes = new ConcurrentHashMap<>();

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
        new BoundedFile(config.getReplicaOutputFile(launch.shard()), MAX_OUTPUT_FILE_BYTES);
    long orderedAtNanos = BootClock.getNanos();
    Runnable reportExit = () -> loop.execute(onExit);
    getWorker(socket.endpoint)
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
                // Before the bind, so that the old process cannot connect as the new one.
                awaitExit(socket.endpoint);
                if (launch.wipesDirectory()) {
                  directories.eraseDirectory(socket.endpoint);
                }
                ProcessTree process =
                    spawnProcess(launch, config.getImageDirectory(image), socket, reportExit);
                Runnable capture =
                    () -> {
                      process.captureOutput(output);
                      reportExit.run();
                    };
                EventLoop.createThread("output-" + launch.shard(), capture).start();
              } catch (IOException | UncheckedIOException e) {
                output.appendLine(
                    "wormhole: cannot start incarnation=" + launch.incarnation() + ": " + e);
                reportExit.run();
              }
            });
  }

  void killReplica(ReplicaEndpoint endpoint) {
    getWorker(endpoint)
        .execute(
            () -> Optional.ofNullable(processes.get(endpoint)).ifPresent(ProcessTree::killTree));
  }

  /** Kills every replica from the calling thread, as the wormhole exits. */
  void killAllReplicas() {
    processes.values().forEach(ProcessTree::killTree);
  }

  void eraseDirectory(ReplicaEndpoint endpoint) {
    getWorker(endpoint)
        .execute(
            () -> {
              try {
                awaitExit(endpoint);
                directories.eraseDirectory(endpoint);
              } catch (IOException e) {
                System.err.println(
                    "wormhole: cannot erase the directory of endpoint=" + endpoint + ": " + e);
              }
            });
  }

  /** Returns 0 if that incarnation has no process. */
  long getReplicaPid(ReplicaEndpoint endpoint, long incarnation) {
    ProcessTree process = processes.get(endpoint);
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

  private void awaitExit(ReplicaEndpoint endpoint) throws IOException {
    ProcessTree process = processes.get(endpoint);
    if (process != null) {
      process.awaitExit();
    }
  }

  private Executor getWorker(ReplicaEndpoint endpoint) {
    return workers.computeIfAbsent(endpoint, key -> EventLoop.startWorker("supervisor-" + key));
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
    ReplicaEndpoint endpoint = socket.endpoint;
    directories.createDirectory(endpoint);
    // The replica may run as another user. Only its sandbox is given a path to the socket.
    ServerSocketChannel listener = bindSocket(config.getReplicaSocket(endpoint), "rw-rw-rw-");
    IncarnationKey key = IncarnationKey.generateKey();
    Runnable onFirstRead =
        () -> getWorker(endpoint).execute(() -> watchReplica(socket, reportExit));
    loop.execute(
        () -> {
          try {
            socket.acceptOneConnection(loop, listener, key, onFirstRead);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    ProcessBuilder builder = new ProcessBuilder(buildCommand(launch, imageDirectory, endpoint));
    builder.redirectInput(new File("/dev/null")).redirectErrorStream(true);
    builder.environment().put("GRIDCAST_WIPED", launch.wipesDirectory() ? "1" : "0");
    ProcessTree process = new ProcessTree(launch.incarnation(), builder.start());
    processes.put(endpoint, process);
    return process;
  }

  private void watchReplica(ReplicaSocket socket, Runnable reportExit) {
    ProcessTree process = processes.get(socket.endpoint);
    if (process != null && process.incarnation == socket.incarnation) {
      process.findReplica(config.getReplicaSocket(socket.endpoint));
      exitWatcher.watchProcess(process.getPid(), reportExit);
    }
  }

  private List<String> buildCommand(
      ReplicaLaunch launch, Path imageDirectory, ReplicaEndpoint endpoint) {
    Map<String, Object> options = new LinkedHashMap<>();
    options.put("shard", launch.shard());
    options.put("slot", config.core().host());
    options.put("endpoint", launch.endpoint());
    options.put("incarnation", launch.incarnation());
    options.put("socket", config.getReplicaSocket(endpoint));
    options.put("directory", config.getReplicaDirectory(endpoint));
    options.put("image", imageDirectory);
    Path keptDirectory = config.getReplicaDirectory(endpoint.getOther());
    if (launch.readsKeptDirectory() && Files.exists(keptDirectory)) {
      options.put("previous-directory", keptDirectory);
    }
    List<String> command = new ArrayList<>(config.replicaCommand());
    options.forEach(
        (name, value) ->
            command.replaceAll(argument -> argument.replace("{" + name + "}", value.toString())));
    options.forEach((name, value) -> command.addAll(List.of("--" + name, value.toString())));
    return command;
  }
}
