package io.gridcast.replica.ordering;

import io.gridcast.protocol.Limits;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.TokenBucket;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** The uncommitted batches of one member in the current view. */
final class Lane {
  /** Twice the window, since the proposer may learn of commits before this replica does. */
  static final int MAX_BUFFERED_BATCHES = 2 * Budgets.LANE_WINDOW;

  static final int MAX_BUFFERED_BYTES = 4 * Limits.MAX_BATCH_BYTES;

  /** Batches that are voted for before they are needed; see {@link BatchValidator}. */
  private static final int NEEDLESS_BATCHES_PER_SECOND = 20;

  private static final int NEEDLESS_BATCH_BURST = 32;

  final TreeMap<Long, ProposedBatch> batches = new TreeMap<>();

  /** Proposals for a view that this replica has not yet seen. */
  final List<PeerFrame.Proposal> earlyProposals = new ArrayList<>();

  final TokenBucket needlessBatchBudget;

  /** The number that commits next. */
  long nextNumber;

  /** The number that this replica votes for next. */
  long nextVoteNumber;

  /** The highest number that the proposer has sent, up to the last one that may be buffered. */
  long highestReceivedNumber = -1;

  long lastVoteNanos = Long.MIN_VALUE;

  /** Whether its next vote waits for a budget that a correct lane stays within. */
  boolean isBlocked;

  Lane(long nowNanos) {
    needlessBatchBudget =
        new TokenBucket(NEEDLESS_BATCHES_PER_SECOND, NEEDLESS_BATCH_BURST, nowNanos);
  }

  void restart() {
    batches.clear();
    nextNumber = 0;
    nextVoteNumber = 0;
    highestReceivedNumber = -1;
  }

  int getBufferedBytes() {
    int byteCount = 0;
    for (ProposedBatch batch : batches.values()) {
      byteCount += batch.getBytes().length;
    }
    for (PeerFrame.Proposal proposal : earlyProposals) {
      byteCount += proposal.batch().length;
    }
    return byteCount;
  }

  /**
   * Returns when this replica voted for the number that commits next, or {@code Long.MAX_VALUE}.
   */
  long getOldestVoteNanos() {
    ProposedBatch oldest = batches.isEmpty() ? null : batches.get(nextNumber);
    return oldest == null ? Long.MAX_VALUE : oldest.votedNanos;
  }
}
