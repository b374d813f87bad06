package io.gridcast.wormhole.core;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.RebuildKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the cell has agreed about one slot, beyond its entry in the view. */
final class SlotState implements Encodable {
  ReplicaInstance current;

  /** The instance that is being built to replace {@code current}. */
  @Nullable ReplicaInstance successor;

  /** The last incarnation that was launched on either endpoint. */
  long lastIncarnation;

  /**
   * The kind of the unfinished rebuild. Until it finishes, the host keeps the directory of the
   * slot's last member, on the other endpoint than the new instance's.
   */
  RebuildKind rebuildKind = RebuildKind.NONE;

  long rebuildCount;

  /** When the unfinished rebuild or restart began. */
  long deadlineStartMicros;

  boolean overdue;

  /** Why {@code current} awaits a reactive rebuild, or empty. A restart does not clear it. */
  String suspicion = "";

  /** The incarnation that caused {@code suspicion}. */
  long suspectIncarnation;

  /** When the report of the last crash loop expires, or 0. Only the status reads it. */
  long crashLoopExpiryMicros;

  boolean isRebuildRequested;
  long orderCount;

  /** The image of the last member that has ended, unless it crashed soon after its start. */
  Image lastKnownGoodImage = Image.NONE;

  /** Why the slot avoids the pinned image until its next planned or ordered rebuild, or empty. */
  String rolloutFailure = "";

  /** The size of the state that the slot's member reported, or the shard's at that member's end. */
  long stateBytes;

  SlotState(long createdAtMicros) {
    deadlineStartMicros = createdAtMicros;
    current = new ReplicaInstance(0, createdAtMicros);
  }

  /** Returns whether {@code current} runs that incarnation. */
  boolean isRunning(long expectedIncarnation) {
    return current.isRunning(expectedIncarnation);
  }

  /** Returns the successor if there is one, and otherwise {@code current}. */
  ReplicaInstance getNewest() {
    return successor != null ? successor : current;
  }

  List<ReplicaInstance> listInstances() {
    return successor != null ? List.of(successor, current) : List.of(current);
  }

  @Nullable ReplicaInstance findOnEndpoint(int endpoint) {
    return current.endpoint == endpoint ? current : successor;
  }

  /** Returns whether a successor has run in the boot that last ran {@code current}. */
  boolean hasLaunchedSuccessor() {
    return successor != null && successor.lastBootId == current.lastBootId;
  }

  /** Returns whether a rebuild has removed the slot's member, and has not yet replaced it. */
  boolean isAwaitingReplacement() {
    return rebuildKind != RebuildKind.NONE && successor == null;
  }

  /** A successor starts after its predecessor, so a slot's members have rising incarnations. */
  boolean mayLaunch(int endpoint, long bootId) {
    return endpoint == current.endpoint || (successor != null && current.bootId == bootId);
  }

  static SlotState readFrom(Decoder decoder) {
    SlotState slot = new SlotState(decoder.getLong());
    slot.lastIncarnation = decoder.getLong();
    slot.rebuildKind = decoder.getEnum(RebuildKind.values());
    slot.rebuildCount = decoder.getLong();
    slot.overdue = decoder.getBoolean();
    slot.suspicion = Rollout.getText(decoder);
    slot.rolloutFailure = Rollout.getText(decoder);
    slot.crashLoopExpiryMicros = decoder.getLong();
    slot.suspectIncarnation = decoder.getLong();
    slot.isRebuildRequested = decoder.getBoolean();
    slot.orderCount = decoder.getLong();
    slot.lastKnownGoodImage = Image.readFrom(decoder);
    slot.stateBytes = decoder.getLong();
    slot.current = ReplicaInstance.readFrom(decoder);
    slot.successor = decoder.getBoolean() ? ReplicaInstance.readFrom(decoder) : null;
    return slot;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(deadlineStartMicros).putLong(lastIncarnation).putEnum(rebuildKind);
    Rollout.putText(encoder.putLong(rebuildCount).putBoolean(overdue), suspicion);
    Rollout.putText(encoder, rolloutFailure);
    encoder.putLong(crashLoopExpiryMicros);
    encoder.putLong(suspectIncarnation).putBoolean(isRebuildRequested).putLong(orderCount);
    encoder.put(lastKnownGoodImage).putLong(stateBytes).put(current).putBoolean(successor != null);
    if (successor != null) {
      encoder.put(successor);
    }
  }
}
