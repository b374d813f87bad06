package io.gridcast.replica;

import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.concurrent.TimeUnit;

/** Tells the wormhole, once a tick, whether this member can serve its clients. */
final class HeartbeatSender {
  private static final long BLOCKED_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final ReplicaContext context;
  private long appliedMessageCount;
  private long lastProgressNanos;

  HeartbeatSender(ReplicaContext context) {
    this.context = context;
  }

  /**
   * Judges ordering by this member's own proposals: in a working group they commit, whereas a
   * hostile client's request need not.
   */
  void sendHeartbeat(
      boolean hearsQuorum, boolean hasOpenProposal, long backlogStartNanos, long nowNanos) {
    long messageCount = context.getCounters().get(ReplicaCounter.APPLIED_MESSAGES);
    if ((hearsQuorum && !hasOpenProposal) || messageCount != appliedMessageCount) {
      lastProgressNanos = nowNanos;
    }
    appliedMessageCount = messageCount;
    boolean isBlocked =
        nowNanos - Math.min(lastProgressNanos, backlogStartNanos) > BLOCKED_AFTER_NANOS;
    if (context.isMember()) {
      context.getPorts().wormhole().send(new WormholeCall.Heartbeat(isBlocked));
    }
  }
}
