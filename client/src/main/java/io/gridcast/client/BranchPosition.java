package io.gridcast.client;

import io.gridcast.client.internal.lease.CellClock;
import io.gridcast.wormhole.api.Fork;
import java.util.List;

/**
 * A log entry that a client has seen, within one history.
 *
 * @param branchMicros the {@link Fork#startMicros} of the entry's branch or of an ancestor, or 0
 * @param timestampMicros the entry's agreed time. It dates the entry to a descendant of that
 *     branch. In a cursor, the id of an ancestor that holds the entry may replace it.
 */
public record BranchPosition(long branchMicros, long logIndex, long timestampMicros) {
  /** The start of the log, which no fork withdraws. */
  public static final BranchPosition START = new BranchPosition(0, 0, 0);

  /** Returns the id of the branch whose forks are {@code forks}. */
  public static long getBranchMicros(List<Fork> forks) {
    return forks.isEmpty() ? 0 : forks.get(forks.size() - 1).startMicros();
  }

  /**
   * Returns whether the branch whose most recent forks are {@code forks} lacks this entry, or may
   * lack it because of a fork that is no longer listed.
   */
  public boolean isWithdrawn(List<Fork> forks) {
    int branchIndex = forks.stream().map(Fork::startMicros).toList().lastIndexOf(branchMicros);
    boolean isUnlisted =
        forks.size() == Fork.MAX_COUNT
            ? branchMicros > forks.get(0).startMicros()
                || (logIndex > 0 && timestampMicros < forks.get(0).startMicros())
            : branchMicros != 0;
    return (branchIndex < 0 && isUnlisted)
        || forks.stream()
            .skip(branchIndex + 1L)
            .anyMatch(fork -> logIndex > fork.lastIndex() && timestampMicros < fork.startMicros());
  }

  /**
   * Returns whether only its time can place this entry on a descendant of its branch. That time
   * proves nothing if the descendant began under wall clocks that were behind.
   */
  public boolean dependsOnClocks(List<Fork> forks) {
    return !resolveBranch(forks).equals(this);
  }

  /** Also compares an entry that depends on clocks with {@code end}, which was committed later. */
  public boolean isWithdrawn(List<Fork> forks, BranchPosition end) {
    return isWithdrawn(forks)
        || (dependsOnClocks(forks)
            && (logIndex > end.logIndex
                || timestampMicros > end.timestampMicros + CellClock.MAX_STEP_MICROS));
  }

  /**
   * Returns this entry, which was read on the branch of {@code forks}, with the id of the branch
   * that committed it. A backup of a sibling branch lists no fork by which to date the entry.
   */
  public BranchPosition resolveBranch(List<Fork> forks) {
    for (int index = forks.size() - 1; index >= 0; index--) {
      Fork fork = forks.get(index);
      if (fork.startMicros() <= branchMicros) {
        break;
      }
      if (logIndex > fork.lastIndex()) {
        return withBranch(fork.startMicros());
      }
    }
    return this;
  }

  public BranchPosition withBranch(long value) {
    return new BranchPosition(value, logIndex, timestampMicros);
  }

  public BranchPosition withTimestamp(long value) {
    return new BranchPosition(branchMicros, logIndex, value);
  }

  /** Returns this entry for a position that no ancestor of its branch is known to hold. */
  public BranchPosition withoutAncestor() {
    return logIndex == 0 ? this : withTimestamp(Math.max(timestampMicros, branchMicros));
  }
}
