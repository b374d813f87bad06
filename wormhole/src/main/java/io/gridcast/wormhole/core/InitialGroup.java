package io.gridcast.wormhole.core;

import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Encoder;
import io.gridcast.wormhole.api.View;
import java.util.List;

/** A group that continues from {@code checkpoint}, after the numbers of {@code lastView}. */
public record InitialGroup(int id, View lastView, Checkpoint checkpoint) {
  /** Returns the state for a {@link io.gridcast.wormhole.log.Genesis}, with every slot down. */
  public static byte[] encodeCell(long cellMicros, List<InitialGroup> groups) {
    CellState state = new CellState(event -> {});
    state.nowMicros = cellMicros;
    for (InitialGroup initial : groups) {
      GroupState group = new GroupState(initial.id, cellMicros);
      group.view = new View(initial.lastView.number(), View.INITIAL.slots());
      group.checkpoint = initial.checkpoint;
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
