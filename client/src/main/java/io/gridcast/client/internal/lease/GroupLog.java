package io.gridcast.client.internal.lease;

import io.gridcast.client.BranchPosition;
import io.gridcast.client.internal.link.ShardRoute;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.wormhole.api.Fork;
import java.util.List;

/**
 * What a client knows of its group's log within one history, in group indexes. It outlives a move
 * to another shard, whereas a certificate describes only its own shard's log.
 */
public final class GroupLog {
  private GroupOrigin origin = GroupOrigin.INITIAL;

  /** The shard whose members have sent {@code origin}. */
  private int shardId = ShardRoute.NO_SHARD;

  private BranchTable branches = BranchTable.ROOT;
  private long lastIndex;
  private long lastMicros;

  public GroupOrigin getOrigin() {
    return origin;
  }

  /** Returns whether the origin's offsets are those of the shard with {@code id}. */
  boolean isInShard(int id) {
    return shardId == id;
  }

  public BranchTable getBranches() {
    return branches;
  }

  /** Returns the latest entry of a reply, an event or a basis. */
  public BranchPosition getLastEntry() {
    return branches.locateEntry(lastIndex, lastMicros);
  }

  long getLastIndex() {
    return lastIndex;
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
    BranchTable newBranches =
        new BranchTable(newOrigin.listForks(shardForks), newOrigin.earlierHistories());
    boolean isContinued =
        (newShardId != shardId || newOrigin.earlierHistories().equals(origin.earlierHistories()))
            && newBranches.containsPosition(getLastEntry());
    if (!isContinued) {
      lastIndex = 0;
    }
    shardId = newShardId;
    origin = newOrigin;
    branches = newBranches;
    return isContinued;
  }
}
