package io.gridcast.simulator.cluster;

import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.Placement;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.simulator.check.HistoryChecker;
import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.check.LogChecker;
import io.gridcast.simulator.check.MembershipChecker;
import io.gridcast.simulator.runtime.LinkNetwork;
import io.gridcast.simulator.runtime.Trace;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.ShardRecovery;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.WormholeCall;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One shard of a cell: its addresses, its incarnations and its checkers. */
public final class SimulatedShard {
  /** The share of votes for which the disk is read back as it would be after a power failure. */
  private static final double VOTE_AUDIT_PROBABILITY = 0.005;

  private static final double REPORT_AUDIT_PROBABILITY = 0.02;

  private final Environment environment;
  private final AgreedTimeChecker timeChecker;
  private final int id;
  private final Signer authority;

  private final Placement placement;
  private HistoryId historyId = HistoryId.UPGRADED;
  private final LogChecker log = new LogChecker(this::handleCommit);
  private final List<SimulatedGroup> groups = new ArrayList<>();
  private final MembershipChecker membership;
  private final CompactionObserver compactions;
  private final @Nullable SimulatedReplica[] replicas =
      new SimulatedReplica[Member.ENDPOINT_COUNT * Thresholds.SLOT_COUNT];
  private final List<Consumer<LogEntry>> commitListeners = new ArrayList<>();
  private final List<Long> commitNanos = new ArrayList<>();
  private final Consumer<SimulatedReplica> startListener;
  private final Set<Long> announcedKeptIndexes = new HashSet<>();
  private final List<Long> truncationIndexes = new ArrayList<>();

  /** The views in which the last order for an older checkpoint holds. The start is exclusive. */
  private long fallbackStartViewNumber;

  private long fallbackEndViewNumber;
  private boolean hasQuorum;
  private BiConsumer<SimulatedReplica, WormholeCall> callListener = (replica, call) -> {};
  private Function<SimulatedReplica, ReplicaWrapper> wrapperFactory =
      replica -> ReplicaWrapper.NONE;

  SimulatedShard(
      Environment environment,
      AgreedTimeChecker timeChecker,
      int id,
      InitialState initialState,
      List<VerificationKey> wormholeKeys,
      Consumer<SimulatedReplica> startListener) {
    this.environment = environment;
    compactions = new CompactionObserver(environment);
    commitListeners.add(compactions::recordCommit);
    this.timeChecker = timeChecker;
    this.id = id;
    this.startListener = startListener;
    Optional<SharedPlacement> shared = environment.findSharedPlacement();
    authority =
        shared.map(SharedPlacement::getAuthority).orElseGet(environment.getKeys()::createSigner);

    membership =
        new MembershipChecker(
            environment.getScheduler(), environment.getSettings().rebuildIntervalMillis());
    List<InetSocketAddress> addresses = createAddresses(shared.isPresent() ? id : 0);
    List<Integer> groupIds = environment.getSettings().layout().listGroups(id);
    placement = Placement.issueForOneShard(authority, addresses, groupIds);
    for (int group : groupIds) {
      groups.add(
          new SimulatedGroup(
              this,
              authority,
              new GroupDescriptor(group, addresses, wormholeKeys, authority.getKey()),
              initialState.getOrigin(group),
              new HistoryChecker(environment.getScheduler())));
    }
    log.startFrom(initialState.getCheckpoint());
    commitNanos.addAll(Collections.nCopies(log.getEntries().size(), environment.getNowNanos()));
  }

  static List<InetSocketAddress> createAddresses(int port) {
    return Collections.nCopies(
        Thresholds.SLOT_COUNT, InetSocketAddress.createUnresolved("simulated.invalid", port));
  }

  /** Returns the groups that clients find here once they have the newest placement. */
  List<Integer> listRoutedGroups() {
    return environment
        .findSharedPlacement()
        .map(SharedPlacement::getNewest)
        .orElse(placement)
        .getShard(id)
        .groups();
  }

  public Placement getPlacement() {
    return placement;
  }

  public int getId() {
    return id;
  }

  /** Returns the history that the newest replica was started in. */
  public HistoryId getHistoryId() {
    return historyId;
  }

  void setHistoryId(HistoryId historyId) {
    this.historyId = historyId;
  }

  public LogChecker getLog() {
    return log;
  }

  public List<SimulatedGroup> getGroups() {
    return Collections.unmodifiableList(groups);
  }

  public SimulatedGroup getGroup(int groupId) {
    return groups.stream()
        .filter(group -> group.getId() == groupId)
        .findFirst()
        .orElseGet(() -> environment.findSharedPlacement().orElseThrow().getGroup(groupId));
  }

  public SimulatedGroup getFirstGroup() {
    return groups.get(0);
  }

  public CompactionObserver getCompactions() {
    return compactions;
  }

  public MembershipChecker getMembership() {
    return membership;
  }

  public LinkNetwork.Address getAddress(int addressIndex) {
    return createAddress(addressIndex, 0);
  }

  public LinkNetwork.Address getTransferAddress(int addressIndex) {
    return createAddress(addressIndex, 1);
  }

  /** Returns the address index of the slot's instance in the newest view. */
  public int getAddressIndex(int slot) {
    return Member.getAddressIndex(slot, log.getView().slots().get(slot).endpoint());
  }

  /** Returns the oldest living incarnation of {@code slot}. */
  public Optional<SimulatedReplica> getReplica(int slot) {
    return getReplicas(slot).stream().findFirst();
  }

  /** Returns the living incarnations of {@code slot}, a predecessor before its successor. */
  public List<SimulatedReplica> getReplicas(int slot) {
    return Stream.of(0, 1)
        .flatMap(endpoint -> Stream.ofNullable(replicas[Member.getAddressIndex(slot, endpoint)]))
        .filter(replica -> replica.getProcess().isAlive())
        .sorted(Comparator.comparingLong(SimulatedReplica::getIncarnation))
        .toList();
  }

  /** Returns the living incarnations. */
  public List<SimulatedReplica> getReplicas() {
    return IntStream.range(0, Thresholds.SLOT_COUNT)
        .mapToObj(this::getReplicas)
        .flatMap(List::stream)
        .toList();
  }

  /** Returns whether {@code replica} is a member of the newest view. */
  public boolean isMember(SimulatedReplica replica) {
    return log.getView().isMember(replica.getSlot())
        && log.getView().slots().get(replica.getSlot()).hasKey(replica.getKey());
  }

  /** Returns whether all slots have a correct member that has applied everything. */
  public boolean isConverged() {
    return getReplicas().stream()
            .filter(replica -> isMember(replica) && replica.isCurrent())
            .count()
        == Thresholds.SLOT_COUNT;
  }

  /** Exempts the incarnation from every check for good, and counts it against the fault bounds. */
  public void compromiseReplica(SimulatedReplica replica) {
    replica.markHostile();
    membership.recordCompromise(replica.getSlot(), replica.getIncarnation());
  }

  /** Records what a wormhole has told an operator who accepts data loss. No other loss is legal. */
  public void recordRecoveryOrder(ShardRecovery recovery) {
    if (recovery.step() == ShardRecovery.Step.RESTORE_OLDER_CHECKPOINT
        && fallbackEndViewNumber != Long.MAX_VALUE) {
      fallbackStartViewNumber = log.getView().number();
      fallbackEndViewNumber = Long.MAX_VALUE;
    }
    if (recovery.step() == ShardRecovery.Step.TRUNCATE_LOG) {
      announcedKeptIndexes.add(recovery.keptIndex());
    }
  }

  /** Returns the last kept index of each truncation. */
  public List<Long> getTruncationIndexes() {
    return Collections.unmodifiableList(truncationIndexes);
  }

  /** An order ends with a truncation, or when the shard regains a quorum. */
  boolean isOlderCheckpointOrdered(long viewNumber) {
    return viewNumber > fallbackStartViewNumber && viewNumber <= fallbackEndViewNumber;
  }

  public void addCommitListener(Consumer<LogEntry> listener) {
    commitListeners.add(listener);
  }

  public void removeCommitListener(Consumer<LogEntry> listener) {
    commitListeners.remove(listener);
  }

  /** Sets the observer of every call that a replica makes to its wormhole. */
  public void setCallListener(BiConsumer<SimulatedReplica, WormholeCall> listener) {
    callListener = listener;
  }

  /** Sets what wraps the incarnations that start from now on. */
  public void setWrapperFactory(Function<SimulatedReplica, ReplicaWrapper> wrapperFactory) {
    this.wrapperFactory = wrapperFactory;
  }

  ReplicaWrapper createWrapper(SimulatedReplica replica) {
    return wrapperFactory.apply(replica);
  }

  ReplicaSettings createReplicaSettings(int slot) {
    return new ReplicaSettings(
        environment
            .findSharedPlacement()
            .map(shared -> shared.getHostPlacement(slot))
            .orElse(placement),
        id,
        slot,
        authority.getKey(),
        environment.getSettings().getHedgeDelayNanos(),
        environment.getSettings().checkpointIntervalMicros(),
        environment.getSettings().maxDirectRequestsPerSecond(),
        environment.getMaxUnappliedEntries(),
        environment.getGroupLimits());
  }

  /** Returns whether a fault may explain that {@code slot} lacks the entry at {@code index}. */
  boolean wasDisturbedSinceCommit(int slot, long index) {
    return membership.wasDisturbedSince(slot, commitNanos.get((int) index - 1));
  }

  void addReplica(SimulatedReplica replica) {
    membership.recordStart(replica.getSlot(), replica.getLaunch(), replica.getProcess()::isAlive);
    replicas[Member.getAddressIndex(replica.getSlot(), replica.getLaunch().endpoint())] = replica;
    startListener.accept(replica);
  }

  void checkCall(SimulatedReplica replica, WormholeCall call) {
    compactions.recordCall(replica, call);
    callListener.accept(replica, call);
    log.recordCall(replica.getSlot(), replica.getKey(), !replica.isHostile(), call);
    if (call instanceof WormholeCall.Synced synced) {
      log.recordSync(replica.getKey(), synced.index());
    } else if (call instanceof WormholeCall.Vote
        && !replica.isHostile()
        && log.getView().successors().get(replica.getSlot()).hasKey(replica.getKey())) {
      throw Invariant.QUORUM.createViolation("the successor %s sent %s", replica, call);
    }
    if (call instanceof WormholeCall.Accusation accusation) {
      environment.getTrace().recordEvent(replica, accusation);
      membership.recordAccusation(replica.getSlot(), replica.getIncarnation(), accusation);
    } else if (DiskAuditor.isClaim(call)
        && !replica.isHostile()
        && !replica.getDirectory().wasDamaged()
        && environment
            .getRandom()
            .nextBoolean(
                call instanceof WormholeCall.Vote
                    ? VOTE_AUDIT_PROBABILITY
                    : REPORT_AUDIT_PROBABILITY)) {
      new DiskAuditor(replica).checkClaim(call, log);
    }
  }

  void recordAudit(AuditEvent event) {
    if (membership.checkAudit(event)) {
      if (event.type() == AuditEvent.Type.LOG_TRUNCATED) {
        handleTruncation(event);
      }
      boolean isRebuild = event.type() == AuditEvent.Type.REBUILD_FINISHED;
      environment.addCoverage(isRebuild ? "REBUILD_" + event.kind() : event.type().name(), 1);
      if (environment.getTrace().isEnabled(Trace.Level.EVENTS)) {
        environment.getTrace().recordEvent("audit", event.formatLine());
      }
    }
  }

  AgreedTimeChecker getTimeChecker() {
    return timeChecker;
  }

  private LinkNetwork.Address createAddress(int addressIndex, int portOffset) {
    int endpoint = addressIndex / Thresholds.SLOT_COUNT;
    return new LinkNetwork.Address(
        environment.getMachine(addressIndex % Thresholds.SLOT_COUNT),
        4 * id + 2 * endpoint + portOffset);
  }

  private void handleTruncation(AuditEvent event) {
    long keptIndex = Long.parseLong(event.reason().substring(0, event.reason().indexOf('.'))) - 1;
    if (!announcedKeptIndexes.remove(keptIndex)) {
      throw Invariant.DURABILITY.createViolation("%s, but no order announced it", event);
    }
    truncationIndexes.add(keptIndex);
    fallbackEndViewNumber = Math.min(fallbackEndViewNumber, event.viewNumber());
    log.truncateLog(keptIndex, event.viewNumber());
    groups.forEach(
        group -> group.getHistory().truncateHistory(keptIndex + group.getOrigin().indexOffset()));
    commitNanos.subList((int) keptIndex, commitNanos.size()).clear();
  }

  private void trackQuorum(View view) {
    boolean hadQuorum = hasQuorum;
    hasQuorum =
        IntStream.range(0, Thresholds.SLOT_COUNT).filter(view::isMember).count()
            >= Thresholds.QUORUM;
    if (hasQuorum && !hadQuorum) {
      fallbackEndViewNumber = Math.min(fallbackEndViewNumber, view.number());
    }
  }

  private void handleCommit(LogEntry entry) {
    timeChecker.checkEntry(entry);
    commitNanos.add(environment.getNowNanos());
    if (entry instanceof LogEntry.CheckpointCommitted) {
      environment.addCoverage("CHECKPOINT_COMMITTED", 1);
    } else if (entry instanceof LogEntry.ApplicationActivated) {
      environment.addCoverage("APPLICATION_ACTIVATED", 1);
    }
    if (entry instanceof LogEntry.ViewCommitted view) {
      trackQuorum(view.view());
      environment
          .getTrace()
          .recordMessage(this, "view=" + view.view().number() + " at index=" + view.index());
    } else {
      environment.getTrace().recordMessage(this, entry);
    }
    commitListeners.forEach(listener -> listener.accept(entry));
  }

  @Override
  public String toString() {
    return "s" + id;
  }
}
