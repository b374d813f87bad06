package io.gridcast.wormhole.admin;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.View;
import java.util.List;
import java.util.Optional;

/**
 * One shard, as committed in the cell log. Times are microseconds since the Unix epoch.
 *
 * @param throttled whether batches are held back because the shard stopped checkpointing
 * @param stalled whether the shard has a quorum of members, and yet cannot serve its clients
 * @param applications the application versions that its retained entries need; the last is active
 * @param rebuildingSlot a slot whose rebuild is under way and not overdue, or -1
 * @param nextTurnMicros when the next planned rebuild is due, or 0 without a schedule
 * @param local what this host alone knows about its replica
 * @param localSuccessor the same for the successor in its slot, while that runs
 */
public record ShardStatus(
    int shard,
    View view,
    long lastIndex,
    long checkpointIndex,
    boolean throttled,
    boolean stalled,
    List<Digest> applications,
    int rebuildingSlot,
    long nextTurnMicros,
    List<Slot> slots,
    LocalStatus local,
    Optional<LocalStatus> localSuccessor) {
  /**
   * One slot.
   *
   * @param incarnation the last incarnation that was started, other than as the present successor
   * @param endpoint the endpoint of that incarnation
   * @param ageMillis the time since the first start on that incarnation's directory
   * @param rebuildCount how many rebuilds of the slot have begun
   * @param rebuildKind the kind of its unfinished rebuild, or {@code NONE}
   * @param suspicion why the slot awaits a reactive rebuild, or empty
   * @param isRebuildRequested whether an operator's order is waiting
   * @param image the image of that incarnation, or {@link Digest#ZERO} before the first
   * @param fallbackImage the image that it returns to if a rollout stops
   * @param progress meaningful only while that incarnation runs
   */
  public record Slot(
      int slot,
      Member.State state,
      long incarnation,
      long ageMillis,
      long rebuildCount,
      RebuildKind rebuildKind,
      String suspicion,
      boolean isRebuildRequested,
      boolean overdue,
      Digest image,
      Digest fallbackImage,
      Progress progress,
      int endpoint,
      Optional<Successor> successor) {}

  /**
   * The replica that is being built beside a slot's instance, on the other endpoint.
   *
   * @param incarnation its last incarnation that was started, or 0
   * @param ageMillis the time since the first start on its directory
   */
  public record Successor(long incarnation, long ageMillis, Digest image, Progress progress) {}
}
