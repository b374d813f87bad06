package io.gridcast.wormhole.core;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.View;
import java.util.List;

/**
 * A shard that continues from {@code checkpoint} with {@code application}, after the numbers of
 * {@code lastView}.
 *
 * @param forks those of its earlier log, by which clients judge their saved positions
 * @param epochMicros the cell's epoch in that log
 */
public record InitialShard(
    int id,
    View lastView,
    Checkpoint checkpoint,
    Digest application,
    List<Fork> forks,
    long epochMicros,
    long truncatedAtMicros) {
  /** A shard without an earlier log of its own. */
  public InitialShard(int id, View lastView, Checkpoint checkpoint, Digest application) {
    this(id, lastView, checkpoint, application, List.of(), 0, 0);
  }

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
      shard.forks = initial.forks;
      shard.truncatedAtMicros = initial.truncatedAtMicros;
      state.epochMicros = Math.max(state.epochMicros, initial.epochMicros);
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
