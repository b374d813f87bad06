package io.gridcast.wormhole.core;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.admin.ShardRecovery;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.core.Command.StopCause;
import io.gridcast.wormhole.log.CellLog;
import io.gridcast.wormhole.log.LogApplication;
import io.gridcast.wormhole.log.LogRecord;
import io.gridcast.wormhole.log.StoredPosition;
import io.gridcast.wormhole.log.Watermark;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One boot of one wormhole, without I/O: events in, calls on {@link WormholePorts} and {@link
 * Storage} out. It is not thread-safe. Operator requests throw {@link RefusedException}.
 */
public final class WormholeCore {
  private static final long PROGRESS_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** One exit on a full disk frees space, while others whose writes have failed are under way. */
  private static final long DISK_FULL_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final CoreSettings settings;
  private final WormholePorts ports;
  private final CellState state;
  private final CellLog log;
  private final ReportOutbox outbox;
  private final Barriers barriers;
  private final SharedFlush sharedFlush;
  private final OperatorOrders orders;
  private final Map<Integer, LocalReplica> replicas = new LinkedHashMap<>();
  private final Deque<LocalReplica> replicasToPoll = new ArrayDeque<>();
  private @Nullable ShardCoordinator coordinator;
  private long ordersRefusedAtNanos = Long.MIN_VALUE;
  private long diskFullUntilNanos = Long.MIN_VALUE;
  private long progressCheckAtNanos = Long.MIN_VALUE;

  /** The replicas that have a deadline, which few have at any time. */
  private final Set<LocalReplica> waitingReplicas = new LinkedHashSet<>();

  /** Recovers from {@code storage}, which counts as a lost disk if it is blank. */
  public WormholeCore(CoreSettings settings, CellId cellId, WormholePorts ports, Storage storage) {
    this.settings = settings;
    this.ports = ports;
    state = new CellState(ports::recordAudit);
    log = new CellLog(settings, cellId, ports, storage, new Application());
    outbox = new ReportOutbox(settings, log);
    barriers = new Barriers(outbox, log.getLastBootId(settings.host()));
    sharedFlush = new SharedFlush(ports, shard -> requestPoll(getReplica(shard)));
    HostContext context =
        new HostContext(
            settings.host(),
            log.getLastBootId(settings.host()),
            settings.getSwapDelay().toNanos(),
            log::getHistoryId,
            log::getLastBootId,
            ports,
            state,
            outbox,
            barriers,
            sharedFlush,
            new LaunchAdmission(settings, log, state, ports));
    orders = new OperatorOrders(context, settings);
    settings.shards().forEach(shard -> replicas.put(shard, new LocalReplica(context, shard)));
  }

  /** See {@link CellLog#refuseDisk}. */
  public void refuseDisk(String reason) {
    log.refuseDisk(reason);
  }

  /** Thread-safe. */
  public Watermark getWatermark() {
    return log.getWatermark();
  }

  /** See {@link CellLog#restoreWatermark}. */
  public void restoreWatermark(Watermark watermark, StoredPosition stored) {
    log.restoreWatermark(watermark, stored);
  }

  /** Takes an authenticated frame from another wormhole of the cell. */
  public void onControlFrame(int senderHost, byte[] frame) {
    log.onFrame(senderHost, frame);
  }

  /** Takes a call from the socket of that incarnation. Any content is safe. */
  public void onReplicaCall(int shard, long incarnation, WormholeCall call) {
    LocalReplica replica = getReplica(shard);
    replica.onCall(incarnation, call, ports.getNanos());
    requestPoll(replica);
  }

  /** Resumes notices after {@link WormholePorts#trySendNotice} refused one. */
  public void onReplicaWritable(int shard) {
    LocalReplica replica = getReplica(shard);
    replica.listSessions().forEach(session -> session.writable = true);
    requestPoll(replica);
  }

  public void onMalformedCall(int shard, long incarnation) {
    getReplica(shard).onFailure(incarnation, StopCause.MALFORMED_CALL, ports.getNanos());
    requestPoll(getReplica(shard));
  }

  /** Reports that the process ended or closed its socket. */
  public void onReplicaExited(int shard, long incarnation) {
    if (ports.isDiskFull()) {
      diskFullUntilNanos = ports.getNanos() + DISK_FULL_WINDOW_NANOS;
    }
    StopCause cause =
        ports.getNanos() < diskFullUntilNanos ? StopCause.DISK_FULL : StopCause.CRASHED;
    getReplica(shard).onFailure(incarnation, cause, ports.getNanos());
    requestPoll(getReplica(shard));
  }

  /** Reports that the process was not started, because its image does not match the pin. */
  public void onImageRefused(int shard, long incarnation, String message) {
    getReplica(shard).imageError = message;
    getReplica(shard).onFailure(incarnation, StopCause.IMAGE_REFUSED, ports.getNanos());
    requestPoll(getReplica(shard));
  }

  /**
   * Does the work that events and timers have made due. Call it after each batch of events, and
   * when the monotonic clock reaches the returned time.
   */
  public long poll() {
    if (!log.getForkEvidence().isEmpty()) {
      replicas.values().forEach(LocalReplica::killProcess);
      return log.poll();
    }
    long nowNanos = ports.getNanos();

    long deadlineNanos = orders.sendIfDue(nowNanos); // A new cell's pin precedes its launches.
    long replicaDeadlineNanos = pollReplicas(nowNanos);
    deadlineNanos = Math.min(deadlineNanos, barriers.sendIfDue(nowNanos));
    sharedFlush.startIfRequested();
    if (nowNanos >= progressCheckAtNanos) { // The log's timers drive it.
      progressCheckAtNanos = nowNanos + PROGRESS_CHECK_INTERVAL_NANOS;
      replicas.values().forEach(replica -> replica.reportProgress(nowNanos));
    }
    outbox.flush();
    if (coordinator != null) {
      coordinator.poll(nowNanos);
    }
    deadlineNanos = Math.min(log.poll(), Math.min(deadlineNanos, replicaDeadlineNanos));
    return replicasToPoll.isEmpty()
        ? deadlineNanos
        : nowNanos; // The log's poll may change the role.
  }

  /** See {@code AdminClient#orderRebuild}. */
  public long orderRebuild(int shard, int slot, boolean queueIfUnsafe) {
    requireCoordinator();
    return orders.orderRebuild(state.getShard(getReplica(shard).shardId), slot, queueIfUnsafe);
  }

  /** See {@code AdminClient#replaceDirectory}. */
  public void replaceDirectory(int shard, int endpoint) {
    requireCoordinator();
    orders.replaceDirectory(state.getShard(getReplica(shard).shardId), endpoint);
  }

  /** See {@code AdminClient#orderReplay}. */
  public void orderReplay(int shard) {
    requireCoordinator();
    orders.orderReplay(state.getShard(getReplica(shard).shardId));
  }

  /** See {@code AdminClient#pinImage}. */
  public long pinImage(Image image, boolean ignoresFailures) {
    requireCoordinator();
    return orders.pinImage(image, ignoresFailures);
  }

  /** See {@code AdminClient#forceColdStart}. */
  public void forceColdStart() {
    log.forceColdStart();
  }

  /** See {@code AdminClient#recoverShard}. */
  public ShardRecovery recoverShard(int shardId, boolean acceptsDataLoss) {
    ShardState shard = state.getShard(getReplica(shardId).shardId);
    if (!log.isCurrent()) {
      throw new RefusedException("host=" + settings.host() + " hears no coordinator");
    }
    ShardRecovery recovery =
        new DataRecovery(state, shard).planStep(log::isReachable, log::getLastBootId);
    if (acceptsDataLoss) {
      orders.orderRecovery(shard, recovery);
    }
    return recovery;
  }

  /** Takes the measured rate at which this host can receive and store state. */
  public void setTransferRate(long bytesPerSecond) {
    orders.reportTransferRate(bytesPerSecond);
  }

  public CellStatus getStatus() {
    return getStatus(List.of());
  }

  public CellStatus getStatus(List<CellStatus.Alarm> alarms) {
    return new StatusBuilder(settings, log, state, orders).buildStatus(replicas.values(), alarms);
  }

  /** Returns the index of the shard's last entry that this host knows to be committed. */
  public long getLastIndex(int shard) {
    return state.getShard(shard).history.getLastIndex();
  }

  /** Returns a committed entry, if it is retained. */
  public Optional<LogEntry> getEntry(int shard, long index) {
    EntryHistory history = state.getShard(shard).history;
    return index >= history.getFirstIndex() && index <= history.getLastIndex()
        ? Optional.of(history.getEntry(index))
        : Optional.empty();
  }

  /** Returns the earliest deadline. A stale one would wake the process for nothing. */
  private long pollReplicas(long nowNanos) {
    for (LocalReplica replica : waitingReplicas) {
      if (nowNanos >= replica.deadlineNanos) {
        requestPoll(replica);
      }
    }
    while (!replicasToPoll.isEmpty()) {
      LocalReplica replica = replicasToPoll.removeFirst();
      replica.pollRequested = false;
      replica.deadlineNanos = replica.poll(nowNanos);
      if (replica.deadlineNanos == Long.MAX_VALUE) {
        waitingReplicas.remove(replica);
      } else {
        waitingReplicas.add(replica);
      }
    }
    long deadlineNanos = Long.MAX_VALUE;
    for (LocalReplica replica : waitingReplicas) {
      deadlineNanos = Math.min(deadlineNanos, replica.deadlineNanos);
    }
    return deadlineNanos;
  }

  private void requestPoll(@Nullable LocalReplica replica) {
    if (replica != null && !replica.pollRequested) {
      replica.pollRequested = true;
      replicasToPoll.add(replica);
    }
  }

  private LocalReplica getReplica(int shard) {
    LocalReplica replica = replicas.get(shard);
    if (replica == null) {
      throw new RefusedException("shard=" + shard + " is not in this cell");
    }
    return replica;
  }

  /** An order waits out an election, but not an outage, after which nobody may expect it. */
  private void requireCoordinator() {
    if (!log.isCurrent() && ports.getNanos() >= ordersRefusedAtNanos) {
      throw new RefusedException("host=" + settings.host() + " hears no coordinator");
    }
  }

  /** The log's view of this core. */
  private final class Application implements LogApplication {
    @Override
    public void applyRecord(LogRecord record) {
      state.beginRecord(record);
      for (Command command : Command.decodeAll(record.payload())) {
        if (command instanceof Command.CommitCheckpoint commit
            && replicas.containsKey(commit.shard())) {
          // It discards entries, and a host that catches up applies several before its next poll.
          getReplica(commit.shard()).deliverEntries();
        }
        state.applyCommand(command);
        if (command instanceof Command.ShardCommand shardCommand) {
          requestPoll(replicas.get(shardCommand.shard()));
        } else if (command instanceof Command.Barrier barrier && barriers.onCommitted(barrier)) {
          replicas.values().stream()
              .filter(LocalReplica::hasWaitingCertificate)
              .forEach(WormholeCore.this::requestPoll);
        }
        if (coordinator != null) {
          coordinator.onApplied(command);
        }
      }
    }

    @Override
    public int estimateSnapshotBytes() {
      return state.estimateSnapshotBytes();
    }

    @Override
    public Encodable captureSnapshot() {
      return state.captureSnapshot();
    }

    @Override
    public void restoreSnapshot(Decoder decoder) {
      state.restoreSnapshot(decoder);
      if (coordinator != null) {
        onCoordinatorChanged(); // Its tallies follow applied commands only.
      }
      replicas.values().forEach(WormholeCore.this::requestPoll);
    }

    @Override
    public void onCoordinatorChanged() {
      ordersRefusedAtNanos = ports.getNanos() + settings.hostTimeout().toNanos();
      coordinator =
          log.isReceivingReports()
              ? new ShardCoordinator(
                  settings, log, state, new CommandQueue(log.getBudget(), outbox::countBytes))
              : null;
      for (LocalReplica replica : replicas.values()) {
        replica.listSessions().forEach(ReplicaSession::onCoordinatorChanged);
        requestPoll(replica);
      }
    }

    @Override
    public void onReports(int host, byte[] reports) {
      if (coordinator != null) {
        long nowNanos = ports.getNanos();
        for (Command command : Command.decodeAll(reports)) {
          coordinator.onReport(host, command, nowNanos);
        }
      }
    }

    @Override
    public long getEpochMicros() {
      return state.epochMicros;
    }

    @Override
    public byte[] encodeEpoch(long epochMicros) {
      // Each planned turn appends a record, and the shards' turns are spread evenly.
      long maxIdleMicros = settings.rebuildInterval().toMillis() * 1000 / settings.shards().size();
      return new Encoder(32)
          .put(new Command.BeginEpoch(epochMicros))
          .put(new Command.ResumeSchedule(maxIdleMicros))
          .toBytes();
    }

    @Override
    public long decodeEpoch(byte[] payload) {
      return Command.decodeAll(payload).stream()
          .mapToLong(
              command -> command instanceof Command.BeginEpoch epoch ? epoch.epochMicros() : 0)
          .max()
          .orElse(0);
    }

    @Override
    public boolean hasPayload() {
      return coordinator != null && coordinator.queue.hasPayload();
    }

    @Override
    public byte[] takePayload() {
      return Objects.requireNonNull(coordinator).queue.takePayload();
    }
  }
}
