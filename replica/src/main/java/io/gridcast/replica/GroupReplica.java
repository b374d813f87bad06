package io.gridcast.replica;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.backup.GroupAdopter;
import io.gridcast.replica.backup.OpenTransfers;
import io.gridcast.replica.clients.GroupClients;
import io.gridcast.replica.delivery.DeliveryQueue;
import io.gridcast.replica.delivery.GroupQueue;
import io.gridcast.replica.execution.ApplyListener;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.session.Sessions;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.ordering.Backpressure;
import io.gridcast.replica.ordering.GroupOrdering;
import io.gridcast.replica.ordering.GroupStatus;
import io.gridcast.replica.rounds.RoundDriver;
import io.gridcast.storage.TransferStore;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One group within a replica: its state, entries, rounds and clients. It sees no other group. */
final class GroupReplica implements GroupStatus {
  // The checkpoint that a group asks for has this long to commit before its requests wait.
  private static final int THROTTLED_UNSAVED_BYTES = 3 * MaintenanceVoter.CHECKPOINT_BYTES / 2;
  private static final int MAX_UNSAVED_BYTES = 2 * MaintenanceVoter.CHECKPOINT_BYTES;

  /** A move's own pause is shorter. */
  private static final long MIN_REPORTED_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ShardParts shard;
  private final GroupContext context;
  private final Executor executor;
  private final GroupOrdering ordering;
  private final RoundDriver roundDriver;
  private final GroupQueue queue;
  private final GroupClients clients;
  private final MaintenanceVoter maintenanceVoter;
  private final TimerVoter timerVoter;
  private final LatencyWindow latencies;
  private final LateMessageCounter lateMessages;
  private final OpenTransfers transfers;
  private final GroupAdopter adopter;
  private long appliedMessageCount;
  private boolean isActive;
  private long pauseStartNanos = Long.MAX_VALUE;
  private long blockedSinceNanos = Long.MAX_VALUE;

  /** The group is in {@code activeGroups} from each request for a poll until it has no deadline. */
  GroupReplica(int group, ShardParts shard, List<GroupReplica> activeGroups) {
    this.shard = shard;
    context = new GroupContext(shard.context(), group, () -> addToActive(activeGroups));
    executor = new Executor(context.getStore(), null, group);
    ordering = shard.ordering().addGroup(this);
    roundDriver = new RoundDriver(context, executor, shard.applications(), ordering);
    executor.getRounds().addListener(roundDriver);
    clients = shard.clients().addGroup(context, executor, roundDriver, ordering);
    TransferStore transferStore = shard.context().getPorts().shardStore().getTransferStore(group);
    transfers = new OpenTransfers(executor, transferStore);
    adopter =
        new GroupAdopter(
            context,
            executor,
            transferStore,
            transfers,
            ordering.getRecordVoter(),
            clients::closeLinks);
    queue =
        new GroupQueue(
            context,
            executor,
            roundDriver::activateVersion,
            shard.fetcher(),
            ordering,
            new ExecutionRouter(),
            adopter);
    shard.scheduler().addGroup(queue);
    executor
        .getOwnership()
        .setListener(
            () -> {
              roundDriver.followOwnership();
              clients.closeUnadmittedLinks();
            });

    maintenanceVoter = new MaintenanceVoter(context, ordering.getRecordVoter());
    timerVoter = new TimerVoter(context, executor, ordering.getRecordVoter());
    latencies = new LatencyWindow(shard.context().getPorts().clock().getAsLong());
    lateMessages = new LateMessageCounter(context.getLateTotal(), shard.context().getStalls());
  }

  @Override
  public int getGroup() {
    return context.getGroup();
  }

  @Override
  public Sessions getSessions() {
    return executor.getSessions();
  }

  @Override
  public void handleAdmitted(SignedRequest signed, long nowNanos) {
    queue.prefetchRequest(signed, nowNanos);
  }

  @Override
  public boolean hasLargeMemtable() {
    return executor.getUnsavedBytes() >= MaintenanceVoter.CHECKPOINT_BYTES;
  }

  @Override
  public Backpressure getBackpressure() {
    long lagFactor = queue.getLagFactor();
    long unsavedBytes = executor.getUnsavedBytes();
    if (lagFactor >= 2
        || unsavedBytes >= MAX_UNSAVED_BYTES
        || executor.getRounds().isQueueFull()
        || context.getStore().isWriteReserveExhausted()) {
      return Backpressure.FULL;
    }
    return lagFactor == 1
            || unsavedBytes >= THROTTLED_UNSAVED_BYTES
            || context.getStore().isWriteThrottled()
        ? Backpressure.PRIORITY_ONLY
        : Backpressure.NONE;
  }

  @Override
  public long getBacklogStartNanos() {
    return Math.min(queue.getBacklogStartNanos(), shard.undispatchedStartNanos().getAsLong());
  }

  @Override
  public long getRunnableBacklogNanos(long nowNanos) {
    long ageNanos = nowNanos - Math.min(nowNanos, queue.getBacklogStartNanos());
    return ageNanos > 0 && shard.scheduler().isRunnable(getGroup()) ? ageNanos : 0;
  }

  @Override
  public void recordDroppedRequest(SignedRequest signed, long arrivalNanos, long nowNanos) {
    clients.reportDroppedRequest(signed);
    // After a move, the other shard has answered it.
    if (executor.getOwnership().isServing()) {
      lateMessages.recordRequest(signed.request(), arrivalNanos, nowNanos);
    }
  }

  GroupContext getContext() {
    return context;
  }

  Executor getExecutor() {
    return executor;
  }

  boolean isAbsent() {
    return executor.getOwnership().isAbsent();
  }

  RoundDriver getRoundDriver() {
    return roundDriver;
  }

  /** Does the work that is due, and returns whether the group leaves the active ones. */
  boolean pollIfDue(DeliveryQueue delivery, long nowNanos) {
    if (isAbsent()) {
      context.clearDeadline();
      if (isCurrent()) {
        adopter.releaseUnknownFiles();
      }
    } else if (context.getStore().pollFinishedLoad() || context.getNextPollNanos() <= nowNanos) {
      context.clearDeadline();
      roundDriver.poll(nowNanos);
      clients.serveClients(nowNanos);
      long sealedIndex = queue.getSealedIndex();
      transfers.closeEndedTransfers(nowNanos);
      adopter.poll(isCurrent(), sealedIndex, nowNanos);
      if (shard.context().isMember()) {
        timerVoter.updateVote(this::getBackpressure, nowNanos);
        maintenanceVoter.voteForCompaction(executor.getGroupOrigin(), delivery, nowNanos);
        maintenanceVoter.voteForCheckpoint(
            sealedIndex, needsCheckpoint(sealedIndex), delivery, nowNanos);
      }
    }
    shard.context().pollBy(Math.max(nowNanos, context.getNextPollNanos()));
    isActive = context.getNextPollNanos() != Long.MAX_VALUE;
    return !isActive;
  }

  /** Takes a committed checkpoint whose root this replica has computed too. */
  void handleCheckpoint(long index) {
    transfers.handleCheckpoint(index);
    adopter.handleCheckpoint(index);
  }

  private boolean isCurrent() {
    return shard.context().isMember() && getBacklogStartNanos() == Long.MAX_VALUE;
  }

  private boolean needsCheckpoint(long sealedIndex) {
    return hasLargeMemtable()
        || transfers.needsCheckpoint(sealedIndex)
        || adopter.needsCheckpoint(sealedIndex);
  }

  /** Without {@code hasRunnableWork}, a backlog waits for a disk or a fetch. */
  void updateInterval(LoadMeter.Sample sample, boolean hasRunnableWork, long nowNanos) {
    long backlogNanos = nowNanos - Math.min(nowNanos, getBacklogStartNanos());
    clients.updateInterval(sample, hasRunnableWork ? backlogNanos : 0);
    clients.updateLag(backlogNanos, hasRunnableWork);
  }

  void runTick(long nowNanos) {
    clients.removeIdleAccounts(nowNanos);
    lateMessages.removeIdleSessions(nowNanos);
    roundDriver.runTick(nowNanos);
    context.requestPoll();
    boolean isBlocked =
        !executor.getOwnership().isServing()
            || roundDriver.isStalled()
            || getBackpressure() == Backpressure.FULL;
    // It may have begun just after the previous tick.
    blockedSinceNanos =
        isBlocked ? Math.min(blockedSinceNanos, nowNanos - ReplicaCore.TICK_NANOS) : Long.MAX_VALUE;
  }

  /** Returns since when a message would not have been answered, or {@code Long.MAX_VALUE}. */
  long getStallStartNanos() {
    return Math.min(blockedSinceNanos, getBacklogStartNanos());
  }

  /** {@code isRouted} says whether the placement sends the group's clients to this shard. */
  GroupCounters sampleCounters(boolean isRouted, long nowNanos) {
    boolean isPaused =
        isRouted && shard.context().isMember() && !executor.getOwnership().isServing();
    pauseStartNanos = isPaused ? Math.min(pauseStartNanos, nowNanos) : Long.MAX_VALUE;
    latencies.advanceTo(nowNanos);
    return new GroupCounters(
        getGroup(),
        appliedMessageCount,
        context.getLateTotal().getTotal(),
        latencies.getP50Micros(),
        latencies.getP99Micros(),
        context.getStore().getStateBytes(),
        roundDriver.getRecentFailure(nowNanos),
        executor.getOwnership().getState(),
        isPaused && nowNanos - pauseStartNanos >= MIN_REPORTED_PAUSE_NANOS);
  }

  private void addToActive(List<GroupReplica> activeGroups) {
    if (!isActive) {
      isActive = true;
      activeGroups.add(this);
    }
  }

  /** Routes the results of applying. A joiner answers nobody. */
  private final class ExecutionRouter implements ApplyListener {
    private final RequestArrivals arrivals = new RequestArrivals();
    private final ReplicaContext replica = shard.context();

    @Override
    public void onOrdered(SignedRequest request) {
      long nowNanos = replica.getPollNanos();
      long pendingNanos = replica.isMember() ? ordering.handleOrdered(request, nowNanos) : -1;
      if (pendingNanos >= 0 && !RosterUpdate.isSessionless(request.request())) {
        arrivals.addArrival(request.getId(), nowNanos - pendingNanos);
      }
    }

    @Override
    public void onReply(SignedRequest request, byte[] reply) {
      int messageCount = request.request().operations().size();
      appliedMessageCount += messageCount;
      replica.getCounters().add(ReplicaCounter.APPLIED_MESSAGES, messageCount);
      if (replica.isMember()) {
        long arrivalNanos = replica.getPollNanos();
        Long recordedNanos = arrivals.takeArrivalNanos(request.getId());
        if (recordedNanos != null) {
          arrivalNanos = recordedNanos;
          long latencyNanos = replica.getPollNanos() - arrivalNanos;
          latencies.recordLatency(latencyNanos);
          replica.getCounters().recordLatency(latencyNanos);
        }
        lateMessages.recordRequest(request.request(), arrivalNanos, replica.getPollNanos());
        transfers.handleReply(request.request(), reply, replica.getPollNanos());
        clients.sendReply(
            request, reply, recordedNanos != null, arrivalNanos, replica.getPollNanos());
      }
    }

    @Override
    public void onWorkCharged(ClientId sender, long workNanos) {
      if (replica.isMember()) {
        ordering.chargeWork(sender, workNanos, replica.getPollNanos());
      }
    }

    @Override
    public void onStreamChanged(StreamKey stream) {
      clients.onStreamChanged(stream);
    }

    @Override
    public void onUrgentUpdate() {
      clients.onUrgentUpdate();
    }

    @Override
    public boolean shouldYield() {
      return shard.scheduler().shouldYield();
    }
  }
}
