package io.gridcast.wormhole.process;

import io.gridcast.wormhole.admin.AdminRequest;
import io.gridcast.wormhole.admin.CoreExport;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.admin.WormholeExport;
import io.gridcast.wormhole.admin.WormholeExport.ReplicaProcess;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.DataFile;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.config.WormholeKeys;
import io.gridcast.wormhole.core.AdminCommands;
import io.gridcast.wormhole.core.WormholeCore;
import io.gridcast.wormhole.link.HostLink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** The wormhole process: the core, joined to its sockets and files. */
public final class Wormhole {
  /** Writes the snapshots and prints the audit events, for which no commit waits. */
  public static final String DISK_THREAD_NAME = "disk";

  private final WormholeConfig config;
  private final EventLoop loop;

  private final ControlChannel channel;
  private final SyncMarker syncMarker;
  private final ReplicaSockets sockets = new ReplicaSockets();
  private final SystemPorts ports;
  private final AgentSocket agentSocket;
  private final HostLink link;
  private final FileStorage storage;
  private final WormholeCore core;

  Wormhole(WormholeConfig config, IntPredicate filter) throws IOException {
    this.config = config;
    WormholeKeys keys = WormholeKeys.read(config.keyFile());
    loop = new EventLoop();
    // The bind comes first: a second process with this configuration fails before it touches files.
    channel = new ControlChannel(config, keys.controlKeys(), filter);
    FileStorage.createPrivateDirectory(config.sockets().runDirectory());
    FileStorage.createPrivateDirectory(config.watermarkDirectory());
    Executor diskWorker = EventLoop.startWorker(DISK_THREAD_NAME);
    syncMarker = SyncMarker.openFirstExisting(listMarkerFiles(keys));
    ports = new SystemPorts(loop, channel, sockets, diskWorker, keys, syncMarker);
    storage =
        new FileStorage(
            config.dataDirectory(),
            LogCopyFile.getPath(config),
            new FileStorage.Writers(
                loop.startSyncWriter("segment"),
                loop.startSyncWriter("log-copy"),
                (task, onDone) ->
                    diskWorker.execute(
                        () -> {
                          task.run();
                          loop.execute(onDone);
                        })));
    agentSocket = new AgentSocket(config.sockets(), loop, sockets);
    link =
        new HostLink(
            config.core(),
            config.cellId(),
            config.image(),
            config.maxTransferBytesPerSecond(),
            ports::getNanos,
            agentSocket);
    core = new WormholeCore(config.core(), config.cellId(), ports, link, storage);
    link.setCore(core);
    link.setFenced(!Files.notExists(getFenceFile()));
    if (!core.getLog().getStatus().halted()) {
      CellId owner = CellMarker.claimDirectory(config.watermarkDirectory(), config.cellId());
      if (!owner.equals(config.cellId())) {
        core.getLog()
            .refuseDisk(
                "directory=%s is marked for another cell's replicas, not those of cellId=%s"
                    .formatted(config.watermarkDirectory(), config.cellId()));
      }
    }
  }

  /** Runs until the process ends. */
  void run() throws IOException {
    EventLoop.createThread(
            "admin", new AdminServer(config.sockets().getAdminSocket(), this::handleRequest))
        .start();
    EventLoop.createThread("data-files", storage.watcher).start();
    EventLoop.createThread("read-errors", storage.readErrorMonitor).start();
    channel.startReceiving(loop, core);
    agentSocket.startAccepting(link, core);
    loop.run(
        () -> {
          long linkDeadlineNanos = link.poll();
          long deadlineNanos = Math.min(linkDeadlineNanos, core.poll());
          sockets.flushNotices();
          return Math.min(deadlineNanos, sockets.resumeSockets());
        });
  }

  /** Runs on the admin thread, which does the slow parts itself. */
  private Object handleRequest(AdminRequest request) {
    AdminCommands adminCommands = core.getOrders();
    int shard = request.shard();
    boolean force = request.force();
    return switch (request.operation()) {
      case GET_STATUS -> callOnLoop(this::exportState);
      case ORDER_REBUILD ->
          callOnLoop(() -> adminCommands.orderRebuild(shard, request.slot(), force));
      case PIN_IMAGE -> callOnLoop(() -> adminCommands.pinImage(request.image(), force));
      case ORDER_REPLAY -> runOnLoop(() -> adminCommands.orderReplay(shard));
      case SET_FENCE -> setFence(force);
      case RECOVER_SHARD -> callOnLoop(() -> adminCommands.recoverShard(shard, force));
      case RELOAD_KEYS -> reloadKeys();
      case FORCE_COLD_START -> runOnLoop(core.getLog()::forceColdStart);
    };
  }

  private long reloadKeys() {
    try {
      WormholeKeys keys = WormholeKeys.read(config.keyFile());
      ports.signer = keys;
      Path markerFile = listMarkerFiles(keys).get(0);
      runOnLoop(() -> syncMarker.moveFile(markerFile));
      return callOnLoop(() -> channel.authenticator.setKeys(keys.controlKeys()));
    } catch (IOException | IllegalArgumentException e) {
      throw new RefusedException("cannot read the keys: " + e);
    }
  }

  private List<Path> listMarkerFiles(WormholeKeys keys) throws IOException {
    List<Path> files = new ArrayList<>();
    for (byte[] controlKey : keys.controlKeys()) {
      files.add(SyncMarker.getFile(controlKey, config.core().host()));
    }
    return files;
  }

  /** Fences first, so that a failing disk does not leave the host connected. */
  private long setFence(boolean isFenced) {
    try {
      if (isFenced) {
        runOnLoop(() -> link.setFenced(true));
        Files.write(
            getFenceFile(), new byte[0], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
      } else {
        Files.deleteIfExists(getFenceFile());
      }
      DataFile.syncDirectory(config.dataDirectory());
    } catch (IOException e) {
      throw new RefusedException("the host is fenced, but a restart may change that: " + e);
    }
    return runOnLoop(() -> link.setFenced(isFenced));
  }

  private Path getFenceFile() {
    return config.dataDirectory().resolve("fence");
  }

  private WormholeExport exportState() {
    CoreExport export = core.exportState();
    List<ReplicaProcess> processes = new ArrayList<>();
    for (CoreExport.Shard shard : export.shards()) {
      for (int endpoint = 0; endpoint < shard.endpoints().size(); endpoint++) {
        long incarnation = shard.endpoints().get(endpoint).incarnation();
        long pid = link.getReplicaPid(shard.shard(), incarnation);
        long backpressureCount = sockets.getBackpressureCount(shard.shard());
        processes.add(
            new ReplicaProcess(shard.shard(), endpoint, incarnation, pid, backpressureCount));
      }
    }
    return new WormholeExport(
        ProcessHandle.current().pid(),
        config.dataDirectory().toString(),
        storage.watcher.getState(),
        export,
        processes,
        channel.getStatus(),
        loop.getLateness(),
        link.getTransferRate());
  }

  private long runOnLoop(Runnable task) {
    return callOnLoop(
        () -> {
          task.run();
          return 0L;
        });
  }

  private <T> T callOnLoop(Supplier<T> task) {
    try {
      return CompletableFuture.supplyAsync(task, loop).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RefusedException refusal ? refusal : e;
    }
  }
}
