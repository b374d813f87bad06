package io.gridcast.client.internal.lease;

import io.gridcast.client.BranchPosition;
import io.gridcast.wormhole.api.Fork;
import java.util.List;

/**
 * Reads the positions in the stored cursors of releases before 0.5.0. Such a position may name an
 * ancestor of its branch, so only its time can place it among the forks of those releases.
 */
public final class ReleasedPositions {
  private ReleasedPositions() {}

  /**
   * Returns the position with the fields of a stored cursor. A branch that began after the entry is
   * the one on which it was read. The time is then the event's, or else an ancestor's id.
   */
  public static BranchPosition createPosition(
      long branchId, long logIndex, long timestampMicros, long eventMicros) {
    if (logIndex == 0 || timestampMicros >= branchId) {
      return new BranchPosition(branchId, logIndex, timestampMicros);
    }
    long commitBranchId = timestampMicros == eventMicros ? branchId : timestampMicros;
    return new BranchPosition(branchId, logIndex, timestampMicros, commitBranchId);
  }

  /** Returns whether only its time places {@code position} on a descendant of its branch. */
  public static boolean dependsOnClocks(BranchPosition position, List<Fork> forks) {
    return resolvePosition(position, forks).branchId() != position.branchId();
  }

  /** Returns whether a position that depends on clocks follows {@code end}, a later entry. */
  public static boolean isAhead(BranchPosition position, List<Fork> forks, BranchPosition end) {
    return dependsOnClocks(position, forks)
        && (position.logIndex() > end.logIndex()
            || position.timestampMicros() > end.timestampMicros() + CellClock.MAX_STEP_MICROS);
  }

  /** Returns {@code position} as an exact one. No time reaches a random id. */
  static BranchPosition resolvePosition(BranchPosition position, List<Fork> forks) {
    if (position.isExact()) {
      return position;
    }
    long branchId = position.branchId();
    long logIndex = position.logIndex();
    long micros = position.timestampMicros();
    int index = forks.stream().map(Fork::id).toList().lastIndexOf(branchId);
    boolean isFull = forks.size() == Fork.MAX_COUNT;
    if (index < 0 && isFull && branchId < forks.get(0).id()) {
      if (logIndex == 0 ? branchId != Fork.ROOT_ID : micros >= forks.get(0).id()) {
        index = 0;
        branchId = forks.get(0).id();
      }
    }
    if (index >= 0 || (branchId == Fork.ROOT_ID && !isFull)) {
      for (Fork fork : forks.subList(index + 1, forks.size())) {
        if (logIndex > fork.lastIndex()) {
          if (micros < fork.id()) {
            break;
          }
          branchId = fork.id();
        }
      }
    }
    return new BranchPosition(branchId, logIndex, micros, branchId);
  }
}
