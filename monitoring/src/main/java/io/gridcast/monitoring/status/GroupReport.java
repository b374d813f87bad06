package io.gridcast.monitoring.status;

import io.gridcast.base.Digest;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.replica.GroupCounters;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One group, from the most advanced wormhole of its cell that answered.
 *
 * @param committed the group's shard, whose view and replicas all of its groups share
 * @param logState the view may be stale unless this is {@code CURRENT}
 * @param replicas the slots in order
 */
public record GroupReport(
    int cell,
    int group,
    ShardStatus committed,
    CellLogState logState,
    FaultTolerance tolerance,
    List<ReplicaReport> replicas,
    List<CellStatus.Alarm> alarms,
    Map<Integer, GroupCounters> countersBySlot) {
  public int getGroup() {
    return group;
  }

  public int getShard() {
    return committed.shard();
  }

  /**
   * Returns the replica's own word for this group. A counter that {@link GroupCounters} lacks is
   * that of the whole shard.
   */
  public long getCounter(ReplicaReport replica, ReplicaCounter counter) {
    long shardValue = replica.getCounter(counter);
    GroupCounters counters =
        countersBySlot.getOrDefault(
            replica.committed().slot(), new GroupCounters(group, 0, 0, 0, 0, 0, ""));
    // The shard's sums begin at 0 with each incarnation, while its predecessor's file may remain.
    return switch (counter) {
      case APPLIED_MESSAGES -> Math.min(shardValue, counters.appliedMessages());
      case LATE_REQUESTS -> Math.min(shardValue, counters.lateRequests());
      case LATENCY_P50_MICROS -> counters.latencyP50Micros();
      case LATENCY_P99_MICROS -> counters.latencyP99Micros();
      case STATE_BYTES -> counters.stateBytes();
      default -> shardValue;
    };
  }

  public boolean isCurrent() {
    return logState == CellLogState.CURRENT;
  }

  /** Returns whether the group is known to serve its clients. */
  public boolean isServing() {
    return getHealth().compareTo(Health.DEGRADED) <= 0;
  }

  /** A wormhole keeps a replica's last report, however old, and a stall completes no request. */
  public boolean hasCurrentLatency(ReplicaReport replica) {
    return isServing()
        && replica.isMember()
        && replica.local() != null
        && replica.committed().progress() != Progress.SILENT;
  }

  /** Returns the (f+1)-th highest of the members' current reports of a latency counter. */
  public @Nullable Long findLatency(ReplicaCounter counter) {
    return ReplicaReport.findCorroboratedValue(
        replicas.stream()
            .filter(this::hasCurrentLatency)
            .map(replica -> Math.max(0, getCounter(replica, counter))));
  }

  public int getMemberCount() {
    return (int) replicas.stream().filter(ReplicaReport::isMember).count();
  }

  /** Returns the active application version, or {@link Digest#ZERO} before the first view. */
  public Digest getApplication() {
    List<Digest> versions = committed.applications();
    return versions.isEmpty() ? Digest.ZERO : versions.get(versions.size() - 1);
  }

  public int getActiveMemberCount() {
    return (int) replicas.stream().filter(ReplicaReport::isActive).count();
  }

  /** Returns how many more members may stop before the group does. */
  public int getSpareMemberCount() {
    return Math.max(0, tolerance.countWorkingMembers(Set.of()) - Thresholds.QUORUM);
  }

  /** Returns how many more members may fail or turn hostile. */
  public int getTolerableFaultCount() {
    return isShardStopped() ? 0 : tolerance.countTolerableFaults();
  }

  /** Like {@link #getTolerableFaultCount}, but null if the group's state is unknown. */
  public @Nullable Integer findTolerableFaultCount() {
    return logState == CellLogState.UNKNOWN ? null : getTolerableFaultCount();
  }

  /** It takes the word of 3 replicas, or of all whose counters are at hand. */
  private boolean isPaused() {
    long pausedCount = countersBySlot.values().stream().filter(GroupCounters::isPaused).count();
    return pausedCount > 0
        && pausedCount >= Math.min(Thresholds.MATCHING_COPIES, countersBySlot.size());
  }

  boolean isShardStopped() {
    return getMemberCount() < Thresholds.QUORUM || committed.stalled() || committed.throttled();
  }

  /** Unlike {@link #getHealth}, it describes the whole shard, and so ignores this group's pause. */
  public boolean isShardStoppedOrDiverged() {
    return logState == CellLogState.STOPPED
        || (isCurrent() && isShardStopped())
        || alarms.stream().anyMatch(alarm -> alarm.type() == CellStatus.AlarmType.DIVERGED);
  }

  public Health getHealth() {
    if (logState == CellLogState.UNKNOWN) {
      return Health.UNKNOWN;
    }
    if (!isCurrent() || isShardStopped() || isPaused()) {
      return Health.UNAVAILABLE;
    }
    int absentCount = Thresholds.SLOT_COUNT - getMemberCount();
    if (!alarms.isEmpty()
        || getTolerableFaultCount() < Thresholds.MAX_HOSTILE
        || absentCount > Thresholds.MAX_REBUILDING
        || replicas.stream().anyMatch(replica -> !replica.isMember() && !replica.isRebuilding())) {
      return Health.DEGRADED;
    }
    boolean hasSuccessor = replicas.stream().anyMatch(replica -> replica.successor() != null);
    return absentCount == 0 && !hasSuccessor ? Health.HEALTHY : Health.REBUILDING;
  }
}
