package io.gridcast.wormhole.log;

import io.gridcast.wormhole.api.Thresholds;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a coordinator passes its role to a host that reaches a quorum clearly sooner. It
 * adds up the best host's advantage, so a large one acts soon, a small one late, and a passing one
 * never. See journal/coordinator-handover.md.
 */
final class HandoverPolicy {
  private static final double MARGIN_FACTOR = 1.25;

  /** Load alone makes the hosts of a LAN differ by this much. */
  private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The evaluations that the largest advantage needs, and so the minimum term. */
  private static final int STEP_COUNT = 5;

  /** Halves the predecessor's delay in about 30 s on a LAN. */
  private static final double TOLERANCE_DECAY = 0.995;

  private final LinkMonitor links;

  /** On busy hosts the delays vary widely, and a few low readings prove nothing. */
  private final double[] peakDelayNanos = new double[Thresholds.SLOT_COUNT];

  private long advantageNanos;

  private long evaluationCount;
  private long evaluatedAtNanos;
  private long evaluatedCommitIndex;

  HandoverPolicy(LinkMonitor links, long nowNanos) {
    this.links = links;
    evaluatedAtNanos = nowNanos;
  }

  /** Returns the host to hand over to now, or {@link Consensus#NO_HOST}. */
  int selectSuccessor(Collection<FollowerProgress> followers, long commitIndex, long nowNanos) {
    if (nowNanos - evaluatedAtNanos < links.intervalNanos) {
      return Consensus.NO_HOST;
    }
    int bestHost = Consensus.NO_HOST;
    for (FollowerProgress follower : followers) {
      ControlMessage.Ping ping = links.findRecentPing(follower.host, nowNanos);
      if (ping != null
          && ping.linkCount() >= links.linkCount
          && follower.voter
          && follower.matchIndex >= evaluatedCommitIndex) {
        int host = follower.host;
        peakDelayNanos[host] =
            Math.max((double) ping.quorumDelayNanos(), peakDelayNanos[host] * 7 / 8);
        if (bestHost == Consensus.NO_HOST || peakDelayNanos[host] < peakDelayNanos[bestHost]) {
          bestHost = host;
        }
      }
    }
    evaluatedAtNanos = nowNanos;
    evaluatedCommitIndex = commitIndex;
    if (bestHost == Consensus.NO_HOST) {
      return bestHost;
    }
    // If the role's own load causes the delay, another handover gains nothing.
    long stepNanos =
        getAdvantageNanos(Math.max(peakDelayNanos[bestHost], 2 * links.coordinatorDelayNanos));
    advantageNanos = Math.max(0, advantageNanos + Math.min(stepNanos, MAX_STEP_NANOS));
    boolean hasProvedFast =
        ++evaluationCount >= STEP_COUNT && getAdvantageNanos(peakDelayNanos[bestHost]) <= 0;
    links.coordinatorDelayNanos *= hasProvedFast ? 0.5 : TOLERANCE_DECAY;
    return advantageNanos >= STEP_COUNT * MAX_STEP_NANOS ? bestHost : Consensus.NO_HOST;
  }

  private long getAdvantageNanos(double delayNanos) {
    // If even the best host is slow, the cell is overloaded and the delays vary severalfold.
    double factor = delayNanos > (double) links.intervalNanos / 10 ? 4 : MARGIN_FACTOR;
    return (long) ((double) links.quorumDelayNanos - factor * delayNanos - MARGIN_NANOS);
  }
}
