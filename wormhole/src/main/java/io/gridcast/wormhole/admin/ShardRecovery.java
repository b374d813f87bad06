package io.gridcast.wormhole.admin;

import java.util.Map;

/**
 * What an operator's order can do for a shard whose committed data no running replica supplies.
 *
 * @param missingIndexes for each slot of a reachable host, the first entry that its replicas cannot
 *     obtain, or 0 if they report none. A missing checkpoint has its own index.
 * @param keptIndex the last entry that {@code TRUNCATE_LOG} keeps, and otherwise the index of the
 *     checkpoint that joiners restore
 * @param lostSinceMicros for {@code TRUNCATE_LOG}, an agreed time before which no entry is lost
 */
public record ShardRecovery(
    Step step,
    Map<Integer, Long> missingIndexes,
    long keptIndex,
    long lastIndex,
    long lostSinceMicros) {
  /** The next step. */
  public enum Step {
    /** The shard has a quorum of running members that lack nothing. */
    NONE,
    /** The replicas are still joining, or do not all lack the same entry. */
    WAIT,
    /**
     * Every replica lacks the checkpoint, so they restart from the one before. It loses nothing.
     */
    RESTORE_OLDER_CHECKPOINT,
    /** Every replica has verified the log through {@code keptIndex}, and lacks the next entry. */
    TRUNCATE_LOG,
    /** Every replica lacks the oldest checkpoint that the cell knows and the pinned image runs. */
    IMPOSSIBLE
  }
}
