package io.gridcast.wormhole.core;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.admin.CoreExport;
import io.gridcast.wormhole.api.Fork;
import java.util.List;

/** A shard's branches, by which a host notices a cell log that was restored or formatted again. */
public final class ShardLineage {
  private final ShardState shard;
  private final long lastIndex;

  /**
   * A committed end of a shard's log.
   *
   * @param createdAtMicros tells the shard from that of an earlier format
   * @param truncatedAtMicros when an operator last accepted a loss, or 0
   */
  public record Position(
      int shard, long createdAtMicros, long truncatedAtMicros, long branchId, long lastIndex)
      implements Encodable {
    public static Position readFrom(Decoder in) {
      return new Position(
          in.getInt(), in.getCounter(), in.getCounter(), in.getCounter(), in.getCounter());
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putInt(shard).putLong(createdAtMicros).putLong(truncatedAtMicros);
      encoder.putLong(branchId).putLong(lastIndex);
    }
  }

  private ShardLineage(ShardState shard, long lastIndex) {
    this.shard = shard;
    this.lastIndex = lastIndex;
  }

  public static List<ShardLineage> listLineages(CoreExport export) {
    CellState state = new CellState(event -> {});
    state.restoreSummary(new Decoder(export.state()));
    return export.shards().stream()
        .map(exported -> new ShardLineage(state.getShard(exported.shard()), exported.lastIndex()))
        .toList();
  }

  public Position getPosition() {
    return new Position(
        shard.id,
        shard.createdAtMicros,
        shard.truncatedAtMicros,
        Fork.getBranchId(shard.forks),
        lastIndex);
  }

  /**
   * Returns whether entries up to {@code seen} are gone, although no operator has accepted that.
   */
  public boolean hasLost(Position seen) {
    List<Fork> forks = shard.forks;
    // Then 4 members have served on this branch, and a host that was away must follow them.
    boolean hasCheckpoint =
        shard.checkpoint.index() > (forks.isEmpty() ? 0 : forks.get(forks.size() - 1).lastIndex());
    if (seen.shard != shard.id
        || seen.lastIndex == 0
        || hasCheckpoint
        || shard.truncatedAtMicros > seen.truncatedAtMicros) {
      return false;
    }
    if (shard.createdAtMicros != seen.createdAtMicros) {
      return true;
    }
    long parentId = Fork.ROOT_ID;
    for (Fork fork : forks) {
      if (parentId == seen.branchId) {
        return fork.lastIndex() < seen.lastIndex && fork.lastIndex() != shard.replayIndex;
      }
      parentId = fork.id();
    }
    return parentId != seen.branchId;
  }
}
