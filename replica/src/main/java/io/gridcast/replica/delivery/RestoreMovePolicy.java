package io.gridcast.replica.delivery;

import io.gridcast.storage.ShardStore;

/**
 * Decides when a restore moves to a newer checkpoint. A move shortens the replay, but adds round
 * trips and the changed files. So a restore that will end within two commits stays, and the
 * interval between moves doubles whenever they leave as much to do as before.
 */
final class RestoreMovePolicy {
  /**
   * The longest interval, in commits. Members keep checkpoints for it and all shorter ones
   * together.
   */
  static final int MAX_MOVE_INTERVAL = 32;

  private final ShardStore store;
  private ShardStore.Statistics statistics = new ShardStore.Statistics(0, 0, 0, 0);
  private int moveInterval = 1;
  private int commitCount;
  private long remainingBytesAtLastMove;

  RestoreMovePolicy(ShardStore store) {
    this.store = store;
  }

  /** Counts the commit of a newer checkpoint, and returns whether the restore must move to it. */
  boolean countCommit() {
    ShardStore.Statistics previous = statistics;
    statistics = store.getStatistics();
    long remainingBytes = statistics.remainingBytes();
    long gainedBytes =
        Math.max(
            statistics.fetchedBytes() - previous.fetchedBytes(),
            previous.remainingBytes() - remainingBytes);
    // The interval in which the manifests arrive shows their round trips, not the transfer's rate.
    boolean awaitsRate = previous.remainingBytes() == 0 && remainingBytes > 0;
    boolean mayBeEnding =
        (awaitsRate || remainingBytes < 2 * gainedBytes) && commitCount < MAX_MOVE_INTERVAL;
    // Members keep the last two in any case, and older ones only within their disk budget.
    boolean isReleased = ++commitCount >= 2 && store.isRestoreBlocked();
    if (!isReleased && (commitCount < moveInterval || mayBeEnding)) {
      return false;
    }
    if (remainingBytes >= remainingBytesAtLastMove) {
      moveInterval = Math.min(MAX_MOVE_INTERVAL, 2 * moveInterval);
    }
    remainingBytesAtLastMove = remainingBytes;
    commitCount = 0;
    return true;
  }
}
