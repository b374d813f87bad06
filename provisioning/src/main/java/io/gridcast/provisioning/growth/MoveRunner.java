package io.gridcast.provisioning.growth;

import io.gridcast.base.BootClock;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientSettings;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.internal.ClientCore;
import io.gridcast.client.internal.admin.TransferCalls;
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
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.provisioning.move.GroupMove;
import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.backup.ShardTransfer;
import io.gridcast.storage.backup.TransferException;
import io.gridcast.storage.transfer.ShardConnection;
import io.gridcast.storage.transfer.StatePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one {@link GroupMove} on real sockets, with a temporary copy of the group's files. */
final class MoveRunner {
  private static final int WORKER_COUNT = 16;
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final CellPlacements placements;
  private final GroupAssignment assignment;

  /** The group's assignment when the caller chose {@code assignment}. */
  private final @Nullable GroupAssignment predecessor;

  private final Consumer<String> log;
  private final ClientBundle administrator;
  private final Path copyDirectory;
  private final SecureRandom random = new SecureRandom();
  private final ExecutorService workers = Executors.newFixedThreadPool(WORKER_COUNT);
  private final ExecutorService publisher = Executors.newSingleThreadExecutor();
  private final AtomicInteger publicationCount = new AtomicInteger();
  private final List<ClientCore> cores = new ArrayList<>();
  private final List<ShardConnection> connections = new ArrayList<>();

  /** Has no permit while the group is paused, so that a signal does not end the process then. */
  private final Semaphore shutdownPermit = new Semaphore(1);

  private @Nullable RuntimeException failure;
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
    predecessor = placements.getPlacement().findAssignment(assignment.group());
    this.log = log;
    administrator = deployment.getClientBundle(Provisioner.ADMINISTRATOR);
    copyDirectory = deployment.getDirectory().resolve("moving-group-" + assignment.group());
  }

  /** Returns {@link GroupMove#findReplacement}. */
  @Nullable GroupAssignment runMove(boolean permitsEmptyStart)
      throws IOException, InterruptedException {
    Disk disk = FileSystemDisk.openWritable(FileTrees.createPrivateDirectory(copyDirectory));
    Thread shutdownHook = new Thread(shutdownPermit::acquireUninterruptibly);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    GroupMove move;
    try (EventLoop loop = EventLoop.start("group-move")) {
      CoreHandle handle = loop.createHandle();
      Placement placement = placements.getPlacement();
      GroupMove.Cell cell =
          new GroupMove.Cell(
              placement.shards().stream().map(Placement.Shard::id).toList(),
              shard -> connectShard(placement, shard, handle, disk),
              this::publishAssignment);
      GroupDescriptor descriptor = administrator.getGroup(assignment.group()).descriptor();
      move = new GroupMove(assignment, descriptor, cell, random::nextLong, BootClock.getNanos());
      if (permitsEmptyStart) {
        move.permitEmptyStart();
      }
      handle.start(nowNanos -> pollUntilEnd(move, handle, nowNanos));
      loop.getTermination().join();
    } finally {
      publicationCount.incrementAndGet();
      publisher.shutdown();
      workers.shutdown();
      shutdownPermit.release();
    }
    // The next user of the placements must not overlap a cancelled publication.
    publisher.awaitTermination(1, TimeUnit.MINUTES);
    if (failure != null) {
      throw new IOException(
          failure.getMessage()
              + (isPaused
                  ? "; group=" + assignment.group() + " stays paused until this command is repeated"
                  : ""),
          failure);
    }
    FileTrees.deleteTree(copyDirectory);
    return move.findReplacement();
  }

  private long pollUntilEnd(GroupMove move, CoreHandle handle, long nowNanos) {
    try {
      if (move.getStep() != GroupMove.Step.COMPLETE) {
        return pollMove(move, nowNanos);
      }
    } catch (TransferException | UncheckedIOException e) {
      failure = e; // The loop's thread would print it with a stack trace.
    }
    connections.forEach(connection -> connection.close(nowNanos));
    handle.close();
    handle.getLoop().close();
    return Long.MAX_VALUE;
  }

  private long pollMove(GroupMove move, long nowNanos) {
    long deadlineNanos = move.poll(nowNanos);
    if (move.isGroupPaused() && !isPaused) {
      shutdownPermit.acquireUninterruptibly();
      pauseStartNanos = nowNanos;
      log.accept("freezing group=" + assignment.group() + " in shard=" + assignment.sourceShard());
    } else if (isPaused && !move.isGroupPaused()) {
      shutdownPermit.release();
      if (move.getStep() == GroupMove.Step.CHECKPOINTING) {
        log.accept(
            "shard=%s serves it after pause_ms=%s"
                .formatted(
                    assignment.targetShard(),
                    TimeUnit.NANOSECONDS.toMillis(nowNanos - pauseStartNanos)));
      }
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

  private GroupMove.Shard connectShard(
      Placement placement, int shard, CoreHandle handle, Disk disk) {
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
    ShardConnection connection =
        new ShardConnection(
            LsmOptions.DEFAULT,
            new StatePorts(
                disk,
                null,
                transferNetwork,
                workers,
                handle::wake,
                handle::wake,
                random.nextLong()));
    connections.add(connection);
    return new GroupMove.Shard(
        connection,
        (group, order, listener) ->
            TransferCalls.submitOrder(core, order, BootClock.getNanos(), listener));
  }

  private BooleanSupplier publishAssignment(GroupAssignment next, List<Integer> shards) {
    int number = publicationCount.incrementAndGet();
    CompletableFuture<@Nullable TransferException> publication =
        CompletableFuture.supplyAsync(() -> tryPublish(next, shards, number), publisher);
    return () -> {
      TransferException refusal = publication.getNow(null);
      if (refusal != null) {
        throw refusal;
      }
      return publication.isDone() && publication.join() == null;
    };
  }

  private @Nullable TransferException tryPublish(
      GroupAssignment next, List<Integer> shards, int number) {
    try {
      placements.publishChange(
          parent -> applyAssignment(parent, next), shards, () -> publicationCount.get() != number);
      return null;
    } catch (IOException | ConfigurationException e) {
      return new TransferException(String.valueOf(e.getMessage()));
    }
  }

  /** A repeat from another directory may have taken the same move further. */
  private Placement applyAssignment(Placement parent, GroupAssignment next) {
    GroupAssignment held = parent.findAssignment(next.group());
    if (held != null && held.id() == next.id()) {
      return parent.withAssignment(next.advanceTo(held.phase()));
    } else if (!Objects.equals(held, predecessor)) {
      throw new ConfigurationException("another command has begun a move of group=" + next.group());
    }
    return parent.withAssignment(next);
  }
}
