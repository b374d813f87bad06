package io.gridcast.wormhole.core;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import java.util.List;

/**
 * A shard that continues from {@code checkpoint} with {@code application}, after the numbers of
 * {@code lastView}.
 */
public record InitialShard(int id, View lastView, Checkpoint checkpoint, Digest application) {
  /**
   * Returns the state for a {@link io.gridcast.wormhole.log.Genesis}, with every slot down.
   *
   * @param image becomes the first pin, so that no host's own image does
   * @param rolloutFailure unless empty, no shard activates another application before the next pin
   */
  public static byte[] encodeCell(
      long cellMicros, List<InitialShard> shards, Image image, String rolloutFailure) {
    CellState state = new CellState(event -> {});
    state.nowMicros = cellMicros;
    state.rollout.pinnedImage = image;
    state.rollout.pinCount = 1;
    state.rollout.failure = rolloutFailure;
    for (InitialShard initial : shards) {
      ShardState shard = new ShardState(initial.id, cellMicros);
      shard.view = new View(initial.lastView.number(), View.INITIAL.slots());
      shard.checkpoint = initial.checkpoint;
      shard.applications.put(0L, initial.application);
      shard.history = new EntryHistory(initial.checkpoint.index() + 1);
      for (int slot = 0; slot < shard.slots.length; slot++) {
        shard.slots[slot].lastIncarnation = initial.lastView.slots().get(slot).incarnation();
      }
      state.shards.put(initial.id, shard);
    }
    return state.captureSnapshot().encode();
  }
}
