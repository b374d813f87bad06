package io.gridcast.wormhole.core;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.AgentPorts;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.admin.CoreExport;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.core.Command.StopCause;
import io.gridcast.wormhole.log.CellLog;
import io.gridcast.wormhole.log.LogApplication;
import io.gridcast.wormhole.log.LogRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One boot of one wormhole, without I/O: events in, calls on {@link WormholePorts}, {@link
 * AgentPorts} and {@link Storage} out. It is not thread-safe.
 */
public final class WormholeCore {
  private static final long PROGRESS_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** One exit on a full disk frees space, while others whose writes have failed are under way. */
  private static final long DISK_FULL_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  final CellState state;
  private final CoreSettings settings;
  private final WormholePorts ports;
  private final AgentPorts agent;
  private final CellLog log;
  private final ReportOutbox outbox;
  private final Barriers barriers;
  private final AdminCommands adminCommands;
  private final Map<Integer, LocalReplica> replicas = new LinkedHashMap<>();
  private final Deque<LocalReplica> replicasToPoll = new ArrayDeque<>();
  private @Nullable ShardCoordinator coordinator;
  private long diskFullUntilNanos = Long.MIN_VALUE;
  private long progressCheckAtNanos = Long.MIN_VALUE;

  /** Recovers from {@code storage}, which counts as a lost disk if it is blank. */
  public WormholeCore(
      CoreSettings settings,
      CellId cellId,
      WormholePorts ports,
      AgentPorts agent,
      Storage storage) {
    this.settings = settings;
    this.ports = ports;
    this.agent = agent;
    state = new CellState(ports::recordAudit);
    log = new CellLog(settings, cellId, ports, storage, new Application());
    outbox = new ReportOutbox(settings, log);
    barriers = new Barriers(outbox, log.getLastBootId(settings.host()));
    log.setHostStateSource(agent::getHostState);
    adminCommands = new AdminCommands(createReplicas(), settings);
  }

  public CellLog getLog() {
    return log;
  }

  /** Takes a call from the socket of that incarnation. Any content is safe. */
  public void onReplicaCall(int shard, long incarnation, WormholeCall call) {
    LocalReplica replica = getReplica(shard);
    long nowNanos = ports.getNanos();
    agent.recordCall(nowNanos);
    replica.onCall(incarnation, call, nowNanos);
    requestPoll(replica);
  }

  /** Resumes notices after {@link WormholePorts#trySendNotice} refused one. */
  public void onReplicaWritable(int shard) {
    LocalReplica replica = getReplica(shard);
    replica.listSessions().forEach(session -> session.writable = true);
    requestPoll(replica);
  }

  /** Reports that the agent's connection has ended, and with it those of all replicas. */
  public void onConnectionEnded() {
    createReplicas();
    replicasToPoll.clear();
    replicas.values().forEach(this::requestPoll);
  }

  public void onMalformedCall(int shard, long incarnation) {
    getReplica(shard).onFailure(incarnation, StopCause.MALFORMED_CALL, ports.getNanos());
    requestPoll(getReplica(shard));
  }

  /** Reports that the process ended or closed its socket. */
  public void onReplicaExited(int shard, long incarnation) {
    if (agent.isDiskFull()) {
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

    long deadlineNanos =
        adminCommands.sendIfDue(nowNanos); // A new cell's pin precedes its launches.
    long replicaDeadlineNanos = agent.isConnected() ? pollReplicas(nowNanos) : Long.MAX_VALUE;
    deadlineNanos = Math.min(deadlineNanos, barriers.sendIfDue(nowNanos));
    if (nowNanos >= progressCheckAtNanos) { // The log's timers drive it.
      progressCheckAtNanos = nowNanos + PROGRESS_CHECK_INTERVAL_NANOS;
      replicas.values().forEach(replica -> replica.reportProgress(nowNanos));
    }
    outbox.flush();
    if (coordinator != null) {
      coordinator.poll(nowNanos);
    }
    deadlineNanos = Math.min(log.poll(), Math.min(deadlineNanos, replicaDeadlineNanos));
    return replicasToPoll.isEmpty() || !agent.isConnected()
        ? deadlineNanos
        : nowNanos; // The log's poll may change the role.
  }

  public AdminCommands getOrders() {
    return adminCommands;
  }

  public CoreExport exportState() {
    Map<Integer, String> unreachableHosts = new TreeMap<>();
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      if (!log.isReachable(host)) {
        unreachableHosts.put(host, log.describeFailure(host));
      } else if (!log.describeStall(host).isEmpty()) {
        unreachableHosts.put(host, log.describeStall(host));
      }
    }
    return new CoreExport(
        settings,
        log.getStatus(),
        log.getCellMicros(),
        state.encodeSummary(),
        log.getForkEvidence(),
        log.describeColdStart(),
        unreachableHosts,
        replicas.values().stream().map(replica -> replica.exportState(adminCommands)).toList());
  }

  /** Each connection is a boot of the host, whose directories may have changed since the last. */
  private HostContext createReplicas() {
    HostContext context =
        new HostContext(
            settings.host(),
            log.getConnectionId(settings.host()),
            settings.getSwapDelay().toNanos(),
            log,
            ports,
            agent,
            state,
            outbox,
            barriers,
            new LaunchAdmission(settings, log, state, agent));
    settings.shards().forEach(shard -> replicas.put(shard, new LocalReplica(context, shard)));
    return context;
  }

  /** Returns the earliest deadline. A stale one would wake the process for nothing. */
  private long pollReplicas(long nowNanos) {
    for (LocalReplica replica : replicas.values()) {
      if (nowNanos >= replica.deadlineNanos) {
        requestPoll(replica);
      }
    }
    while (!replicasToPoll.isEmpty()) {
      LocalReplica replica = replicasToPoll.removeFirst();
      replica.pollRequested = false;
      replica.deadlineNanos = replica.poll(nowNanos);
    }
    long deadlineNanos = Long.MAX_VALUE;
    for (LocalReplica replica : replicas.values()) {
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
    return Objects.requireNonNull(replicas.get(shard));
  }

  /** The log's view of this core. */
  private final class Application implements LogApplication {
    @Override
    public void applyRecord(long index, LogRecord record) {
      state.beginRecord(index, record);
      for (Command command : Command.decodeAll(record.payload())) {
        if (command instanceof Command.CommitCheckpoint commit
            && replicas.containsKey(commit.shard())) {
          // It discards entries, and a host that catches up applies several before its next poll.
          getReplica(commit.shard()).deliverEntries();
        }
        state.applyCommand(command);
        if (command instanceof Command.ShardCommand shardCommand) {
          requestPoll(replicas.get(shardCommand.shard()));
        } else if (command instanceof Command.SetFirstPlacement
            || (command instanceof Command.Barrier barrier && barriers.onCommitted(barrier))) {
          replicas.values().forEach(WormholeCore.this::requestPoll);
        }
        if (coordinator != null) {
          coordinator.onApplied(command);
        }
      }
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
      adminCommands.refusedAtNanos = ports.getNanos() + settings.hostTimeout().toNanos();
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
    public byte[] encodeEpoch(long epochMicros, List<LogRecord.Boot> coldBoots, boolean isForced) {
      // Each planned turn appends a record, and the shards' turns are spread evenly.
      long maxIdleMicros = settings.rebuildInterval().toMillis() * 1000 / settings.shards().size();
      return new Encoder(32)
          .put(new Command.BeginEpoch(epochMicros, isForced, state.mayKeepQuorum(coldBoots)))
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
    public boolean isRoundComplete() {
      return Objects.requireNonNull(coordinator).isRoundComplete();
    }

    @Override
    public byte[] takePayload() {
      return Objects.requireNonNull(coordinator).queue.takePayload();
    }
  }
}
