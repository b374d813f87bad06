package io.gridcast.grid.client;

import io.gridcast.api.ClientId;
import io.gridcast.client.StreamCursor;
import io.gridcast.grid.message.PointRange;
import io.gridcast.protocol.StreamId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The positions of all groups of a subscription, with the progress of their snapshots. It is
 * immutable. Save {@link #toString}, which has about 20 characters for each group.
 */
public final class FleetCursor {
  static final long NO_SNAPSHOT = 0;

  /** Has no position, so each group starts as the {@link FleetSelection} says. */
  public static final FleetCursor START = new FleetCursor(NO_SNAPSHOT, List.of(), List.of(), null);

  private static final Comparator<GroupPosition> BY_GROUP =
      Comparator.comparingInt(position -> position.stream().group());

  /** Identifies the filter for which the snapshots were taken. */
  private final long snapshotId;

  /** In ascending order of their groups. */
  private final List<GroupPosition> positions;

  /** The groups whose last report was {@link FleetEvent.Unreachable}. */
  private final List<Integer> unreachableGroups;

  /** Null unless the subscription has a snapshot, and only some of its groups have started. */
  private final @Nullable SubscriptionStart start;

  FleetCursor(
      long snapshotId,
      List<GroupPosition> positions,
      List<Integer> unreachableGroups,
      @Nullable SubscriptionStart start) {
    this.start = start;
    this.unreachableGroups = unreachableGroups;
    this.snapshotId = snapshotId;
    this.positions = positions;
  }

  /** Returns a cursor that has only the position of one group. */
  public static FleetCursor ofStream(StreamCursor cursor) {
    return START.withPosition(new GroupPosition(cursor, null, false));
  }

  /**
   * Reads the result of {@link #toString}, or the text of a {@link StreamCursor} of any release.
   *
   * @throws IllegalArgumentException if {@code text} is neither, or is damaged
   */
  public static FleetCursor parse(String text) {
    String stripped = text.strip();
    return stripped.matches("v[123]/\\p{Graph}{1,300}")
        ? ofStream(StreamCursor.parse(stripped))
        : FleetCursorFormat.parseCursor(stripped);
  }

  @Override
  public String toString() {
    return FleetCursorFormat.formatCursor(snapshotId, positions, unreachableGroups, start);
  }

  /** Any other cursor is from a subscription, even if no group had started by then. */
  @SuppressWarnings("ReferenceEquality")
  boolean isStart() {
    return this == START;
  }

  /** Returns the number of the next event of {@code group}, or 0 if that has not started. */
  public long getNextSequence(int group) {
    GroupPosition position = findPosition(group);
    return position == null ? 0 : position.stream().nextSequence();
  }

  @Nullable GroupPosition findPosition(int group) {
    return positions.stream()
        .filter(position -> position.stream().group() == group)
        .findFirst()
        .orElse(null);
  }

  boolean hasPositions(Set<Integer> groups) {
    return positions.stream().filter(each -> groups.contains(each.stream().group())).count()
        == groups.size();
  }

  FleetCursor withPosition(GroupPosition position) {
    List<GroupPosition> copy = new ArrayList<>(positions);
    int index = Collections.binarySearch(copy, position, BY_GROUP);
    if (index >= 0) {
      copy.set(index, position);
    } else {
      copy.add(-index - 1, position);
    }
    return new FleetCursor(snapshotId, copy, unreachableGroups, start);
  }

  @Nullable SubscriptionStart findStart() {
    return start;
  }

  FleetCursor withStart(@Nullable SubscriptionStart value) {
    return new FleetCursor(snapshotId, positions, unreachableGroups, value);
  }

  boolean isUnreachable(int group) {
    return unreachableGroups.contains(group);
  }

  FleetCursor withReachability(int group, boolean isReachable) {
    List<Integer> groups = new ArrayList<>(unreachableGroups);
    groups.removeIf(other -> other == group);
    if (!isReachable) {
      groups.add(group);
    }
    return new FleetCursor(snapshotId, positions, groups, start);
  }

  /** A snapshot for another filter may lack points, so each group then takes a new one. */
  FleetCursor withSnapshotId(long id) {
    PointRange unlisted = id == NO_SNAPSHOT ? null : PointRange.ALL;
    return id == snapshotId && !isStart()
        ? this
        : new FleetCursor(
            id,
            positions.stream()
                .map(position -> new GroupPosition(position.stream(), unlisted, false))
                .toList(),
            unreachableGroups,
            start);
  }

  /**
   * Throws {@link IllegalArgumentException} if the positions are of another deployment or stream.
   */
  void checkStream(String deployment, ClientId client, StreamId stream) {
    for (GroupPosition position : positions) {
      StreamCursor saved = position.stream();
      if (stream == StreamId.OUTBOX && !saved.client().equals(client)) {
        throw new IllegalArgumentException(
            "the cursor has client=" + saved.client() + ", expected " + client);
      }
      if (!saved.deployment().equals(deployment) || saved.stream() != stream) {
        throw new IllegalArgumentException(
            "the cursor has deployment=%s and stream=%s, expected %s and %s"
                .formatted(saved.deployment(), saved.stream(), deployment, stream));
      }
    }
  }
}
