package io.gridcast.wormhole.log;

import io.gridcast.wormhole.api.Thresholds;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a coordinator passes its role to a host that reaches a quorum clearly sooner. It
 * adds up each host's advantage, so a large one acts soon, a small one late, and a passing one
 * never. See journal/coordinator-handover.md.
 */
final class HandoverPolicy {
  private static final double MARGIN_FACTOR = 1.25;

  /** Load alone makes the hosts of a LAN differ by this much. */
  private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The evaluations that the largest advantage needs, and so the minimum term. */
  private static final int STEP_COUNT = 5;

  /** Halves {@code toleratedDelayNanos} in about 30 s on a LAN. */
  private static final double TOLERANCE_DECAY = 0.995;

  /** On busy hosts the delays vary widely, and a few low readings prove nothing. */
  private static final int JITTER_FACTOR = 2;

  private final LinkMonitor links;
  private final long[] lastDelayNanos = new long[Thresholds.SLOT_COUNT];
  private final long[] jitterNanos = new long[Thresholds.SLOT_COUNT];
  private final long[] advantageNanos = new long[Thresholds.SLOT_COUNT];

  /**
   * Twice the predecessor's delay, until this host has proved fast as the coordinator. If the
   * role's own load causes the delay, another handover gains nothing.
   */
  private double toleratedDelayNanos;

  private long evaluationCount;
  private long evaluatedAtNanos;
  private long evaluatedCommitIndex;

  HandoverPolicy(LinkMonitor links, long nowNanos) {
    this.links = links;
    toleratedDelayNanos = 2.0 * links.coordinatorDelayNanos;
    evaluatedAtNanos = nowNanos;
  }

  /** Returns the host to hand over to now, or {@link Consensus#NO_HOST}. */
  int selectSuccessor(Collection<FollowerProgress> followers, long commitIndex, long nowNanos) {
    if (nowNanos - evaluatedAtNanos < links.intervalNanos) {
      return Consensus.NO_HOST;
    }
    links.recordCoordinatorDelay(links.quorumDelayNanos);
    int bestHost = Consensus.NO_HOST;
    long bestDelayNanos = Long.MAX_VALUE;
    boolean isDue = false;
    for (FollowerProgress follower : followers) {
      ControlMessage.Ping ping = links.findRecentPing(follower.host, nowNanos);
      if (ping != null
          && ping.linkCount() >= links.linkCount
          && follower.voter
          && follower.matchIndex >= evaluatedCommitIndex) {
        isDue |= addAdvantage(follower.host, ping.quorumDelayNanos());
        if (ping.quorumDelayNanos() < bestDelayNanos) {
          bestHost = follower.host;
          bestDelayNanos = ping.quorumDelayNanos();
        }
      }
    }
    evaluatedAtNanos = nowNanos;
    evaluatedCommitIndex = commitIndex;
    boolean hasProvedFast =
        ++evaluationCount >= STEP_COUNT
            && bestHost != Consensus.NO_HOST
            && getAdvantageNanos(bestDelayNanos) <= 0;
    toleratedDelayNanos *= hasProvedFast ? 0.5 : TOLERANCE_DECAY;
    return isDue ? bestHost : Consensus.NO_HOST;
  }

  /** Returns whether the host's advantage now justifies a handover. */
  private boolean addAdvantage(int host, long delayNanos) {
    jitterNanos[host] += (Math.abs(delayNanos - lastDelayNanos[host]) - jitterNanos[host]) / 4;
    lastDelayNanos[host] = delayNanos;
    long stepNanos =
        getAdvantageNanos(
            Math.max(delayNanos + JITTER_FACTOR * jitterNanos[host], (long) toleratedDelayNanos));
    advantageNanos[host] = Math.max(0, advantageNanos[host] + Math.min(stepNanos, MAX_STEP_NANOS));
    return advantageNanos[host] >= STEP_COUNT * MAX_STEP_NANOS;
  }

  private long getAdvantageNanos(long delayNanos) {
    return (long) (links.quorumDelayNanos - MARGIN_FACTOR * delayNanos - MARGIN_NANOS);
  }
}
