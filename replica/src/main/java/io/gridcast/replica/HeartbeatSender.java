package io.gridcast.replica;

import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.storage.ShardStore;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells the wormhole, once a tick, whether this member can serve its clients, or this joiner makes
 * progress.
 */
final class HeartbeatSender {
  private static final long BLOCKED_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long JOINER_BLOCKED_AFTER_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ReplicaContext context;
  private ShardStore.@Nullable Statistics lastStatistics;
  private long appliedMessageCount;
  private long lastProgressNanos;

  HeartbeatSender(ReplicaContext context) {
    this.context = context;
  }

  /**
   * Judges ordering by this member's own proposals and records: in a working group they commit,
   * whereas a hostile client's request need not.
   */
  void sendHeartbeat(
      boolean hearsQuorum, boolean awaitsCommit, long backlogStartNanos, long nowNanos) {
    long messageCount = context.getCounters().get(ReplicaCounter.APPLIED_MESSAGES);
    ShardStore.Statistics statistics = context.getPorts().shardStore().getStatistics();
    boolean isWorking =
        context.isMember()
            ? hearsQuorum && !awaitsCommit
            : backlogStartNanos == Long.MAX_VALUE || !statistics.equals(lastStatistics);
    lastStatistics = statistics;
    if (isWorking || messageCount != appliedMessageCount) {
      lastProgressNanos = nowNanos;
    }
    appliedMessageCount = messageCount;
    boolean isBlocked =
        context.isMember()
            ? nowNanos - Math.min(lastProgressNanos, backlogStartNanos) > BLOCKED_AFTER_NANOS
            : nowNanos - lastProgressNanos > JOINER_BLOCKED_AFTER_NANOS;
    context
        .getPorts()
        .wormhole()
        .send(new WormholeCall.Heartbeat(isBlocked, statistics.stateBytes()));
  }
}
