package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.ProposerOrder;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.peers.Peers;
import io.gridcast.wormhole.api.Thresholds;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether the group votes directly, and how long this member and the lanes wait.
 *
 * <p>A commit needs only a quorum's syncs. So while commits and its own syncs are slow, a member
 * that ranks after the quorum stands by: it votes only if the commit is overdue, which spares its
 * host's disk.
 */
public final class DirectVotePolicy {
  private static final long WINDOWS_PER_SECOND = 4;
  private static final long WINDOW_MICROS = TimeUnit.SECONDS.toMicros(1) / WINDOWS_PER_SECOND;
  private static final long BASE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(120);
  private static final long MAX_STANDBY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long SLOW_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int STANDBY_COMMIT_TIMES = 3;
  private static final int TIMEOUT_QUEUEING_TIMES = 6;

  /**
   * The limit on {@code coalescedCounts}, so that a few bulk clients do not end the direct votes.
   */
  private static final int MAX_COALESCED_COUNT = 10;

  /** Nobody stands by for one request in this many, which keeps the mean commit time current. */
  private static final int PROBE_INTERVAL = 16;

  /** After an overdue commit, this member votes at once for this many requests. */
  private static final int PROMPT_VOTE_COUNT = 3;

  private final ReplicaContext context;
  private final Peers peers;
  private final DelayEstimate syncTime;

  private final long maxWindowCount;

  /** A commit takes two round trips of the control channel, and a hedge delay exceeds one. */
  private final long slowCommitNanos;

  /** For each client, the messages of this window that shared a request with an earlier one. */
  private final Map<ClientId, Integer> coalescedCounts = new HashMap<>();

  private long window;
  private long windowCount;
  private boolean isEnabled;
  private long suspendedUntilNanos = Long.MIN_VALUE;
  private long meanCommitNanos;
  private int promptVoteCount;

  public DirectVotePolicy(ReplicaContext context, Peers peers, DelayEstimate syncTime) {
    this.syncTime = syncTime;
    this.context = context;
    this.peers = peers;
    ReplicaSettings settings = context.getSettings();
    maxWindowCount = settings.maxDirectRequestsPerSecond() / WINDOWS_PER_SECOND;
    slowCommitNanos = 2 * settings.hedgeDelayNanos() - TimeUnit.MILLISECONDS.toNanos(2);
    isEnabled = maxWindowCount > 0;
  }

  boolean isEnabled(long nowNanos) {
    return isEnabled && nowNanos >= suspendedUntilNanos;
  }

  /** Ends this member's direct votes for as long as the log needs to show a burst. */
  void suspendVoting(long nowNanos) {
    suspendedUntilNanos = nowNanos + 2 * TimeUnit.MICROSECONDS.toNanos(WINDOW_MICROS);
  }

  /**
   * Load is measured on the log, in agreed time, so that all members switch together. Messages
   * count, since clients coalesce them under load: fewer requests are then no sign that the load
   * has ended.
   */
  public void countAnswered(Request request, long timestampMicros) {
    long currentWindow = timestampMicros / WINDOW_MICROS;
    if (currentWindow != window) {
      isEnabled |= windowCount < maxWindowCount / 2 * (currentWindow - window);
      window = currentWindow;
      windowCount = 0;
      coalescedCounts.clear();
    }
    windowCount++;
    if (request.operations().size() > 1) {
      int previousCount = coalescedCounts.getOrDefault(request.getClient(), 0);
      int addedCount =
          Math.min(request.operations().size() - 1, MAX_COALESCED_COUNT - previousCount);
      coalescedCounts.put(request.getClient(), previousCount + addedCount);
      windowCount += addedCount;
    }
    isEnabled &= windowCount <= maxWindowCount;
  }

  /** Returns whether all correct members vote at once, so that no f members can delay a commit. */
  boolean isProbe(SignedRequest signed) {
    return meanCommitNanos <= slowCommitNanos || signed.digest().word1() % PROBE_INTERVAL == 0;
  }

  void recordProbe(long commitNanos) {
    // The cap keeps one stall from counting as load.
    long cappedNanos = Math.min(commitNanos, 2 * Math.max(meanCommitNanos, slowCommitNanos));
    meanCommitNanos += (cappedNanos - meanCommitNanos) / 8;
  }

  /** Returns a measure of the delays in the group that no f members can raise. */
  public long getMeanCommitNanos() {
    return meanCommitNanos;
  }

  void recordOverdueCommit() {
    promptVoteCount = PROMPT_VOTE_COUNT;
  }

  /** Returns how long the lanes leave a request to the direct votes. */
  long getTimeoutNanos() {
    // Queueing has a long tail, and the network's delay does not.
    long queueingNanos = Math.max(0, meanCommitNanos - slowCommitNanos);
    return Math.min(
        MAX_TIMEOUT_NANOS,
        BASE_TIMEOUT_NANOS + meanCommitNanos + TIMEOUT_QUEUEING_TIMES * queueingNanos);
  }

  /** Returns how long this member delays its vote for a request that is not a probe. */
  long takeStandbyNanos(Request request, long nowNanos) {
    if (promptVoteCount > 0) {
      promptVoteCount--;
      return 0;
    }
    if (syncTime.getNanos(nowNanos) < SLOW_SYNC_NANOS) {
      return 0;
    }
    int earlierCount = 0;

    for (int rank = 0; ProposerOrder.getSlot(request, rank) != context.getSlot(); rank++) {
      int slot = ProposerOrder.getSlot(request, rank);
      earlierCount +=
          context.getView().isMember(slot) && peers.isResponsive(slot, nowNanos) ? 1 : 0;
    }
    return earlierCount < Thresholds.QUORUM
        ? 0
        : Math.min(MAX_STANDBY_NANOS, STANDBY_COMMIT_TIMES * meanCommitNanos);
  }
}
