package io.gridcast.client.internal.stream;

import io.gridcast.client.BranchPosition;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.internal.lease.GroupLog;
import io.gridcast.wormhole.api.Fork;
import java.util.List;

/**
 * The branch on which a listener reads, with its ancestors. A cursor names that branch, so that it
 * lasts for {@link Fork#MAX_COUNT} further forks. If an ancestor committed its entry, it names that
 * one as its entry's time, so that a backup from before the later branch still covers it.
 *
 * @param oldestBranchMicros the oldest ancestor that is listed and belongs to the current history
 */
public record Lineage(List<Fork> forks, long oldestBranchMicros) {
  /** Leaves each entry unchanged. */
  public static final Lineage UNKNOWN = new Lineage(List.of(), Long.MAX_VALUE);

  static Lineage create(GroupLog log) {
    List<Fork> forks = log.getForks();
    long oldestListedMicros = forks.size() == Fork.MAX_COUNT ? forks.get(0).startMicros() : 0;
    return new Lineage(forks, Math.max(oldestListedMicros, log.getOrigin().getRestoreMicros()));
  }

  /** Returns {@code entry}, which this branch holds, with the branch that committed it. */
  public BranchPosition resolveEntry(BranchPosition entry) {
    BranchPosition resolved = entry.resolveBranch(forks);
    long committingMicros =
        entry.withBranch(oldestBranchMicros).resolveBranch(forks).branchMicros();
    return committingMicros < resolved.branchMicros()
        ? resolved.withTimestamp(committingMicros)
        : resolved;
  }

  /** The same for a listener's start, unless its position may lie beyond its entry. */
  StreamCursor resolveStart(StreamCursor start) {
    BranchPosition entry = start.lastEntry();
    if (entry.logIndex() > 0 && entry.timestampMicros() == start.maxPreviousMicros()) {
      return start.withLastEntry(resolveEntry(entry));
    }
    // The first branch of each history has the id 0, so an ancestor must not outlast a restore.
    return entry.timestampMicros() < oldestBranchMicros
        ? start.withLastEntry(entry.withoutAncestor())
        : start;
  }
}
