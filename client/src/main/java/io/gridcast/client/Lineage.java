package io.gridcast.client;

import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Fork;
import java.util.List;

/**
 * The branch on which a listener reads, with its ancestors. A cursor names the branch that
 * committed its entry, so that a backup from before a later cold start still covers it.
 *
 * @param oldestBranchMicros the oldest branch to which a cursor goes back
 */
record Lineage(List<Fork> forks, long oldestBranchMicros) {
  /** Leaves each entry's branch unchanged. */
  static final Lineage UNKNOWN = new Lineage(List.of(), Long.MAX_VALUE);

  /**
   * A cursor is refused once its branch has left the list of forks, so it goes back only so far.
   */
  private static final int MAX_ANCESTOR_COUNT = 16;

  /** An outbox cursor never goes back, since {@link OutboxBinding} compares its branch. */
  static Lineage create(GroupLog log, StreamId stream) {
    List<Fork> forks = log.getForks();
    int oldestIndex = forks.size() - 1 - MAX_ANCESTOR_COUNT;
    long oldestMicros = oldestIndex < 0 ? 0 : forks.get(oldestIndex).startMicros();
    return new Lineage(
        forks,
        stream == StreamId.OUTBOX
            ? Long.MAX_VALUE
            : Math.max(oldestMicros, log.getOrigin().getRestoreMicros()));
  }

  /** Returns {@code entry}, which this branch holds, with the branch that committed it. */
  BranchPosition resolveEntry(BranchPosition entry) {
    return entry
        .withBranch(Math.min(entry.branchMicros(), oldestBranchMicros))
        .resolveBranch(forks);
  }

  /** The same for a listener's start, unless its position may lie beyond its entry. */
  StreamCursor resolveStart(StreamCursor start) {
    BranchPosition entry = start.lastEntry();
    return entry.logIndex() > 0 && entry.timestampMicros() == start.maxPreviousMicros()
        ? start.withLastEntry(resolveEntry(entry))
        : start;
  }
}
