package io.gridcast.provisioning.growth;

import io.gridcast.base.BootClock;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientCore;
import io.gridcast.client.ClientSettings;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.TransferCalls;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.protocol.transport.TlsNetwork;
import io.gridcast.provisioning.bundle.CellPlacements;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.backup.GroupMove;
import io.gridcast.storage.backup.ShardTransfer;
import io.gridcast.storage.backup.TransferException;
import io.gridcast.storage.transfer.ShardConnection;
import io.gridcast.storage.transfer.StatePorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Runs one {@link GroupMove} on real sockets, with a temporary copy of the group's files. */
final class MoveRunner {
  private static final int WORKER_COUNT = 16;
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final CellPlacements placements;
  private final GroupAssignment assignment;
  private final Consumer<String> log;
  private final ClientBundle administrator;
  private final Path copyDirectory;
  private final SecureRandom random = new SecureRandom();
  private final ExecutorService workers = Executors.newFixedThreadPool(WORKER_COUNT);
  private final List<ClientCore> cores = new ArrayList<>();

  /** Has no permit while the group is paused, so that a signal does not end the process then. */
  private final Semaphore shutdownPermit = new Semaphore(1);

  private boolean isPaused;
  private long pauseStartNanos;
  private long reportedNanos = BootClock.getNanos();

  MoveRunner(
      Deployment deployment,
      CellPlacements placements,
      GroupAssignment assignment,
      Consumer<String> log)
      throws IOException {
    this.placements = placements;
    this.assignment = assignment;
    this.log = log;
    administrator = deployment.getClientBundle(Provisioner.ADMINISTRATOR);
    copyDirectory = deployment.getDirectory().resolve("moving-group-" + assignment.group());
  }

  void runMove() throws IOException {
    Disk disk = FileSystemDisk.openWritable(FileTrees.createPrivateDirectory(copyDirectory));
    Thread shutdownHook = new Thread(shutdownPermit::acquireUninterruptibly);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try (EventLoop loop = EventLoop.start("group-move")) {
      CoreHandle handle = loop.createHandle();
      GroupMove.Shard source = connectShard(assignment.sourceShard(), handle, disk);
      GroupMove.Shard target = connectShard(assignment.targetShard(), handle, disk);
      GroupDescriptor descriptor = administrator.getGroup(assignment.group()).descriptor();
      GroupMove move =
          new GroupMove(
              assignment,
              descriptor,
              source,
              target,
              this::publishPhase,
              random::nextLong,
              BootClock.getNanos());
      handle.start(
          nowNanos -> {
            if (move.getStep() != GroupMove.Step.COMPLETE) {
              return pollMove(move, nowNanos);
            }
            source.connection().close(nowNanos);
            target.connection().close(nowNanos);
            handle.close();
            handle.getLoop().close();
            return Long.MAX_VALUE;
          });
      loop.getTermination().join();
    } finally {
      workers.shutdown();
      if (isPaused) {
        log.accept("group=" + assignment.group() + " stays paused until this command is repeated");
      }
      shutdownPermit.release();
    }
    FileTrees.deleteTree(copyDirectory);
  }

  private long pollMove(GroupMove move, long nowNanos) {
    long deadlineNanos = move.poll(nowNanos);
    if (move.isGroupPaused() && !isPaused) {
      shutdownPermit.acquireUninterruptibly();
      pauseStartNanos = nowNanos;
      log.accept("freezing group=" + assignment.group() + " in shard=" + assignment.sourceShard());
    } else if (isPaused && !move.isGroupPaused()) {
      shutdownPermit.release();
      log.accept(
          "shard=%s serves it after pause_ms=%s"
              .formatted(
                  assignment.targetShard(),
                  TimeUnit.NANOSECONDS.toMillis(nowNanos - pauseStartNanos)));
    } else if (nowNanos - reportedNanos >= PROGRESS_INTERVAL_NANOS) {
      reportedNanos = nowNanos;
      ShardTransfer.Progress progress = move.getProgress();
      log.accept(
          String.format(
              Locale.ROOT,
              "%s: %.1f of %.1f MB",
              move.getStep().name().toLowerCase(Locale.ROOT),
              progress.completeBytes() / 1e6,
              progress.totalBytes() / 1e6));
    }
    isPaused = move.isGroupPaused();
    return cores.stream().mapToLong(core -> core.poll(nowNanos)).reduce(deadlineNanos, Math::min);
  }

  private GroupMove.Shard connectShard(int shard, CoreHandle handle, Disk disk) {
    Placement placement = placements.getPlacement();
    GroupAccess access = administrator.getGroup(assignment.group());
    Identity identity = Identity.parsePrivateKey(administrator.privateKey());
    TlsContext tls = new TlsContext(identity);
    List<InetSocketAddress> addresses =
        access
            .descriptor()
            .withAddresses(placement.listAddresses(placement.getShard(shard)))
            .listEndpointAddresses();
    ClientCore core =
        TransferCalls.createPinnedCore(
            access,
            placement,
            shard,
            ClientSettings.createDefault(administrator.hedgeDelayNanos()),
            new TlsNetwork(handle, tls, addresses),
            identity,
            new Ed25519Verifier(),
            random,
            BootClock.getNanos());
    cores.add(core);
    TlsNetwork transferNetwork =
        new TlsNetwork(
            handle, tls, addresses.stream().map(GroupDescriptor::getTransferAddress).toList());
    return new GroupMove.Shard(
        new ShardConnection(
            LsmOptions.DEFAULT,
            new StatePorts(
                disk,
                null,
                transferNetwork,
                workers,
                handle::wake,
                handle::wake,
                random.nextLong())),
        (group, order, listener) ->
            TransferCalls.submitOrder(core, order, BootClock.getNanos(), listener));
  }

  private BooleanSupplier publishPhase(GroupAssignment.Phase phase) {
    GroupAssignment next = assignment.advanceTo(phase);
    CompletableFuture<Boolean> publication =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                placements.publishPlacement(
                    placements.getPlacement().withAssignment(next),
                    List.of(next.sourceShard(), next.targetShard()));
                return true;
              } catch (IOException e) {
                throw new TransferException(String.valueOf(e.getMessage()));
              }
            },
            workers);
    return () -> publication.getNow(false);
  }
}
