package io.gridcast.client.internal.lease;

import io.gridcast.client.BranchPosition;
import io.gridcast.client.internal.link.ShardRoute;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client knows of its group's log within one history, in group indexes. It outlives a move
 * to another shard, whereas a certificate describes only its own shard's log.
 */
public final class GroupLog {
  private GroupOrigin origin = GroupOrigin.INITIAL;

  /** The shard whose members have sent {@code origin}. */
  private int shardId = ShardRoute.NO_SHARD;

  private List<Fork> forks = List.of();
  private long lastIndex;
  private long lastMicros;

  public GroupOrigin getOrigin() {
    return origin;
  }

  /** Returns whether the origin's offsets are those of the shard with {@code id}. */
  boolean isInShard(int id) {
    return shardId == id;
  }

  public List<Fork> getForks() {
    return forks;
  }

  /** Returns the latest entry on which a reply, an event or a gap has depended. */
  BranchPosition getLastEntry() {
    return new BranchPosition(BranchPosition.getBranchMicros(forks), lastIndex, lastMicros);
  }

  public void observeEntry(long groupIndex, long timestampMicros) {
    if (groupIndex > lastIndex) {
      lastIndex = groupIndex;
      lastMicros = timestampMicros;
    }
  }

  /**
   * Continues with the log that {@code newOrigin} and {@code shardForks} describe, and returns
   * whether that has every entry which the client has seen. Within a shard, an origin changes by a
   * restore, which adds an earlier history, or by a move and the move back.
   */
  public boolean adoptOrigin(int newShardId, GroupOrigin newOrigin, List<Fork> shardForks) {
    List<Fork> newForks = newOrigin.listForks(shardForks);
    boolean isContinued =
        (newShardId != shardId || newOrigin.earlierHistories().equals(origin.earlierHistories()))
            && !getLastEntry().isWithdrawn(newForks);
    if (!isContinued) {
      lastIndex = 0;
    }
    shardId = newShardId;
    origin = newOrigin;
    forks = newForks;
    return isContinued;
  }

  /**
   * Returns whether {@code position}, which was read in another history than the current one, is
   * part of what a restore has brought from there. A fork may still have withdrawn it.
   */
  public boolean isInherited(HistoryId historyId, BranchPosition position) {
    return origin.earlierHistories().stream()
        .filter(history -> position.branchMicros() < history.end().startMicros())
        .limit(1)
        .anyMatch(
            history ->
                history.historyId().equals(historyId)
                    && position.logIndex() > 0
                    && position.logIndex() <= history.end().lastIndex());
  }

  /** Returns whether the branch of {@code position} follows every restore from another history. */
  public boolean isOfCurrentHistory(BranchPosition position) {
    return origin.earlierHistories().stream()
        .allMatch(history -> position.branchMicros() >= history.end().startMicros());
  }

  /** Tells the owner of a cursor of {@code historyId} of a restore from there, or returns null. */
  public @Nullable String describeRestore(HistoryId historyId, boolean isInherited) {
    return origin.earlierHistories().stream()
        .filter(history -> history.historyId().equals(historyId))
        .findFirst()
        .map(
            history ->
                "the group was restored from a backup that ends at logIndex="
                    + history.end().lastIndex()
                    + (isInherited ? " and holds" : " and may lack")
                    + " the cursor's last event")
        .orElse(null);
  }
}
