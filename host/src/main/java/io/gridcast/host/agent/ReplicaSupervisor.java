package io.gridcast.host.agent;

import io.gridcast.base.BootClock;
import io.gridcast.base.Digest;
import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.link.ImageError;
import io.gridcast.wormhole.process.BoundedFile;
import io.gridcast.wormhole.tools.ImageDigest;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Kills, wipes and starts each endpoint's replica, in the order of the calls. Each endpoint has a
 * thread, so that a slow exit delays no other. It ends only in {@link #close}, because a
 * parent-death signal is tied to the thread that spawned the child.
 */
final class ReplicaSupervisor implements Supervisor, AutoCloseable {
  private static final long MAX_OUTPUT_FILE_BYTES = 1 << 20;

  private record Child(ProcessTree tree, String socket, Listener listener) {}

  private final AgentConfig config;
  private final Executor events;
  private final Workers workers = new Workers();
  private final ExitWatcher exitWatcher = new ExitWatcher();
  private final ReplicaDirectories directories;
  private final Map<ReplicaEndpoint, Child> children = new ConcurrentHashMap<>();

  /** Keeps {@link #close} from missing a process that is being started. */
  private final Object spawnLock = new Object();

  private boolean isClosed;
  private Digest verifiedImage = Digest.ZERO;
  private long verifiedAtNanos;

  /** {@code events} runs the callbacks, one at a time. */
  ReplicaSupervisor(AgentConfig config, Executor events) throws IOException {
    this.config = config;
    this.events = events;
    directories =
        new ReplicaDirectories(
            config,
            workers.getWorker("eraser"),
            check -> workers.scheduleTask("inode-check", Duration.ofSeconds(1), check));
  }

  /** Returns the cell to which the directories belong. Unmarked ones become this cell's. */
  CellId claimDirectories() throws IOException {
    return directories.claimForCell();
  }

  /** Checks for exits and runs {@code event}, now and after each {@code interval}. */
  void repeatEvent(Duration interval, Runnable event) {
    exitWatcher.reportExits();
    events.execute(event);
    workers.scheduleTask("agent-timer", interval, () -> repeatEvent(interval, event));
  }

  List<ProcessHandle> listProcesses() {
    return children.values().stream()
        .map(child -> child.tree.getRoot())
        .filter(ProcessHandle::isAlive)
        .toList();
  }

  @Override
  public void startReplica(ReplicaLaunch launch, long token, Listener listener) {
    long requestedAtNanos = BootClock.getNanos();
    getWorker(launch.getEndpoint())
        .execute(() -> runStart(launch, token, listener, requestedAtNanos));
  }

  @Override
  public void watchReplica(ReplicaEndpoint endpoint) {
    runWithChild(
        endpoint,
        child -> {
          long pid = child.tree.findReplicaPid(child.socket);
          events.execute(() -> child.listener.onRunning(pid));
          exitWatcher.watchProcess(pid, () -> reportExit(child.listener, ImageError.NONE));
        });
  }

  @Override
  public void killReplica(ReplicaEndpoint endpoint) {
    runWithChild(endpoint, child -> child.tree.killTree());
  }

  @Override
  public void eraseDirectory(ReplicaEndpoint endpoint, Runnable onErased) {
    getWorker(endpoint)
        .execute(
            () -> {
              try {
                awaitExit(endpoint);
                directories.eraseDirectory(endpoint);
                events.execute(onErased);
              } catch (IOException e) {
                getOutput(endpoint.shard())
                    .appendLine(
                        "agent: cannot erase the directory of endpoint=" + endpoint + ": " + e);
              }
            });
  }

  @Override
  public void checkImage(Digest image, Consumer<ImageError> onChecked) {
    workers
        .getWorker("image-check")
        .execute(
            () -> {
              ImageError error = verifyImage(image, line -> {});
              // Preparing an image writes this file once a trial shard has run on it.
              Path stamp = Path.of(config.getImageDirectory(image) + ".cache", "stamp");
              boolean isUnprepared = error == ImageError.NONE && !Files.exists(stamp);
              events.execute(() -> onChecked.accept(isUnprepared ? ImageError.UNPREPARED : error));
            });
  }

  @Override
  public boolean hasDirectory(ReplicaEndpoint endpoint) {
    return directories.hasDirectory(endpoint);
  }

  @Override
  public long getFreeBytes() {
    return directories.getFreeBytes();
  }

  /** Kills every replica, and waits for their exits and for the threads. */
  @Override
  public void close() throws IOException {
    synchronized (spawnLock) {
      isClosed = true;
    }
    children.values().forEach(child -> child.tree.killTree());
    workers.close();
    exitWatcher.close();
    for (ReplicaEndpoint endpoint : children.keySet()) {
      awaitExit(endpoint);
    }
  }

  private void runStart(
      ReplicaLaunch launch, long token, Listener listener, long requestedAtNanos) {
    BoundedFile output = getOutput(launch.shard());
    ImageError error = verifyImageSince(launch.image(), requestedAtNanos, output);
    if (error != ImageError.NONE) {
      reportExit(listener, error);
      return;
    }
    try {
      output.appendLine(
          "agent: " + Instant.now() + " starting incarnation=" + launch.incarnation());
      awaitExit(launch.getEndpoint());
      if (launch.wipesDirectory()) {
        directories.eraseDirectory(launch.getEndpoint());
      }
      directories.createDirectory(launch.getEndpoint());
      ProcessTree process = spawnProcess(launch, config.formatReplicaSocket(token), listener);
      events.execute(() -> listener.onRunning(process.getRoot().pid()));
      Runnable capture =
          () -> {
            process.captureOutput(output);
            reportExit(listener, ImageError.NONE);
          };
      Workers.createThread("output-" + launch.shard(), capture).start();
    } catch (IOException | UncheckedIOException e) {
      output.appendLine("agent: cannot start incarnation=" + launch.incarnation() + ": " + e);
      reportExit(listener, ImageError.NONE);
    }
  }

  private void reportExit(Listener listener, ImageError error) {
    events.execute(() -> listener.onExited(error));
  }

  private void runWithChild(ReplicaEndpoint endpoint, Consumer<Child> action) {
    getWorker(endpoint)
        .execute(
            () -> {
              Child child = children.get(endpoint);
              if (child != null) {
                action.accept(child);
              }
            });
  }

  private void awaitExit(ReplicaEndpoint endpoint) throws IOException {
    Child child = children.get(endpoint);
    if (child != null) {
      child.tree.awaitExit();
    }
  }

  private Executor getWorker(ReplicaEndpoint endpoint) {
    return workers.getWorker("supervisor-" + endpoint);
  }

  private BoundedFile getOutput(int shard) {
    return new BoundedFile(config.getReplicaOutputFile(shard), MAX_OUTPUT_FILE_BYTES);
  }

  /** One check serves all starts that were requested before it began, as after a mass failure. */
  private synchronized ImageError verifyImageSince(
      Digest image, long requestedAtNanos, BoundedFile output) {
    if (image.equals(verifiedImage) && verifiedAtNanos - requestedAtNanos > 0) {
      return ImageError.NONE;
    }
    verifiedAtNanos = BootClock.getNanos();
    ImageError error = verifyImage(image, output::appendLine);
    verifiedImage = error == ImageError.NONE ? image : Digest.ZERO;
    return error;
  }

  private ImageError verifyImage(Digest expected, Consumer<String> log) {
    Path directory = config.getImageDirectory(expected);
    try {
      Digest actual = ImageDigest.compute(directory);
      if (actual.equals(expected)) {
        return ImageError.NONE;
      }
      log.accept("agent: image=" + directory + " was altered: its digest is " + actual);
      return ImageError.ALTERED;
    } catch (IOException | UncheckedIOException e) {
      log.accept("agent: cannot read image=" + directory + ": " + e);
      return ImageError.UNREADABLE;
    }
  }

  private ProcessTree spawnProcess(ReplicaLaunch launch, String socket, Listener listener)
      throws IOException {
    ProcessBuilder builder = new ProcessBuilder(buildCommand(launch, socket));
    builder.directory(config.logDirectory().toFile());
    builder.redirectInput(new File("/dev/null")).redirectErrorStream(true);
    builder.environment().put("GRIDCAST_WIPED", launch.wipesDirectory() ? "1" : "0");
    synchronized (spawnLock) {
      if (isClosed) {
        throw new IOException("the host link has ended");
      }
      ProcessTree process = new ProcessTree(launch.incarnation(), builder.start());
      children.put(launch.getEndpoint(), new Child(process, socket, listener));
      return process;
    }
  }

  private List<String> buildCommand(ReplicaLaunch launch, String socket) {
    ReplicaEndpoint endpoint = launch.getEndpoint();
    Map<String, Object> options = new LinkedHashMap<>();
    options.put("shard", launch.shard());
    options.put("slot", config.slot());
    options.put("endpoint", launch.endpoint());
    options.put("incarnation", launch.incarnation());
    options.put("socket", socket);
    options.put("directory", config.getReplicaDirectory(endpoint));
    options.put("image", config.getImageDirectory(launch.image()));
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
