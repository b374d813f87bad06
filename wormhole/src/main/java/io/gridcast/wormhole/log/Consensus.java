package io.gridcast.wormhole.log;

import io.gridcast.wormhole.admin.LogStatus.Event;
import io.gridcast.wormhole.log.ControlMessage.Ack;
import io.gridcast.wormhole.log.ControlMessage.Append;
import io.gridcast.wormhole.log.ControlMessage.Handover;
import io.gridcast.wormhole.log.ControlMessage.Probe;
import io.gridcast.wormhole.log.ControlMessage.SnapshotChunk;
import io.gridcast.wormhole.log.ControlMessage.Suspicion;
import io.gridcast.wormhole.log.ControlMessage.Vote;
import io.gridcast.wormhole.log.ControlMessage.VoteRequest;
import io.gridcast.wormhole.log.LogRecord.Boot;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of one boot's term, role and commit index. It does no I/O: each call queues
 * {@link Effect}s. model/wormhole_log.pml checks its rules:
 *
 * <ol>
 *   <li>A boot counts in no quorum until it has synced a record that names it, and that a quorum of
 *       others or a cold start has decided. Its disk may have lost a vote or a record.
 *   <li>A host votes only for a term above its own, and for a log that covers its own.
 *   <li>A vote names the last record of that log, and is void once the log has changed. So no vote
 *       outlasts the admission of its sender's next boot.
 *   <li>A record commits when a quorum has synced it in its own term, and with it all earlier ones.
 * </ol>
 */
final class Consensus {
  static final int NO_HOST = -1;

  private final LogContext context;
  private final LogStore store;
  private final int host;
  private final Election election;
  private final Queue<Effect> effects = new ArrayDeque<>();

  private Role role = Role.UNATTACHED;
  private int leaderHost = NO_HOST;
  private boolean isVoter;
  private long commitIndex;

  /** The log of this term's coordinator is durable here through this index. */
  private long syncedIndex;

  /** The vote that waits for its term to be durable. Meanwhile this host casts no other. */
  private Effect.@Nullable Send unsyncedVote;

  /** Present in the role {@code COORDINATOR}. */
  private @Nullable Coordinator coordinator;

  /** Present from the coordinator's first frame to the end of its term. */
  private @Nullable Follower follower;

  Consensus(LogContext context, long nowNanos) {
    this.context = context;
    store = context.store();
    host = context.settings().host();
    election = new Election(context, nowNanos);
    commitIndex = store.getBaseIndex();
  }

  @Nullable Effect takeEffect() {
    return effects.poll();
  }

  int getLeaderHost() {
    return leaderHost;
  }

  int getCoordinatorHost() {
    return role == Role.VOTED ? NO_HOST : leaderHost;
  }

  boolean isVoter() {
    return isVoter;
  }

  boolean isSyncingVote() {
    return unsyncedVote != null;
  }

  /** Returns whether there is a coordinator, and everything from earlier terms is committed. */
  boolean isCurrent() {
    return getCoordinatorHost() != NO_HOST
        && store.getPosition(commitIndex).term() == store.getTerm();
  }

  /**
   * Returns the time since the last coordinator was heard, or 0 while a leader is not suspected.
   */
  long getOutageNanos(long nowNanos) {
    return coordinator != null ? 0 : election.getOutageNanos(nowNanos);
  }

  boolean hearsCoordinator(long nowNanos) {
    return getCoordinatorHost() != NO_HOST
        && getOutageNanos(nowNanos) < context.links().electionTimeoutNanos * 4 / 5;
  }

  /** Returns the last record that this host stores, or knows to be committed. */
  long getKnownIndex() {
    return Math.max(store.getLastIndex(), follower == null ? 0 : follower.announcedCommitIndex);
  }

  ControlFrame createFrame(int receiver, ControlMessage message) {
    Peers peers = context.peers();
    return new ControlFrame(
        peers.get(host).bootId,
        peers.get(receiver).bootId,
        store.getTerm(),
        store.getLast().getBranchId(),
        message);
  }

  /** Takes a frame for this boot, unless {@link Prober#isFromOtherLog} holds for it. */
  void onFrame(int sender, ControlFrame frame, long nowNanos) {
    ControlMessage message = frame.message();
    if (message instanceof Suspicion suspicion) {
      onSuspicion(sender, frame, suspicion, nowNanos);
    } else if (message instanceof VoteRequest request) {
      if (request.isCold() ? !hearsCoordinator(nowNanos) : isVoter) {
        tryVote(sender, request, "it asks for votes");
      }
    } else if (message instanceof Vote vote) {
      onVote(new Boot(sender, frame.senderBootId()), vote, nowNanos);
    } else if (frame.senderTerm() < store.getTerm()) {
      if (message instanceof Append) {
        sendMessage(new Ack(false, commitIndex, false), sender); // Its term deposes the sender.
      }
    } else if (message instanceof Append || message instanceof SnapshotChunk) {
      onCoordinatorFrame(sender, frame, nowNanos);
    } else if (frame.senderTerm() > store.getTerm()) {
      enterTerm(frame.senderTerm());
      abandonLeader("a later term has begun", nowNanos);
    } else if (coordinator != null) {
      coordinator.onAnswer(sender, message, nowNanos);
      commitThrough(coordinator.getQuorumIndex(isVoter ? syncedIndex : 0));
    } else if (message instanceof Handover handover
        && isVoter
        && sender == getCoordinatorHost()
        && store.getLast().term() == store.getTerm()
        && store.getLastIndex() == handover.lastIndex()) {
      context.links().recordCoordinatorDelay(handover.quorumDelayNanos());
      startCampaign(Event.HANDOVER_WON, List.of());
    }
  }

  void onBootChanged(int peerHost, long nowNanos) {
    election.removeSuspicion(peerHost);
    if (coordinator != null) {
      coordinator.resetFollower(peerHost, nowNanos);
    }
  }

  void onSynced(Effect.Sync sync, long syncNanos, long nowNanos) {
    Effect.Send send = unsyncedVote;
    if (send != null && send.frame().message() instanceof Vote vote && vote.term() <= sync.term()) {
      unsyncedVote = null;
      if (role == Role.VOTED) {
        election.awaitOutcome(vote.isCold() && send.host() == host, syncNanos, nowNanos);
        if (send.host() == host) {
          onFrame(host, send.frame(), nowNanos);
        } else {
          effects.add(send);
        }
      }
    }
    if (sync.term() == store.getTerm() && role != Role.HALTED) {
      syncedIndex = Math.max(syncedIndex, sync.index());
      isVoter |= sync.isAdmitted();
      if (coordinator != null) {
        commitThrough(coordinator.getQuorumIndex(isVoter ? syncedIndex : 0));
      } else if (follower != null) {
        follower.isAckDue = true;
      }
    }
  }

  /** A snapshot is committed state, so it is valid even if the term has ended meanwhile. */
  void onSnapshotWritten(Snapshot snapshot) {
    if (snapshot.position().index() > commitIndex) {
      store.moveBase(snapshot.position());
      commitIndex = snapshot.position().index();
      effects.add(new Effect.RestoreSnapshot(snapshot));
    }
  }

  /** Runs the timers and sends what is due. Returns when to call again. */
  long poll(long cellMicros, long nowNanos) {
    if (coordinator != null) {
      String failure = coordinator.findFailure(syncedIndex, nowNanos);
      if (failure == null) {
        for (Boot boot; (boot = coordinator.takeNewBoot()) != null; ) {
          appendRecord(List.of(boot), new byte[0], cellMicros);
        }
        return coordinator.sendDueFrames(commitIndex, nowNanos);
      }
      abandonLeader(failure, nowNanos);
    }
    if (follower != null) {
      follower.sendAnswers(syncedIndex, isVoter);
      Snapshot snapshot = follower.findSnapshot(commitIndex);
      if (snapshot != null) {
        effects.add(new Effect.WriteSnapshot(snapshot));
      }
    }
    return pollElection(nowNanos);
  }

  /** Commands wait for their history's first commit; see {@link LogPosition#covers}. */
  boolean canAppend() {
    return coordinator != null
        && coordinator.canAppend(commitIndex)
        && (isCurrent() || store.getLast().isHistoryCommitted());
  }

  /** On the coordinator, appends a record. A cold start's first one names its participants. */
  void appendRecord(List<Boot> boots, byte[] payload, long cellMicros) {
    LogRecord record =
        Objects.requireNonNull(coordinator)
            .createRecord(boots, payload, cellMicros, commitIndex, syncedIndex);
    store.appendRecord(record);
    requestSync(record.index(), record.kind() != LogRecord.Kind.ORDINARY);
  }

  /** Asks for votes in a new term: those of all {@code coldBoots}, or else those of a quorum. */
  void startCampaign(Event outcome, List<Boot> coldBoots) {
    long term = Math.max(store.getTerm(), context.peers().getHighestTerm()) + 1;
    VoteRequest request = new VoteRequest(!coldBoots.isEmpty(), term, store.getLast());
    if (tryVote(
        host, request, request.isCold() ? "a cold start is due" : "the coordinator hands over")) {
      election.campaign = new Campaign(request.toVote(), outcome, coldBoots, new HashSet<>());
    }
  }

  /** The caller passes on no further frame or timer. A halted voter would block a cold start. */
  void halt(String reason) {
    isVoter = false;
    changeRole(Role.HALTED, NO_HOST, reason);
  }

  private long pollElection(long nowNanos) {
    if (role == Role.FOLLOWER && election.hasTimedOut(nowNanos)) {
      changeRole(Role.UNATTACHED, NO_HOST, "the coordinator is silent");
    }
    tryElect(nowNanos);
    if (election.takeSuspicionTurn(nowNanos) && isVoter && unsyncedVote == null) {
      Suspicion suspicion = new Suspicion(syncedIndex, election.isEligible(), store.getLast());
      broadcastMessage(suspicion);
      onSuspicion(host, createFrame(host, suspicion), suspicion, nowNanos);
      tryElect(nowNanos);
    }
    return election.getDeadlineNanos(nowNanos);
  }

  private void tryElect(long nowNanos) {
    Election.Choice choice = isVoter ? election.selectCandidate(nowNanos) : null;
    if (choice != null && role != Role.FOLLOWER) {
      tryVote(choice.host(), choice.request(), "a quorum hears no coordinator");
    }
  }

  private void onSuspicion(int sender, ControlFrame frame, Suspicion suspicion, long nowNanos) {
    long term = frame.senderTerm();
    LogPosition last = store.getLast();
    if (coordinator != null || last.divergesFrom(suspicion.last())) {
      return;
    }
    if (sender == getCoordinatorHost() && term >= store.getTerm()) {
      abandonLeader("the coordinator has stepped down", nowNanos);
    }
    election.addSuspicion(sender, term, suspicion, nowNanos);
    // The votes that the term's last records void are then cast again in time for the next term.
    if (follower != null
        && term == store.getTerm()
        && frame.senderBranchId() == last.getBranchId()) {
      commitThrough(follower.addPeerAck(sender, suspicion.syncedIndex()));
    }
  }

  private boolean tryVote(int candidateHost, VoteRequest request, String reason) {
    if (unsyncedVote != null
        || request.term() <= store.getTerm()
        || !request.last().covers(store.getLast())) {
      return false;
    }
    enterTerm(request.term());
    isVoter &= !request.isCold();
    changeRole(Role.VOTED, candidateHost, reason);
    if (candidateHost == host) {
      broadcastMessage(request);
    }
    unsyncedVote = new Effect.Send(candidateHost, createFrame(candidateHost, request.toVote()));
    requestSync(0, false);
    return true;
  }

  /** A quorum of other hosts suffices, so the candidate's own timer and disk delay nothing. */
  private void onVote(Boot voter, Vote vote, long nowNanos) {
    if (vote.term() < store.getTerm()
        || !vote.lastHash().equals(store.getLast().hash())
        || !(isVoter || vote.isCold())) {
      return;
    }
    Campaign wonCampaign = election.addVote(voter, vote);
    if (wonCampaign != null) {
      enterTerm(vote.term());
      effects.add(new Effect.Count(wonCampaign.outcome()));
      changeRole(Role.COORDINATOR, host, "a quorum has voted");
      coordinator = new Coordinator(context, wonCampaign, this::sendMessage, nowNanos);
      effects.add(new Effect.BeginTerm(wonCampaign.getFirstRecordKind()));
    }
  }

  private void onCoordinatorFrame(int sender, ControlFrame frame, long nowNanos) {
    enterTerm(frame.senderTerm());
    if (coordinator != null || Follower.contradictsCommit(frame.message(), store, commitIndex)) {
      String evidence =
          "host=%s in term=%s contradicts the log with commitIndex=%s and role=%s"
              .formatted(sender, store.getTerm(), commitIndex, role);
      effects.add(new Effect.RecordFork(evidence));
      halt(evidence);
      return;
    }
    if (role != Role.FOLLOWER || leaderHost != sender) {
      changeRole(Role.FOLLOWER, sender, "it coordinates");
    }
    election.onCoordinatorHeard(nowNanos);
    if (follower == null) {
      follower = new Follower(store, message -> sendMessage(message, sender));
      Probe probe = context.peers().get(sender).probe;
      if (store.getLastIndex() == 0 && probe != null && probe.last().wasSyncedBy(host)) {
        store.writePromise(store.getTerm(), true); // It was formatted again, and counts as lost.
        requestSync(0, false);
      }
    }
    if (frame.message() instanceof SnapshotChunk chunk) {
      follower.onSnapshotChunk(chunk, commitIndex);
    } else if (frame.message() instanceof Append append) {
      onAppend(follower, append);
    }
  }

  private void onAppend(Follower current, Append append) {
    long matchIndex = current.matchIndex;
    boolean wasAdmitted = isVoter || current.isAdmitted();
    LogPosition last = store.getLast();
    commitThrough(current.appendRecords(append, commitIndex));
    if (!store.contains(last.index(), last.hash())) {
      effects.add(new Effect.Count(Event.LOG_TRUNCATED));
    }
    boolean isAdmitted = !wasAdmitted && current.isAdmitted();
    if (isAdmitted && append.admitIndex() > append.termStartIndex()) {
      effects.add(new Effect.Count(Event.RESTART_ADMITTED));
    }
    if (isAdmitted || current.matchIndex > matchIndex) {
      requestSync(current.matchIndex, isAdmitted);
    }
  }

  /** If {@code term} is new, the caller then changes the role. */
  private void enterTerm(long term) {
    if (term > store.getTerm()) {
      store.writePromise(term, store.isDiskEmpty());
      syncedIndex = 0;
      leaderHost = NO_HOST;
      coordinator = null;
      follower = null;
    }
  }

  private void changeRole(Role newRole, int newLeaderHost, String reason) {
    boolean isNewLeader = newLeaderHost != leaderHost || newLeaderHost == NO_HOST;
    role = newRole;
    leaderHost = newLeaderHost;
    coordinator = null;
    effects.add(new Effect.ChangeRole(role, store.getTerm(), leaderHost, isNewLeader, reason));
  }

  /** Begins an election without its timeout, since the coordinator's term is known to be over. */
  private void abandonLeader(String reason, long nowNanos) {
    election.suspectNow(role == Role.COORDINATOR, nowNanos);
    changeRole(Role.UNATTACHED, NO_HOST, reason);
  }

  private void commitThrough(long index) {
    if (index > commitIndex) {
      commitIndex = index;
      effects.add(new Effect.Commit(index));
    }
  }

  private void requestSync(long index, boolean isAdmitted) {
    if (isAdmitted && store.isDiskEmpty()) {
      store.writePromise(store.getTerm(), false);
    }
    effects.add(new Effect.Sync(store.getTerm(), index, isAdmitted));
  }

  private void sendMessage(ControlMessage message, int receiver) {
    effects.add(new Effect.Send(receiver, createFrame(receiver, message)));
  }

  private void broadcastMessage(ControlMessage message) {
    for (int receiver : context.peers().otherHosts) {
      sendMessage(message, receiver);
    }
  }
}
