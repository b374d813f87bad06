package io.gridcast.wormhole.core;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.View;
import java.util.List;

/**
 * A group that continues from {@code checkpoint} with {@code application}, after the numbers of
 * {@code lastView}.
 */
public record InitialGroup(
    int id, View lastView, Checkpoint checkpoint, Digest application, List<Fork> forks) {
  /**
   * Returns the state for a {@link io.gridcast.wormhole.log.Genesis}, with every slot down.
   *
   * @param image becomes the first pin, so that no host's own image does
   * @param rolloutFailure unless empty, no group activates another application before the next pin
   */
  public static byte[] encodeCell(
      long cellMicros, List<InitialGroup> groups, Image image, String rolloutFailure) {
    CellState state = new CellState(event -> {});
    state.nowMicros = cellMicros;
    state.rollout.pinnedImage = image;
    state.rollout.pinCount = 1;
    state.rollout.failure = rolloutFailure;
    for (InitialGroup initial : groups) {
      GroupState group = new GroupState(initial.id, cellMicros);
      group.view = new View(initial.lastView.number(), View.INITIAL.slots());
      group.checkpoint = initial.checkpoint;
      group.forks = List.copyOf(initial.forks);
      group.applications.put(0L, initial.application);
      group.history = new EntryHistory(initial.checkpoint.index() + 1);
      for (int slot = 0; slot < group.slots.length; slot++) {
        group.slots[slot].lastIncarnation = initial.lastView.slots().get(slot).incarnation();
      }
      state.groups.put(initial.id, group);
    }
    Encoder encoder = new Encoder(state.estimateSnapshotBytes());
    encoder.put(state.captureSnapshot());
    return encoder.toBytes();
  }
}
