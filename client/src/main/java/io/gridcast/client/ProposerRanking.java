package io.gridcast.client;

import io.gridcast.protocol.ProposerOrder;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;

/**
 * The client's ranking of the slots. Slots only ever move to the end, so nothing that a member does
 * moves it ahead, except outliving those before it. The order affects latency, never safety.
 */
final class ProposerRanking {
  private static final int SLOW_REQUESTS_PER_TRIAL = 2;

  private final long hedgeDelayNanos;
  private final LatencyEstimate baseline = new LatencyEstimate();
  private final LatencyEstimate directLatency = new LatencyEstimate();
  private final LatencyDrift drift;
  private final SharedOrder sharedOrder;
  private final SlowLaneDetector slowLaneDetector;
  private ProposerOrder order;

  /** The order without the demotions of the current trial. */
  private ProposerOrder settledOrder;

  /** One stall delays every request in flight, so only those sent after it are new evidence. */
  private long evidenceFromNanos = Long.MIN_VALUE;

  /** The lanes that have carried a request since rank 0 last did. */
  private int otherLaneMask;

  /** The order without the demotions for a drift that no proposer has ended yet. */
  private ProposerOrder orderBeforeDrift;

  private int driftingProposerCount;
  private int slowRequestCount;
  private long slowLatencyNanos;

  ProposerRanking(int group, long hedgeDelayNanos, long nowNanos) {
    this.sharedOrder = new SharedOrder(group, hedgeDelayNanos, nowNanos);
    this.slowLaneDetector = new SlowLaneDetector(hedgeDelayNanos);
    this.hedgeDelayNanos = hedgeDelayNanos;
    this.order = ProposerOrder.startAt(group % Thresholds.SLOT_COUNT);
    this.settledOrder = order;
    this.orderBeforeDrift = order;
    this.drift = new LatencyDrift(hedgeDelayNanos / 2);
  }

  /** Returns the order with the slots outside {@code memberMask} last. */
  ProposerOrder getOrder(int memberMask, long nowNanos) {
    return demoteNonMembers(
        sharedOrder.isBusy(nowNanos) ? sharedOrder.getOrder() : order, memberMask);
  }

  void countMessage(long nowNanos) {
    sharedOrder.countMessage(nowNanos);
  }

  /** Demotes a slot on evidence that every client gets: it left, failed, lied or is slow. */
  void demoteFaultySlot(int slot) {
    sharedOrder.demoteSlot(slot);
    demoteSlot(slot);
  }

  private static ProposerOrder demoteNonMembers(ProposerOrder order, int memberMask) {
    ProposerOrder result = order;
    for (int rank = 0; rank < Thresholds.SLOT_COUNT; rank++) {
      if (!Slots.contains(memberMask, order.getSlot(rank))) {
        result = result.demoteSlot(order.getSlot(rank));
      }
    }
    return result;
  }

  void demoteSlot(int slot) {
    order = order.demoteSlot(slot);
    settledOrder = settledOrder.demoteSlot(slot);
    orderBeforeDrift = orderBeforeDrift.demoteSlot(slot);
  }

  /** Returns how far a reply may trail the third matching one: 2 ms by default, more under load. */
  long getReplyToleranceNanos() {
    return Math.max(
        hedgeDelayNanos * 2 / 3,
        Math.max(baseline.getMeanNanos(), directLatency.getMeanNanos()) / 2);
  }

  /** Judges the proposer of a request that carried {@code sentOrder} and that {@code lane} won. */
  void recordCommit(
      ProposerOrder sentOrder, int lane, int memberMask, long sentAtNanos, long nowNanos) {
    if (lane == WormholeCall.Vote.DIRECT_LANE) {
      directLatency.addSample(nowNanos - sentAtNanos);
      slowLaneDetector.recordDirectCommit();
      return;
    }
    int proposer = sentOrder.getSlot(0);
    long latencyNanos = nowNanos - sentAtNanos;
    sharedOrder.recordCommit(proposer, lane, latencyNanos);
    if (proposer == getOrder(memberMask, nowNanos).getSlot(0)
        && slowLaneDetector.recordLaneCommit(latencyNanos, directLatency.getMeanNanos())) {
      demoteFaultySlot(proposer);
    }
    if (sentAtNanos < evidenceFromNanos
        || proposer != demoteNonMembers(order, memberMask).getSlot(0)) {
      return;
    }
    if (lane == proposer) {
      otherLaneMask = 0;
    } else {
      evidenceFromNanos = nowNanos;
      if (judgeOtherLane(sentOrder, lane, latencyNanos)) {
        otherLaneMask = 0;
        finishProbe();
        return;
      }
    }
    if (baseline.isOutlier(latencyNanos, hedgeDelayNanos / 2, 4)) {
      evidenceFromNanos = nowNanos;
      recordSlowRequest(proposer, latencyNanos);
      return;
    }
    if (slowRequestCount > 0) {
      // Held back until now, so that a slow proposer cannot widen the margin that detects it.
      baseline.addSample(Math.min(slowLatencyNanos, 2 * baseline.getMeanNanos() + hedgeDelayNanos));
    }
    if (lane == proposer) {
      baseline.addSample(latencyNanos);
    }
    evaluateLatencyDrift(proposer, latencyNanos);
    finishProbe();
  }

  /**
   * The baseline follows a gradual rise. As in a trial, f + 1 proposers in a row acquit each other.
   */
  private void evaluateLatencyDrift(int proposer, long latencyNanos) {
    LatencyDrift.Verdict verdict = drift.addSample(latencyNanos);
    if (verdict == LatencyDrift.Verdict.NORMAL) {
      driftingProposerCount = 0;
    } else if (verdict == LatencyDrift.Verdict.RISEN) {
      orderBeforeDrift = driftingProposerCount == 0 ? order : orderBeforeDrift;
      order = order.demoteSlot(proposer);
      otherLaneMask = 0;
      if (++driftingProposerCount == Thresholds.MATCHING_COPIES) {
        driftingProposerCount = 0;
        order = orderBeforeDrift;
        drift.setFloor(drift.getMedianNanos());
      }
    }
  }

  /** Returns whether it demoted rank 0. */
  private boolean judgeOtherLane(ProposerOrder sentOrder, int lane, long latencyNanos) {
    int rank = 1;
    while (sentOrder.getSlot(rank) != lane) {
      rank++;
    }
    // At most f ranks can withhold a request, and a correct hedge waits for its turn.
    boolean isInTurn = rank <= Thresholds.MAX_HOSTILE && latencyNanos >= rank * hedgeDelayNanos;
    if (isInTurn && baseline.isOutlier(latencyNanos, hedgeDelayNanos / 2, 2)) {
      for (int earlierRank = 0; earlierRank < rank; earlierRank++) {
        demoteSlot(sentOrder.getSlot(earlierRank));
      }
      return true;
    }
    boolean hasWonBefore = Slots.contains(otherLaneMask, lane);
    otherLaneMask |= 1 << lane;
    if (Integer.bitCount(otherLaneMask) > Thresholds.MAX_HOSTILE) {
      demoteSlot(sentOrder.getSlot(0)); // One of those lanes is correct, so it had to hedge.
      return true;
    }
    if (!isInTurn || hasWonBefore) {
      demoteSlot(lane); // It front-runs, or else the next lane will win and count against rank 0.
    }
    return false;
  }

  /**
   * Latency alone cannot tell a slow proposer from a slow group, so the demotion is a trial. If f +
   * 1 proposers in a row are slow, one of them is correct: the order is restored.
   */
  private void recordSlowRequest(int proposer, long latencyNanos) {
    slowLatencyNanos = latencyNanos;
    slowRequestCount++;
    if (slowRequestCount == SLOW_REQUESTS_PER_TRIAL * Thresholds.MATCHING_COPIES) {
      order = settledOrder;
      baseline.reset(latencyNanos);
      drift.setFloor(latencyNanos);
      finishProbe();
    } else if (slowRequestCount % SLOW_REQUESTS_PER_TRIAL == 0) {
      order = order.demoteSlot(proposer);
      otherLaneMask = 0;
    }
  }

  private void finishProbe() {
    settledOrder = order;
    slowRequestCount = 0;
  }
}
