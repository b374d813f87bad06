package io.gridcast.wormhole.admin;

import java.util.List;

/**
 * The cell as one wormhole's core sees it. It is current only while there is a coordinator.
 *
 * @param exposureBoundMillis the longest that a compromise lasts, or 0 without a schedule
 * @param alarms the conditions that need an operator now
 */
public record CellStatus(
    LogStatus log,
    long rebuildIntervalMillis,
    long rebuildDeadlineMillis,
    long exposureBoundMillis,
    RolloutStatus rollout,
    List<Alarm> alarms,
    List<GroupStatus> groups) {
  /** An active alarm. {@code group} and {@code slot} are -1 where they do not apply. */
  public record Alarm(AlarmType type, int group, int slot, String message) {}

  /** What an alarm is about. */
  public enum AlarmType {
    FORK,
    NO_COORDINATOR,
    HOST_UNREACHABLE,
    CLOCK_SKEW,
    OVERDUE,
    REBUILD_SKIPPED,
    EXPOSURE_EXCEEDED,
    CRASH_LOOP,
    IMAGE_REFUSED,
    ROLLOUT_HALTED,
    STALLED,
    THROTTLED
  }
}
