package io.gridcast.replica.process.training;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.process.ReplicaConfig;
import io.gridcast.replica.process.ReplicaMain;
import io.gridcast.replica.process.worker.WorkerPool;
import io.gridcast.worker.ExecutionMode;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.Thresholds;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * The workload from which the JVM records its class archive: a throwaway group in one process, on
 * the loopback interface, that orders requests, proposes, checkpoints and admits a joiner. A
 * replica that starts from the archive finds those classes and call sites ready.
 *
 * <p>Arguments: an empty scratch directory, the image's directory, then sample updates in
 * hexadecimal.
 */
public final class TrainingRun {
  private static final int JOINER_SLOT = Thresholds.QUORUM;
  private static final int REQUESTS_PER_PHASE = 2 * Thresholds.SLOT_COUNT;
  private static final long CHECKPOINT_INTERVAL_MICROS = 100_000;

  /** The body of a thread. */
  interface Task {
    void run() throws IOException;
  }

  private final Path directory;
  private final String imageDirectory;
  private final Identity authority = Identity.generate();
  private final TrainingWormhole wormhole;
  private final ExecutionMode mode;
  private List<byte[]> updates;

  private TrainingRun(Path directory, String imageDirectory, List<byte[]> updates)
      throws IOException {
    this.directory = directory;
    this.imageDirectory = imageDirectory;
    this.updates = updates;
    Digest version = ImageManifest.read(Path.of(imageDirectory)).getTargetApplication();
    wormhole = new TrainingWormhole(version);
    mode =
        ExecutionMode.readMode(ImageManifest.getApplicationJar(Path.of(imageDirectory), version));
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<byte[]> updates = Arrays.stream(arguments).skip(2).map(HexFormat.of()::parseHex).toList();
    System.setProperty(WorkerPool.NO_SPARE_PROPERTY, "true");
    new TrainingRun(Path.of(arguments[0]), arguments[1], updates).runWorkload();
    loadProjectClasses();
  }

  private void runWorkload() throws IOException, InterruptedException {
    GroupDescriptor descriptor =
        new GroupDescriptor(
            0,
            LoopbackAddresses.findFreePairs(Thresholds.SLOT_COUNT),
            Collections.nCopies(Thresholds.SLOT_COUNT, wormhole.getKey()),
            authority.getKey());
    new ReplicaConfig(
            descriptor,
            Placement.issueForOneShard(authority, descriptor.addresses(), List.of(0)),
            ReplicaSettings.DEFAULT_HEDGE_DELAY_NANOS,
            CHECKPOINT_INTERVAL_MICROS,
            GroupLimits.DEFAULT)
        .write(directory.resolve(ReplicaConfig.getFileName(0)));
    List<TrainingClient> clients =
        List.of(
            new TrainingClient(ClientId.ofSubstation(0), authority, descriptor),
            new TrainingClient(ClientId.ofConsole(0), authority, descriptor));
    for (int slot = 0; slot < JOINER_SLOT; slot++) {
      admitReplica(slot, clients);
    }
    do {
      submitRequests(clients);
    } while (!wormhole.hasCheckpoint());
    admitReplica(JOINER_SLOT, clients);
    submitRequests(clients);
  }

  private void submitRequests(List<TrainingClient> clients) throws InterruptedException {
    for (int index = 0; index < REQUESTS_PER_PHASE; index++) {
      clients.get(index % clients.size()).submitRequest(updates);
      if (mode != ExecutionMode.DIRECT) {
        updates = List.of(); // Each may fail in the user's code, and cost a new worker.
      }
    }
  }

  private void admitReplica(int slot, List<TrainingClient> clients)
      throws IOException, InterruptedException {
    Path socket = directory.resolve(slot + ".sock");
    String[] arguments = {
      "--config",
      directory.toString(),
      "--shard",
      "0",
      "--endpoint",
      "0",
      "--slot",
      Integer.toString(slot),
      "--incarnation",
      "1",
      "--socket",
      socket.toString(),
      "--directory",
      directory.resolve("slot-" + slot).toString(),
      "--image",
      imageDirectory
    };
    startThread(wormhole.listen(slot, socket));
    startThread(() -> ReplicaMain.main(arguments));
    while (!wormhole.isMember(slot)) {
      Thread.sleep(2);
    }
    clients.forEach(client -> client.connect(slot));
  }

  private static void startThread(Task task) {
    Thread thread =
        new Thread(
            () -> {
              try {
                task.run();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    thread.setDaemon(true);
    thread.start();
  }

  /** Loads the replica's classes that the workload did not reach, such as those for faults. */
  private static void loadProjectClasses() throws IOException {
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (Files.isRegularFile(Path.of(entry))) {
        try (JarFile jar = new JarFile(entry, false)) {
          jar.stream()
              .map(JarEntry::getName)
              .filter(
                  name ->
                      name.matches(
                          "io/gridcast/(api|protocol|replica|worker/budget|wormhole/api|grid/(application|message))/[^-]*\\.class"))
              .forEach(TrainingRun::loadClass);
        }
      }
    }
  }

  private static void loadClass(String entryName) {
    String className = entryName.substring(0, entryName.lastIndexOf('.')).replace('/', '.');
    try {
      Class.forName(className, false, TrainingRun.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("class=" + className + " is listed but not found", e);
    }
  }
}
