package io.gridcast.replica.process.training;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.process.ProjectClasses;
import io.gridcast.replica.process.ReplicaConfig;
import io.gridcast.replica.process.ReplicaMain;
import io.gridcast.replica.process.worker.WorkerPool;
import io.gridcast.worker.ExecutionMode;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;

/**
 * The workload from which the JVM records its class archive: a throwaway group in one process, on
 * the loopback interface, that orders requests, proposes, checkpoints and admits a joiner. A
 * replica that starts from the archive finds those classes and call sites ready.
 *
 * <p>Arguments: an empty scratch directory, the image's directory, then sample updates in
 * hexadecimal.
 */
public final class TrainingRun {
  /** If true, the code for requests runs often enough to be compiled. */
  public static final String LONG_RUN_PROPERTY = "gridcast.training.long";

  private static final int JOINER_SLOT = Thresholds.QUORUM;
  private static final boolean IS_LONG_RUN = Boolean.getBoolean(LONG_RUN_PROPERTY);
  private static final int CLIENT_COUNT = IS_LONG_RUN ? 4 : 2;
  private static final int REQUESTS_PER_PHASE = IS_LONG_RUN ? 64 : 2 * Thresholds.SLOT_COUNT;

  /** With one update each, they make the profiles resemble those of a real shard. */
  private static final int PLAIN_REQUESTS_PER_CLIENT = IS_LONG_RUN ? 128 : 0;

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
    ProjectClasses.loadClasses(false); // The workload does not reach all of them.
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
    EventLoop loop = EventLoop.start("gridcast-training-client");
    List<TrainingClient> clients = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT / 2; index++) {
      clients.add(new TrainingClient(loop, ClientId.ofSubstation(index), authority, descriptor));
      clients.add(new TrainingClient(loop, ClientId.ofConsole(index), authority, descriptor));
    }
    for (int slot = 0; slot < JOINER_SLOT; slot++) {
      admitReplica(slot, clients);
    }
    do {
      submitRequests(clients);
    } while (!wormhole.hasCheckpoint());
    admitReplica(JOINER_SLOT, clients);
    submitRequests(clients);
    for (int count = 0; count < PLAIN_REQUESTS_PER_CLIENT && !updates.isEmpty(); count++) {
      // As under load, each round of a replica then serves several clients.
      clients.forEach(client -> client.sendUpdate(updates.get(0)));
      for (TrainingClient client : clients) {
        client.awaitReply();
      }
    }
  }

  private void submitRequests(List<TrainingClient> clients) throws InterruptedException {
    for (int index = 0; index < REQUESTS_PER_PHASE; index++) {
      clients.get(index % clients.size()).submitRequest(updates, IS_LONG_RUN ? 2 : 4);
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
}
