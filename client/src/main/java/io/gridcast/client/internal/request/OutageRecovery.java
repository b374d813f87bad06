package io.gridcast.client.internal.request;

import io.gridcast.client.internal.link.ReplicaLinks;
import io.gridcast.wormhole.api.Thresholds;
import java.util.concurrent.TimeUnit;

/**
 * Keeps small what a client sends when an outage ends, since many clients then do so together. A
 * vote for a request that too few members have takes the room of the connected clients' requests.
 * See journal/reconnection.md.
 */
final class OutageRecovery {
  /** Beyond one retransmission timeout. Later messages can then share few requests. */
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A backlog of this age is late anyway. */
  private static final long MIN_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The first retransmission of a SYN. */
  private static final long QUORUM_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A quorum may include hostile members, so the others get this long too. */
  private static final long MEMBERS_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ReplicaLinks links;

  /** The slots that have become active, and lack the open requests. */
  private int owedMask;

  private long deadlineNanos = Long.MAX_VALUE;

  OutageRecovery(ReplicaLinks links) {
    this.links = links;
  }

  /**
   * Returns whether no member has been heard for long, despite a request of {@code sentAtNanos}.
   */
  boolean isCutOff(long sentAtNanos, long nowNanos) {
    return nowNanos - sentAtNanos > SILENCE_NANOS
        && links.getHeardMask(nowNanos - SILENCE_NANOS) == 0;
  }

  /** {@code backlogNanos} is the age of the oldest unanswered message. */
  void addSlots(int slotMask, long backlogNanos, long nowNanos) {
    owedMask |= slotMask;
    int activeMask = links.getActiveMask();
    if (!isWaiting()
        && backlogNanos > MIN_BACKLOG_NANOS
        && Integer.bitCount(activeMask & ~slotMask) < Thresholds.MATCHING_COPIES) {
      deadlineNanos = nowNanos + QUORUM_TIMEOUT_NANOS;
    }
    if (isWaiting() && Integer.bitCount(activeMask) >= Thresholds.QUORUM) {
      deadlineNanos = Math.min(deadlineNanos, nowNanos + MEMBERS_TIMEOUT_NANOS);
    }
  }

  /** Returns the slots that must get the open requests now. Nothing urgent waits. */
  int takeSlots(boolean hasUrgentMessage, long nowNanos) {
    if (isWaiting() && !hasUrgentMessage && nowNanos < deadlineNanos && !links.areAllActive()) {
      return 0;
    }
    int slotMask = owedMask & links.getActiveMask();
    owedMask = 0;
    deadlineNanos = Long.MAX_VALUE;
    return slotMask;
  }

  /** Returns whether no request may be sent, until at most {@link #getDeadlineNanos}. */
  boolean isWaiting() {
    return deadlineNanos != Long.MAX_VALUE;
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }
}
