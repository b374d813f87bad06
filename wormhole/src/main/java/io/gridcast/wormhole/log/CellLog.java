package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.admin.LogStatus.Event;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Ack;
import io.gridcast.wormhole.log.ControlMessage.Append;
import io.gridcast.wormhole.log.ControlMessage.Probe;
import io.gridcast.wormhole.log.ControlMessage.Reports;
import io.gridcast.wormhole.log.ControlMessage.SnapshotAck;
import io.gridcast.wormhole.log.ControlMessage.SnapshotChunk;
import io.gridcast.wormhole.log.ControlMessage.VoteGrant;
import io.gridcast.wormhole.log.ControlMessage.VoteRequest;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One host's part in the cell's replicated log: it passes each frame and timer to its role. */
public final class CellLog {
  /** The most that one {@link #sendReports} carries. */
  public static final int MAX_REPORT_BYTES = ControlMessage.MAX_BODY_BYTES;

  /** The files that hold records or state. */
  public static final List<String> FILE_NAMES =
      List.of(Snapshot.FILE_NAME, SegmentFiles.NAMES.get(0), SegmentFiles.NAMES.get(1));

  private final LogNode node;
  private final Election election;
  private @Nullable Coordinator coordinator;
  private @Nullable Follower follower;

  /** The coordinator or candidate that the application was told of, and its term. */
  private int reportHost = LogNode.NO_HOST;

  private long reportTerm;

  private long probedAtNanos;
  private long pollDeadlineNanos;
  private long graceUntilNanos;
  private long queuedUntilNanos = Long.MIN_VALUE;
  private long runningSinceNanos;
  private long currentAtNanos;
  private long outageEndNanos;

  public CellLog(
      CoreSettings settings,
      CellId cellId,
      WormholePorts ports,
      Storage storage,
      LogApplication application) {
    node = new LogNode(settings, cellId, ports, storage, application);
    long nowNanos = ports.getNanos();
    election = new Election(node, this::onElected, nowNanos);
    probedAtNanos = nowNanos - node.probeNanos;
    pollDeadlineNanos = nowNanos;
    graceUntilNanos = nowNanos;
    runningSinceNanos = nowNanos;
    currentAtNanos = nowNanos;
    outageEndNanos = nowNanos;
  }

  /**
   * Marks blank storage as that of a new cell, as opposed to a lost disk. The last step is atomic,
   * so a call that a crash interrupted can be repeated. {@code storage} must be synchronous.
   */
  public static void initializeStorage(
      Storage storage, CellId cellId, int host, @Nullable Genesis genesis) {
    Snapshot snapshot =
        genesis == null ? new Snapshot(LogPosition.START, new byte[0]) : genesis.createSnapshot();
    byte[] stored = storage.read(Snapshot.FILE_NAME);
    if ((stored.length > 0 && !Arrays.equals(stored, snapshot.bytes()))
        || SegmentFiles.NAMES.stream().anyMatch(name -> storage.read(name).length > 0)) {
      throw new RefusedException("the data directory already holds a cell log");
    }
    if (genesis != null) {
      storage.replace(Snapshot.FILE_NAME, snapshot.bytes(), () -> {});
    }
    LogStore store = new LogStore(storage, new DiskOwner(cellId, host), 0, snapshot.position());
    store.writePromise(store.getTerm(), false);
    store.files.runWhenSynced(() -> {});
    store.files.startSync(StoredPosition.NONE);
  }

  /** Returns the history of the last applied record. */
  public HistoryId getHistoryId() {
    return node.store.getPosition(node.commitIndex).getHistoryId();
  }

  public long getBootId() {
    return node.bootId;
  }

  public ChannelBudget getBudget() {
    return node.budget;
  }

  /** Returns the time that a record appended now would carry. */
  public long getCellMicros() {
    return node.getCellMicros();
  }

  /** Keeps this boot out of the cell. Call it before the first poll. */
  public void refuseDisk(String reason) {
    node.forkEvidence = reason;
  }

  /** Thread-safe. */
  public Watermark getWatermark() {
    return node.watermark;
  }

  /** Takes the positions that an earlier boot recorded. Call it before the first poll. */
  public void restoreWatermark(Watermark watermark, StoredPosition stored) {
    node.watermark = watermark;
    node.earlierStored = stored;
  }

  /** Returns why this wormhole halted, or an empty string. */
  public String getForkEvidence() {
    return node.forkEvidence;
  }

  /** Returns whether there is a coordinator, and everything from earlier terms is applied. */
  public boolean isCurrent() {
    return coordinator != null
        ? coordinator.isCurrent()
        : node.coordinatorHost != LogNode.NO_HOST && follower != null && follower.isCurrent();
  }

  /** Reports go to a candidate already, so that they commit with its term's first record. */
  public boolean canSendReports() {
    return reportHost != LogNode.NO_HOST;
  }

  public boolean isReceivingReports() {
    return reportHost == node.host;
  }

  public long getHeardAtNanos(int host) {
    return host == node.host ? node.ports.getNanos() : node.peers.get(host).heardAtNanos;
  }

  /** Returns false after a host timeout of silence, not counting a local pause. */
  public boolean isReachable(int host) {
    long silentNanos = node.ports.getNanos() - Math.max(getHeardAtNanos(host), runningSinceNanos);
    return silentNanos < node.settings.hostTimeout().toNanos();
  }

  /** Returns the time since this boot last lacked a coordinator for over a host timeout. */
  public long getNanosSinceOutage(long nowNanos) {
    return nowNanos - currentAtNanos > node.settings.hostTimeout().toNanos()
        ? 0
        : nowNanos - outageEndNanos;
  }

  /** Returns the boot from which {@code host} was last heard, or 0. */
  public long getLastBootId(int host) {
    return host == node.host ? node.bootId : node.peers.get(host).bootId;
  }

  /** Returns why {@code host} is not reachable. */
  public String describeFailure(int host) {
    String failure = node.peers.get(host).failure;
    return failure.isEmpty() ? "is silent on the control channel" : failure;
  }

  /** Returns why a host that is reachable does not keep up with the log, or an empty string. */
  public String describeStall(int host) {
    long nowNanos = node.ports.getNanos();
    Probe probe = node.peers.get(host).probe;
    if (host == node.host ? node.isSyncHung(nowNanos) : probe != null && probe.syncHung()) {
      return "has a sync that hangs; check its disks";
    }
    return probe != null && probe.stalled() && !node.commits.isStalled(nowNanos)
        ? "has fallen behind the cell log"
        : "";
  }

  /** Returns the disks that keep this host from a cold start. */
  public String describeColdStart() {
    return election.evaluateColdStart(node.ports.getNanos()).toString();
  }

  /** Sends soft state to the coordinator or candidate. It may be lost. */
  public void sendReports(byte[] reports) {
    if (isReceivingReports()) {
      node.application.onReports(node.host, reports);
    } else if (canSendReports()) {
      node.sendMessage(reportHost, new Reports(reports));
    }
  }

  public void forceColdStart() {
    LogStatus status = getStatus();
    if (status.coordinatorHost() != LogNode.NO_HOST) {
      throw new RefusedException(
          "the cell is running, with coordinatorHost=" + status.coordinatorHost());
    }
    if (status.reachableHosts().size() < Thresholds.QUORUM) {
      throw new RefusedException(
          "reachableHosts="
              + status.reachableHosts()
              + " are fewer than quorum="
              + Thresholds.QUORUM);
    }
    election.forceColdStart(node.ports.getNanos());
  }

  public LogStatus getStatus() {
    Set<Integer> reachableHosts =
        new TreeSet<>(
            node.peers.getProbesSince(node.ports.getNanos() - 4 * node.probeNanos).keySet());
    reachableHosts.add(node.host);
    node.counts.put(Event.LOG_SYNCED, node.store.files.getSyncCount());
    return new LogStatus(
        node.coordinatorHost,
        node.commits.isStalled(node.ports.getNanos()),
        node.voter,
        node.store.isDiskEmpty(),
        !node.forkEvidence.isEmpty(),
        node.store.getTerm(),
        node.commitIndex,
        node.store.getPosition(node.commitIndex).hash(),
        node.store.getLastIndex(),
        List.copyOf(reachableHosts),
        node.clock.isKnown(),
        node.getCellMicros() - node.ports.getWallMicros(),
        new EnumMap<>(node.counts));
  }

  public void onFrame(int sender, byte[] bytes) {
    long nowNanos = node.ports.getNanos();
    ControlFrame frame;
    try {
      frame = Decoder.decode(bytes, ControlFrame::readFrom);
    } catch (MalformedDataException e) {
      node.peers.get(sender).failure = "runs another release: " + e.getMessage();
      return;
    }
    if (frame.message() instanceof Probe
        && node.forkEvidence.isEmpty()
        && !node.clock.isKnown()
        && (hasPausedBeyondClockSkew(nowNanos) || nowNanos < queuedUntilNanos)) {
      // Its readings may lag by the pause, and this host has no later one to outweigh them.
      return;
    }
    boolean bootChanged = node.peers.recordFrame(sender, frame, nowNanos);
    node.links.onFrame(sender, bootChanged);
    if (bootChanged) {
      node.sendMessage(sender, election.createProbe(nowNanos));
      if (coordinator != null) {
        coordinator.onBootChanged(sender, nowNanos);
      }
    }
    if (!node.forkEvidence.isEmpty()) {
      return;
    }
    if (frame.message() instanceof Probe probe) {
      onProbe(sender, probe, frame.receiverBootId() == node.bootId, nowNanos);
    } else if (frame.receiverBootId() == node.bootId && !isFromOtherLog(sender, frame)) {
      dispatchFrame(sender, frame, nowNanos);
    }
    updateRole(nowNanos);
  }

  /** Runs timers, sends and starts a sync. Returns the monotonic time at which to call it again. */
  public long poll() {
    long nowNanos = node.ports.getNanos();
    if (!node.forkEvidence.isEmpty()) {
      return sendProbesIfDue(nowNanos); // A cold start then need not wait for this host.
    }
    allowForLocalPause(nowNanos);
    if (isCurrent()) {
      outageEndNanos = nowNanos - getNanosSinceOutage(nowNanos);
      currentAtNanos = nowNanos;
    }
    if (coordinator != null && shouldStepDown(coordinator, nowNanos)) {
      node.logRoleChange(
          coordinator.isDiskStalled()
              ? "stepping down, the disk is stalled"
              : "stepping down, no quorum answers");
      node.coordinatorHost = LogNode.NO_HOST;
      updateRole(nowNanos);
    }
    long peerAckDueAtNanos = Long.MAX_VALUE;
    if (follower != null) {
      follower.sendAnswers();
      peerAckDueAtNanos = follower.sendPeerAckIfDue(nowNanos);
    }
    long deadlineNanos = coordinator != null ? coordinator.poll(nowNanos) : election.poll(nowNanos);
    updateRole(nowNanos);
    long announcedIndex = follower == null ? 0 : follower.announcedCommitIndex;
    long knownIndex = Math.max(node.store.getLastIndex(), announcedIndex);
    // Time without a coordinator does not count, or every outage would end with a false stall.
    node.commits.recordProgress(
        node.commitIndex, node.coordinatorHost == LogNode.NO_HOST ? 0 : knownIndex, nowNanos);
    node.compactLog();
    node.startSync(nowNanos);
    deadlineNanos = Math.min(deadlineNanos, node.links.sendPingsIfDue(nowNanos));
    pollDeadlineNanos = Math.min(deadlineNanos, sendProbesIfDue(nowNanos));
    return Math.min(pollDeadlineNanos, peerAckDueAtNanos);
  }

  /** Returns when the next probes are due. */
  private long sendProbesIfDue(long nowNanos) {
    long probeIntervalNanos =
        node.coordinatorHost == LogNode.NO_HOST ? node.timeoutNanos : node.probeNanos;
    if (nowNanos - probedAtNanos >= probeIntervalNanos) {
      probedAtNanos = nowNanos;
      node.clock.slewToward(node.getMedianWallMicros(), probeIntervalNanos);
      node.broadcastMessage(election.createProbe(nowNanos));
    }
    return probedAtNanos + probeIntervalNanos;
  }

  /** Halts once a quorum runs on a log that diverges from this one. One disk halts no other. */
  private void onProbe(int sender, Probe probe, boolean isForThisBoot, long nowNanos) {
    LogPosition last = node.store.getLast();
    if (!last.divergesFrom(probe.last())) {
      if (isForThisBoot) { // A reading from before an outage would hide that outage.
        node.adoptReading(sender, probe);
      }
    } else if (node.peers.getProbesSince(nowNanos - 2 * node.probeNanos).values().stream()
            .filter(peer -> peer.hasCoordinator() && peer.last().isHistoryCommitted())
            .filter(peer -> last.divergesFrom(peer.last()))
            .count()
        >= Thresholds.QUORUM) {
      node.forkEvidence =
          "the disk holds " + last + ", with records that the cell lacks at " + probe.last();
    }
  }

  /**
   * Returns whether following the sender could overwrite committed records, or its reports refer to
   * a state that this log does not lead to.
   */
  private boolean isFromOtherLog(int sender, ControlFrame frame) {
    LogPosition last = node.store.getLast();
    boolean isReport = frame.message() instanceof Reports;
    if (frame.senderBranchId() == last.getBranchId()
        || last.index() == 0
        || !(isReport
            || frame.message() instanceof Append
            || frame.message() instanceof SnapshotChunk)) {
      return false;
    }
    Probe probe = node.peers.get(sender).probe;
    return probe == null
        || probe.last().getBranchId() != frame.senderBranchId()
        || !(isReport ? last.covers(probe.last()) : probe.last().covers(last));
  }

  private void dispatchFrame(int sender, ControlFrame frame, long nowNanos) {
    ControlMessage message = frame.message();
    if (message instanceof VoteRequest request) {
      election.onVoteRequest(sender, request, nowNanos);
    } else if (message instanceof VoteGrant grant) {
      election.onVoteGrant(new LogRecord.Boot(sender, frame.senderBootId()), grant, nowNanos);
    } else if (message instanceof ControlMessage.Ping ping) {
      node.links.onPing(sender, ping, nowNanos);

    } else if (message instanceof ControlMessage.PeerAck ack) {
      if (follower != null
          && frame.senderTerm() == follower.term
          && frame.senderBranchId() == node.store.getLast().getBranchId()) {
        follower.onPeerAck(sender, ack.index());
      }
    } else if (message instanceof Reports reports) {
      node.application.onReports(sender, reports.bytes());
    } else {
      if (frame.senderTerm() > node.store.getTerm()) {
        node.adoptTerm(frame.senderTerm());
        updateRole(nowNanos);
      }
      if (frame.senderTerm() == node.store.getTerm()) {
        dispatchReplication(sender, message, nowNanos);
      } else if (message instanceof Append) {
        node.sendMessage(sender, new Ack(false, node.commitIndex, false)); // Its term deposes it.
      }
    }
  }

  private void dispatchReplication(int sender, ControlMessage message, long nowNanos) {
    if (message instanceof Append append) {
      followCoordinator(sender, nowNanos).onAppend(append, nowNanos);
    } else if (message instanceof SnapshotChunk chunk) {
      followCoordinator(sender, nowNanos).onSnapshotChunk(chunk);
    } else if (message instanceof ControlMessage.Handover handover
        && sender == node.coordinatorHost) {
      election.onHandover(handover, nowNanos);
    } else if (coordinator != null && message instanceof Ack ack) {
      coordinator.onAck(sender, ack, nowNanos);
    } else if (coordinator != null && message instanceof SnapshotAck ack) {
      coordinator.onSnapshotAck(sender, ack, nowNanos);
    }
  }

  private void onElected(LogRecord.Kind kind, List<LogRecord.Boot> coldBoots) {
    coordinator = new Coordinator(node, kind, coldBoots, node.ports.getNanos());
    node.coordinatorHost = node.host;
    node.logRoleChange("elected");
    // The others learn of a new epoch and a new branch from a probe.
    node.broadcastMessage(election.createProbe(node.ports.getNanos()));
  }

  private Follower followCoordinator(int sender, long nowNanos) {
    if (coordinator != null) {
      node.haltOnFork("host=" + sender + " also coordinates term=" + coordinator.term);
    }
    node.coordinatorHost = sender;
    election.onCoordinatorHeard(sender, nowNanos);
    if (follower == null) {
      follower = new Follower(node, sender);
      node.logRoleChange("following");
    }
    return follower;
  }

  /** Drops a role that has ended, and tells the application of a change. */
  private void updateRole(long nowNanos) {
    if (!node.forkEvidence.isEmpty()) {
      node.voter = false;
      node.coordinatorHost = LogNode.NO_HOST;
    }
    if (coordinator != null && node.coordinatorHost != node.host) {
      coordinator = null;
      election.onCoordinatorHeard(node.host, nowNanos);
    }
    if (follower != null && follower.term != node.store.getTerm()) {
      follower = null;
    }
    if (node.coordinatorHost != LogNode.NO_HOST) {
      node.candidateHost = LogNode.NO_HOST;
    }
    int host = node.coordinatorHost != LogNode.NO_HOST ? node.coordinatorHost : node.candidateHost;
    if (host != reportHost || (host != LogNode.NO_HOST && node.store.getTerm() != reportTerm)) {
      reportHost = host;
      reportTerm = node.store.getTerm();
      node.application.onCoordinatorChanged();
    }
  }

  /** Time in which this process did not run says nothing about its peers. */
  private void allowForLocalPause(long nowNanos) {
    long latenessNanos = nowNanos - pollDeadlineNanos;
    if (coordinator != null) {
      node.links.recordRoundTrip(latenessNanos); // Its followers' answers wait as long.
    }
    if (latenessNanos > node.heartbeatNanos) {
      graceUntilNanos = nowNanos + 2 * node.heartbeatNanos;
      election.postponeCampaign(graceUntilNanos);
    }
    if (hasPausedBeyondClockSkew(nowNanos)) {
      queuedUntilNanos = nowNanos + node.heartbeatNanos;
    }
    if (latenessNanos > node.settings.hostTimeout().toNanos() / 4) {
      runningSinceNanos = nowNanos;
    }
  }

  private boolean hasPausedBeyondClockSkew(long nowNanos) {
    return nowNanos - pollDeadlineNanos > node.settings.maxClockSkew().toNanos();
  }

  private boolean shouldStepDown(Coordinator current, long nowNanos) {
    if (nowNanos < graceUntilNanos) {
      return false;
    }
    return current.isDiskStalled()
        || nowNanos - current.getQuorumHeardAtNanos() > 2 * node.links.electionTimeoutNanos;
  }
}
