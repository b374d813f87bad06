package io.gridcast.client.internal.lease;

import io.gridcast.client.BranchPosition;
import io.gridcast.protocol.GroupOrigin.EarlierHistory;
import io.gridcast.wormhole.api.Fork;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A branch of a log, with its most recent ancestors. It alone decides whether a position is
 * withdrawn. See {@code model/branches.pml}.
 *
 * @param forks oldest first
 * @param earlierHistories those that restores have left, oldest first
 */
public record BranchTable(List<Fork> forks, List<EarlierHistory> earlierHistories) {
  static final BranchTable ROOT = new BranchTable(List.of(), List.of());

  private static final int ROOT_INDEX = -1;
  private static final int UNLISTED_INDEX = -2;

  public long getBranchId() {
    return Fork.getBranchId(forks);
  }

  /** Returns whether the table may have dropped forks. */
  public boolean isFull() {
    return forks.size() == Fork.MAX_COUNT;
  }

  /** Returns the position of this branch's entry at {@code logIndex}. */
  public BranchPosition locateEntry(long logIndex, long timestampMicros) {
    // The root of each history has the same id, so no branch before a restore may be named.
    int oldestIndex = isFull() ? 0 : ROOT_INDEX;
    if (!earlierHistories.isEmpty()) {
      Fork restore = earlierHistories.get(earlierHistories.size() - 1).end();
      oldestIndex = Math.max(oldestIndex, findIndex(restore.id()));
    }
    int index = forks.size() - 1;
    while (index > oldestIndex && logIndex <= forks.get(index).lastIndex()) {
      index--;
    }
    long commitBranchId = index == ROOT_INDEX ? Fork.ROOT_ID : forks.get(index).id();
    return new BranchPosition(getBranchId(), logIndex, timestampMicros, commitBranchId);
  }

  /** Returns whether this branch has the entry that {@code branchId} has at {@code logIndex}. */
  public boolean containsEntry(long branchId, long logIndex) {
    int index = findIndex(branchId);
    if (index == UNLISTED_INDEX) {
      return branchId == Fork.ROOT_ID && logIndex == 0;
    }
    return forks.stream().skip(index + 1L).allMatch(fork -> logIndex <= fork.lastIndex());
  }

  public boolean containsPosition(BranchPosition position) {
    BranchPosition exact = ReleasedPositions.resolvePosition(position, forks);
    return containsEntry(exact.branchId(), exact.logIndex())
        || containsEntry(exact.commitBranchId(), exact.logIndex());
  }

  /** Returns the earlier history whose log had {@code position}, or null for the current one. */
  public @Nullable EarlierHistory findEarlierHistory(BranchPosition position) {
    BranchPosition exact = ReleasedPositions.resolvePosition(position, forks);
    int readIndex = findIndex(exact.branchId());
    int index = readIndex != UNLISTED_INDEX ? readIndex : findIndex(exact.commitBranchId());
    return earlierHistories.stream()
        .filter(history -> index < findIndex(history.end().id()))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code position}, which was read in the current history, is still valid. */
  public boolean containsCurrentPosition(BranchPosition position) {
    return containsPosition(position) && findEarlierHistory(position) == null;
  }

  private int findIndex(long branchId) {
    for (int index = forks.size() - 1; index >= 0; index--) {
      if (forks.get(index).id() == branchId) {
        return index;
      }
    }
    return branchId == Fork.ROOT_ID && !isFull() ? ROOT_INDEX : UNLISTED_INDEX;
  }
}
