package io.gridcast.wormhole.log;

import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Ack;
import io.gridcast.wormhole.log.ControlMessage.SnapshotAck;
import io.gridcast.wormhole.log.LogRecord.Boot;
import io.gridcast.wormhole.log.LogRecord.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** Appends, replicates and commits records for one term. */
final class Coordinator {
  /** A round costs 7 syncs and 18 frames whatever it holds, so a busy log collects commands. */
  private static final int ROUNDS_PER_SECOND = 500;

  /** About 4 commands. Such a round counts twice: the hosts are busy, and many shards share it. */
  private static final int SHARED_ROUND_BYTES = 180;

  private static final int ROUND_BURST = 4;
  private static final int MAX_UNCOMMITTED_RECORDS = 64;

  /** Bounds the records that wait in memory for this host's own disk. */
  private static final int MAX_UNSYNCED_RECORDS = 4096;

  private static final byte[] NO_PAYLOAD = {};

  final long term;
  private final long electedAtNanos;

  private final LogNode node;
  private final long termStartIndex;
  private final TokenBucket roundBudget;
  private final HandoverPolicy handoverPolicy;

  private final List<FollowerProgress> followers = new ArrayList<>();

  private long quorumHeardAtNanos;

  /**
   * The host that is told to take over. No record is appended meanwhile, or it would lose the vote.
   */
  private int successorHost = LogNode.NO_HOST;

  private long handoverDeadlineNanos;

  /** This host has synced its own log through this index. */
  private long syncedIndex;

  /** Appends the term's first record, which names the participants if this is a cold start. */
  Coordinator(LogNode node, Kind kind, List<Boot> coldBoots, long nowNanos) {
    this.node = node;
    term = node.store.getTerm();
    electedAtNanos = nowNanos;
    handoverPolicy = new HandoverPolicy(node.links, node.predecessorDelayNanos, nowNanos);
    roundBudget = new TokenBucket(ROUNDS_PER_SECOND, ROUND_BURST, nowNanos);

    quorumHeardAtNanos = nowNanos;
    termStartIndex = node.store.getLastIndex() + 1;
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      if (host != node.host) {
        FollowerProgress follower = new FollowerProgress(node, host, termStartIndex, nowNanos);
        follower.bootRecordIndex =
            coldBoots.contains(new Boot(host, follower.bootId)) ? termStartIndex : 0;
        followers.add(follower);
      }
    }
    syncedIndex = termStartIndex - 1;
    node.discardSupersededEpoch();
    if (!coldBoots.isEmpty() || !node.clock.isKnown()) {
      node.beginEpochIfNeeded(kind);
    }
    // Every term repeats the epoch, since the record that began it may not have committed.
    appendRecord(kind, coldBoots, node.application.encodeEpoch(node.clock.getEpochMicros()));
    if (!coldBoots.isEmpty()) {
      node.becomeVoter();
      node.runWhenSynced(this::advanceCommitIndex);
    }
  }

  /** Returns whether everything from earlier terms has been applied. */
  boolean isCurrent() {
    return node.commitIndex >= termStartIndex;
  }

  boolean isDiskStalled() {
    return node.store.getLastIndex() - syncedIndex > MAX_UNSYNCED_RECORDS;
  }

  /** Forgets what the host's previous boot acknowledged. */
  void onBootChanged(int host, long nowNanos) {
    followers.remove(getFollower(host));
    followers.add(new FollowerProgress(node, host, termStartIndex, nowNanos));
  }

  void onAck(int host, Ack ack, long nowNanos) {
    getFollower(host).onAck(ack, nowNanos);
    updateQuorumHeardAt();
    advanceCommitIndex();
    if (host == successorHost) {
      sendHandover(); // It may have lacked a record.
    }
  }

  void onSnapshotAck(int host, SnapshotAck ack, long nowNanos) {
    getFollower(host).onSnapshotAck(ack, nowNanos);
    updateQuorumHeardAt();
  }

  /** Returns the latest time since which a quorum of voters or cold participants has answered. */
  long getQuorumHeardAtNanos() {
    return quorumHeardAtNanos;
  }

  /** Commits what a quorum of voters has synced. This host need not be one of them. */
  private void advanceCommitIndex() {
    long quorumIndex =
        getQuorumValue(
            node.voter ? syncedIndex : 0, follower -> follower.voter ? follower.matchIndex : 0);
    // A record of an earlier term commits only through one of this term.
    if (quorumIndex >= termStartIndex) {
      node.commitThrough(quorumIndex);
    }
  }

  /** Starts a round if one is due, and sends. Returns when to call again. */
  long poll(long nowNanos) {
    long deadlineNanos = handoverDeadlineNanos;
    if (successorHost == LogNode.NO_HOST || nowNanos >= handoverDeadlineNanos) {
      successorHost = LogNode.NO_HOST;
      appendBootRecord();
      deadlineNanos = startRound(nowNanos);
    }
    for (FollowerProgress follower : followers) {
      deadlineNanos = Math.min(deadlineNanos, follower.sendDueFrames(nowNanos));
    }
    int selectedHost = handoverPolicy.selectSuccessor(followers, node.commitIndex, nowNanos);
    if (selectedHost != LogNode.NO_HOST) {
      successorHost = selectedHost;
      handoverDeadlineNanos =
          nowNanos + Math.min(node.heartbeatNanos + node.links.quorumDelayNanos, node.timeoutNanos);
      sendHandover();
      node.logRoleChange("handing over to a host with a lower quorum delay");
    }
    return deadlineNanos;
  }

  private void sendHandover() {
    node.sendMessage(
        successorHost,
        new ControlMessage.Handover(node.store.getLastIndex(), node.links.quorumDelayNanos));
  }

  /** Appends the commands that wait, whatever is in flight. Returns when to call again. */
  private long startRound(long nowNanos) {
    if (!hasAppendablePayload()) {
      return Long.MAX_VALUE;
    }
    if (!roundBudget.tryTake(1, nowNanos)) {
      return nowNanos + roundBudget.getWaitNanos(1, nowNanos);
    }
    int byteCount = 0;
    while (hasAppendablePayload()) {
      byte[] payload = node.application.takePayload();
      byteCount += payload.length;
      appendRecord(Kind.ORDINARY, List.of(), payload);
    }
    if (byteCount >= SHARED_ROUND_BYTES) {
      roundBudget.take(1, nowNanos);
    }

    return Long.MAX_VALUE;
  }

  /** Commands wait for their history's first commit; see {@link LogPosition#covers}. */
  private boolean hasAppendablePayload() {
    return (isCurrent() || node.store.getLast().isHistoryCommitted())
        && node.store.getLastIndex() - node.commitIndex < MAX_UNCOMMITTED_RECORDS
        && node.application.hasPayload();
  }

  /** The restart rule: a new boot votes only after the others have committed its id. */
  private void appendBootRecord() {
    for (FollowerProgress follower : followers) {
      if (follower.answered && !follower.voter && follower.bootRecordIndex == 0) {
        appendRecord(Kind.ORDINARY, List.of(new Boot(follower.host, follower.bootId)), NO_PAYLOAD);
        follower.bootRecordIndex = node.store.getLastIndex();
      }
    }
  }

  private void appendRecord(Kind kind, List<Boot> boots, byte[] payload) {
    LogPosition last = node.store.getLast();
    int syncedHostMask = syncedIndex > 0 ? 1 << node.host : 0;
    for (FollowerProgress follower : followers) {
      syncedHostMask |= follower.matchIndex > 0 ? 1 << follower.host : 0;
    }
    node.store.appendRecord(
        LogRecord.create(
            last.index() + 1,
            last.hash(),
            term,
            node.getCellMicros(),
            node.commitIndex,
            syncedHostMask,
            kind,
            boots,
            payload));
    node.runWhenSynced(
        () -> {
          syncedIndex = last.index() + 1;
          advanceCommitIndex();
        });
  }

  /** It never moves back, although a follower that restarts loses its answers. */
  private void updateQuorumHeardAt() {
    long heardAtNanos =
        getQuorumValue(
            Long.MAX_VALUE,
            follower ->
                follower.voter || follower.bootRecordIndex == termStartIndex
                    ? follower.answeredAtNanos
                    : electedAtNanos);
    quorumHeardAtNanos = Math.max(quorumHeardAtNanos, heardAtNanos);
  }

  /** Returns the highest value that a quorum of hosts reaches. */
  private long getQuorumValue(long localValue, ToLongFunction<FollowerProgress> getValue) {
    long[] values = new long[Thresholds.SLOT_COUNT];
    values[node.host] = localValue;
    for (FollowerProgress follower : followers) {
      values[follower.host] = getValue.applyAsLong(follower);
    }
    Arrays.sort(values);
    return values[values.length - Thresholds.QUORUM];
  }

  private FollowerProgress getFollower(int host) {
    for (FollowerProgress follower : followers) {
      if (follower.host == host) {
        return follower;
      }
    }
    throw new IllegalArgumentException("host=" + host + " is not a follower");
  }
}
