package io.gridcast.wormhole.admin;

import io.gridcast.wormhole.api.DataFileWatcher;
import java.util.List;

/**
 * The cell as one wormhole's core sees it. It is current only while {@link LogStatus#isCurrent}
 * holds.
 *
 * @param exposureBoundMillis the longest that a compromise lasts, or 0 without a schedule
 * @param alarms the conditions that need an operator now, most of which {@code AdminClient} adds
 */
public record CellStatus(
    LogStatus log,
    long rebuildIntervalMillis,
    long rebuildDeadlineMillis,
    long exposureBoundMillis,
    RolloutStatus rollout,
    List<Alarm> alarms,
    List<ShardStatus> shards,
    Diagnostics diagnostics) {
  /** An active alarm. {@code shard} and {@code slot} are -1 where they do not apply. */
  public record Alarm(AlarmType type, int shard, int slot, String message) {
    /** Returns the alarm for data files that are not intact. */
    public static Alarm createForFiles(DataFileWatcher.State state, int shard, int slot) {
      return state == DataFileWatcher.State.RESTORED
          ? new Alarm(
              AlarmType.FILES_RESTORED,
              shard,
              slot,
              "data files were deleted or replaced, and have been written again")
          : new Alarm(
              AlarmType.FILES_LOST,
              shard,
              slot,
              "data files were deleted or changed; a restart would not find their content");
    }
  }

  /** What an alarm is about. */
  public enum AlarmType {
    FORK,
    NO_COORDINATOR,
    HOST_UNREACHABLE,
    CLOCK_SKEW,
    OVERDUE,

    EXPOSURE_EXCEEDED,
    CRASH_LOOP,
    RESOURCE_LIMIT,
    DISK_LOW,
    FILES_LOST,
    FILES_RESTORED,
    IMAGE_REFUSED,
    ROLLOUT_HALTED,
    DIVERGED,
    REPLICA_DIVERGED,
    APPLICATION_FAILED,
    STALLED,
    THROTTLED,
    TRANSFER_TOO_SLOW,
    STALL_UNDECIDED,
    DIVERGENCE_UNDECIDED,
    DATA_MISSING,
    GROUP_PAUSED
  }
}
