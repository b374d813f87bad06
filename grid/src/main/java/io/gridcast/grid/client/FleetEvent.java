package io.gridcast.grid.client;

import io.gridcast.grid.message.SubstationPoint;
import io.gridcast.protocol.Event;
import io.gridcast.wormhole.api.View;

/** What a {@link FleetListener} receives. One group's events are in order; groups interleave. */
public sealed interface FleetEvent {
  int group();

  /** An event of the group's stream. Do not act on one that {@code isExpired}. */
  record Change(int group, Event event, boolean isExpired) implements FleetEvent {}

  /** A view, at its position in the group stream. */
  record ViewChange(int group, Event event, View view) implements FleetEvent {}

  /**
   * A point of the snapshot. Exactly its later changes follow. With {@code hasDeadline}, it is
   * topical until {@code topicalMillis} after its timestamp, or until a later heartbeat's deadline.
   * If that had passed, it is not topical, and is given again after the next heartbeat.
   */
  record Point(int group, SubstationPoint point, boolean hasDeadline, long topicalMillis)
      implements FleetEvent {
    public Point(int group, SubstationPoint point) {
      this(group, point, false, 0);
    }
  }

  /** All of the group's points have been given. */
  record SnapshotEnd(int group) implements FleetEvent {}

  /**
   * The stream dropped these events before they were read. A snapshot is then taken again. If a
   * saved cursor lacks the group, it covers all earlier events, since any of them may be missed.
   */
  record Gap(int group, long firstMissing, long nextSequence) implements FleetEvent {}

  /**
   * A restore, a replay or a format may have withdrawn earlier events. The group continues at its
   * oldest retained event, and a snapshot is taken again.
   */
  record HistoryChange(int group) implements FleetEvent {}

  /** The group does not answer, so its points may be outdated. The client keeps trying. */
  record Unreachable(int group, String reason) implements FleetEvent {}

  /** The group continues from where it became unreachable, unless the filter no longer needs it. */
  record Reachable(int group) implements FleetEvent {}

  /** The group is no longer followed, for example because the credential is revoked. */
  record Failure(int group, String reason) implements FleetEvent {}
}
