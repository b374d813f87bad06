package io.gridcast.replica;

import io.gridcast.base.Digest;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.replica.clients.Clients;
import io.gridcast.replica.delivery.ApplyScheduler;
import io.gridcast.replica.delivery.BatchFetcher;
import io.gridcast.replica.delivery.DeliveryQueue;
import io.gridcast.replica.delivery.ShardListener;
import io.gridcast.replica.execution.Applications;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.ordering.Authenticator;
import io.gridcast.replica.ordering.Ordering;
import io.gridcast.replica.peers.Peers;
import io.gridcast.replica.placement.PlacementTracker;
import io.gridcast.storage.ShardStore;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a replica, without I/O: it routes events to its parts, and orders their work.
 */
public final class ReplicaCore implements ReplicaHandler {
  static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A joiner waits this long for its peers' links, so that it can vote as soon as it is admitted.
   */
  private static final long CONNECT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final ReplicaContext context;
  private final ReplicaPorts ports;
  private final HeartbeatSender heartbeats;
  private final LoadMeter loadMeter;

  private final Authenticator authenticator;
  private final Peers peers;
  private final Ordering ordering;

  private final BatchFetcher fetcher;
  private final Clients clients;
  private final AcceptedLinks acceptedLinks;
  private final ApplyScheduler scheduler;
  private final PlacementTracker placements;
  private final HeartbeatVoter heartbeatVoter;
  private final ShardParts parts;
  private final Map<Integer, GroupReplica> groups = new LinkedHashMap<>();

  /** The groups that have work or a deadline. A poll visits no other. */
  private final List<GroupReplica> activeGroups = new ArrayList<>();

  /** Null until the wormhole's welcome. */
  private @Nullable DeliveryQueue delivery;

  private boolean hasSentHello;

  private long welcomeNanos;
  private long nextTickNanos = Long.MIN_VALUE;

  public ReplicaCore(ReplicaSettings settings, ReplicaPorts ports, Applications applications) {
    this.ports = ports;

    context = new ReplicaContext(settings, ports);
    heartbeats = new HeartbeatSender(context);

    loadMeter = context.getLoadMeter();

    authenticator = new Authenticator(settings, ports.verifier());
    peers = new Peers(context, new PeerRouter());
    fetcher = new BatchFetcher(context, peers);
    ordering = new Ordering(context, peers, authenticator, this::offerBatch);
    clients = new Clients(context, authenticator);
    placements = new PlacementTracker(context, ordering.getShardRecordVoter(), peers);
    heartbeatVoter = new HeartbeatVoter(context, ordering.getShardRecordVoter());
    placements.addListener((previous, next) -> authenticator.setKeys(next.keys()));
    acceptedLinks = new AcceptedLinks(context, peers, clients, placements, authenticator);
    scheduler = new ApplyScheduler(context);
    parts =
        new ShardParts(
            context,
            applications,
            ordering,
            fetcher,
            scheduler,
            clients,
            () -> Objects.requireNonNull(delivery).getUndispatchedStartNanos());
    settings.listGroups().forEach(this::addGroup);
  }

  private void addGroup(int group) {
    groups.put(group, new GroupReplica(group, parts, activeGroups));
  }

  /** Returns the newest view that this replica has been told of. */
  public View getView() {
    return context.getView();
  }

  @Override
  public long getAppliedIndex() {
    return delivery == null ? 0 : delivery.getAppliedIndex();
  }

  /** Returns the index of the checkpoint that is or was restored, or -1 before the welcome. */
  public long getRestoreIndex() {
    return delivery == null ? -1 : delivery.getRestoreIndex();
  }

  /** Returns the digest of all entries that the groups have been given. */
  public Digest getHistoryDigest() {
    return Objects.requireNonNull(delivery).getHistoryDigest();
  }

  public boolean hasGroup(int group) {
    return groups.containsKey(group);
  }

  public Executor getExecutor(int group) {
    return getGroup(group).getExecutor();
  }

  public long getCounter(ReplicaCounter counter) {
    return context.getCounters().get(counter);
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    acceptedLinks.addLink(link, nowNanos);
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    loadMeter.recordEvent(nowNanos);
    if (peers.ownsLink(link)) {
      peers.onFrame(link, frame, nowNanos);
    } else if (!clients.handleFrame(link, frame, nowNanos)) {
      acceptedLinks.handleHello(link, frame, nowNanos);
    }
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    peers.onClose(link, nowNanos);
    clients.handleClose(link);
    acceptedLinks.removeLink(link);
  }

  @Override
  public void onNotice(WormholeNotice notice, long nowNanos) {
    if (notice instanceof LogEntry entry) {
      context.getAgreedTime().addSample(entry.timestampMicros(), nowNanos);
      handleEntry(
          Objects.requireNonNull(delivery, "an entry came before the welcome"), entry, nowNanos);
    } else if (notice instanceof WormholeCall.FirstPlacement first) {
      placements.getFirstPlacementVoter().handleDecision(first);
    } else if (notice instanceof WormholeNotice.BranchBegun branch) {
      clients.beginBranch(branch.branchId());
    } else if (notice instanceof WormholeNotice.Certificate signed) {
      context.getAgreedTime().addSample(signed.certificate().timestampMicros(), nowNanos);
      clients.onCertificate(signed.certificate());
      acceptedLinks.adoptWaitingPeers(nowNanos);
    } else if (notice instanceof WormholeNotice.Welcome welcome) {
      welcomeNanos = nowNanos;
      authenticator.setHistoryId(welcome.historyId());
      installView(welcome.view(), nowNanos);
      delivery =
          new DeliveryQueue(context, scheduler, fetcher, ordering, welcome, new ShardRouter());
    }
  }

  @Override
  public long poll(long nowNanos) {
    context.setPollNanos(nowNanos);
    loadMeter.recordEvent(nowNanos);
    if (!hasSentHello) {
      hasSentHello = true;
      ports
          .wormhole()
          .send(
              new WormholeCall.Hello(ports.key(), context.getSettings().declaredLimits().toBits()));
    }
    if (context.isDue(nextTickNanos, nowNanos)) {
      runTick(nowNanos);
    }
    boolean hasRunnableEntries = false;
    if (delivery != null) {
      long applyStartNanos = ports.clock().getAsLong();
      delivery.applyEntries(context.isMember() || isReadyToJoin(nowNanos), nowNanos);
      loadMeter.addApplyTime(ports.clock().getAsLong() - applyStartNanos);
      hasRunnableEntries = context.hasRunnableWork();
      pollGroups(delivery, nowNanos);
      fetcher.sendFetches(ordering.getLoadNanos(), nowNanos);
      clients.requestLeases(nowNanos);
      clients.sendViewUpdates(nowNanos);
      if (context.isMember()) {
        placements.updateVote(nowNanos);
        heartbeatVoter.updateVote(clients.isProgressWatched(), nowNanos);
        ordering.poll(nowNanos);
        fetcher.syncFetchedBatches();
      }

      peers.maintainLinks(nowNanos);
    }
    finishRound(hasRunnableEntries);
    return context.takeNextPollNanos();
  }

  private void finishRound(boolean hasRunnableEntries) {
    long nowNanos = ports.clock().getAsLong();
    LoadMeter.Sample sample = loadMeter.finishRound(nowNanos);
    if (sample != null && delivery != null) {
      clients.finishSample(sample, ordering.getLoadNanos());
      groups.values().forEach(group -> group.updateInterval(sample, hasRunnableEntries, nowNanos));
    }
  }

  private boolean isReadyToJoin(long nowNanos) {
    return groups.values().stream().allMatch(group -> group.getRoundDriver().isReadyToJoin())
        && (peers.areAllConnected() || context.isDue(welcomeNanos + CONNECT_WAIT_NANOS, nowNanos));
  }

  private void pollGroups(DeliveryQueue queue, long nowNanos) {
    for (int group; (group = ports.shardStore().pollCompactedGroup()) >= 0; ) {
      getGroup(group).getContext().requestPoll();
    }
    activeGroups.removeIf(group -> group.pollIfDue(queue, nowNanos));
  }

  private GroupReplica getGroup(int group) {
    return Objects.requireNonNull(groups.get(group));
  }

  private void handleEntry(DeliveryQueue queue, LogEntry entry, long nowNanos) {
    if (entry instanceof LogEntry.BatchCommitted) {
      peers.addFetchCredit();
    } else if (entry instanceof LogEntry.ViewCommitted change && queue.isLive(entry)) {
      if (!context.isMember()) {
        context.setAdmissionMicros(change.timestampMicros());
      }
      installView(change.view(), nowNanos);
    }
    queue.addEntry(entry, ordering.handleCommit(entry, nowNanos), nowNanos);
    heartbeatVoter.handleEntry(entry, nowNanos);
  }

  private boolean offerBatch(Digest digest, byte[] batch) {
    boolean hasCommitted = delivery != null && delivery.hasCommitted(digest);
    if (hasCommitted) {
      fetcher.storeIfMissing(digest, batch);
    }
    return hasCommitted;
  }

  private void installView(View view, long nowNanos) {
    if (!view.hasKey(context.getSlot(), ports.key())) {
      throw new IllegalStateException("view=" + view.number() + " has removed this incarnation");
    }
    markFaultySources(); // Afterwards their slots may hold other incarnations.
    boolean wasMember = context.isMember();
    context.setView(view);
    ports.shardStore().updateView(view);
    peers.updateView(nowNanos);

    acceptedLinks.adoptWaitingPeers(nowNanos);
    clients.announceView(nowNanos);
    groups.values().forEach(group -> group.getContext().requestPoll());
    if (context.isMember() && !wasMember) {
      reportCounters(nowNanos);
    }
  }

  private void runTick(long nowNanos) {
    // Jitter keeps the ticks of a host's replicas, which start together, from coinciding.
    nextTickNanos =
        nowNanos + TICK_NANOS - Math.floorMod(ports.random().getAsLong(), TICK_NANOS / 8);
    context.pollBy(nextTickNanos);
    acceptedLinks.closeOverdueLinks(nowNanos);

    ordering.runTick(nowNanos);
    clients.runTick();
    groups.values().forEach(group -> group.runTick(nowNanos));
    if (delivery != null) {
      placements.runTick(nowNanos);
      clients.sendProgress(
          group -> heartbeatVoter.createProgress(getGroup(group).getStallStartNanos(), nowNanos));
      markFaultySources();
      peers.runTick(loadMeter.sampleSaturation(), nowNanos);

      int responsiveCount = 1 + Integer.bitCount(peers.getResponsiveSlots(nowNanos)); // And itself.

      boolean hearsQuorum = responsiveCount >= Thresholds.QUORUM;
      delivery.checkProgress(hearsQuorum, nowNanos);
      heartbeats.sendHeartbeat(
          hearsQuorum,
          ordering.awaitsCommit()
              || groups.values().stream().anyMatch(group -> group.getRoundDriver().isStalled()),
          delivery.getBacklogStartNanos(),
          nowNanos);
      reportCounters(nowNanos);
    }
  }

  private void markFaultySources() {
    for (int slot; (slot = ports.shardStore().pollFaultySlot()) >= 0; ) {
      peers.markFaulty(slot, AccusationReason.BAD_DATA, ReplicaCounter.REJECTED_STATE);
    }
  }

  private void reportCounters(long nowNanos) {
    ShardStore.Statistics statistics = ports.shardStore().getStatistics();
    Counters counters = context.getCounters();
    counters.set(ReplicaCounter.STATE_BYTES, statistics.stateBytes());
    counters.set(ReplicaCounter.TRANSFER_FETCHED_BYTES, statistics.fetchedBytes());
    counters.set(ReplicaCounter.TRANSFER_REMAINING_BYTES, statistics.remainingBytes());
    counters.set(
        ReplicaCounter.REJECTED_STATE,
        Math.max(counters.get(ReplicaCounter.REJECTED_STATE), statistics.rejectedCount()));
    counters.reportChanges(ports.wormhole(), nowNanos);
    ports.host().exportCounters(sampleGroups(nowNanos));
  }

  private List<GroupCounters> sampleGroups(long nowNanos) {
    if (delivery == null || !delivery.isRestored() || placements.isAwaitingClient()) {
      return List.of(); // No group's ownership is known yet.
    }
    List<Integer> routedGroups =
        placements.getPlacement().getShard(context.getSettings().shard()).groups();
    return groups.values().stream()
        .map(group -> group.sampleCounters(routedGroups.contains(group.getGroup()), nowNanos))
        .filter(sample -> sample.ownership() != Ownership.State.ABSENT || sample.isPaused())
        .toList();
  }

  private final class ShardRouter implements ShardListener {
    @Override
    public void onCheckpointVerified(long index) {
      groups.values().forEach(group -> group.handleCheckpoint(index));
    }

    @Override
    public void onGroupAdded(int group) {
      addGroup(group);
    }

    @Override
    public void onPlacementRequired() {
      placements.requireCommit();
    }

    @Override
    public void onPlacementCommitted(Placement placement) {
      placements.handleCommit(placement);
    }
  }

  /** Routes the peers' frames. */
  private final class PeerRouter implements Peers.Listener {
    @Override
    public void onLinkOpened(int peerId) {
      placements.sendOffer(peerId);
    }

    @Override
    public boolean onPlacement(int slot, Placement placement) {
      return placements.handlePeerOffer(slot, placement);
    }

    @Override
    public void onProposal(int slot, PeerFrame.Proposal proposal, long nowNanos) {
      ordering.addProposal(slot, proposal.batch(), nowNanos);
    }

    @Override
    public void onFetch(int slot, PeerFrame.Fetch fetch, long nowNanos) {
      ordering.recordFetch(slot, fetch.digest(), nowNanos);
      fetcher.serveFetch(slot, fetch, nowNanos);
    }

    @Override
    public void onFetched(int slot, PeerFrame.Fetched fetched, long nowNanos) {
      fetcher.onFetched(slot, fetched, nowNanos);
    }

    @Override
    public void onNotStored(int slot, Digest digest, long nowNanos) {
      fetcher.onNotStored(slot, digest, nowNanos);
    }
  }
}
