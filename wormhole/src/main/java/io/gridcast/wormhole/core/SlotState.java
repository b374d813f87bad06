package io.gridcast.wormhole.core;

import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Encodable;
import io.gridcast.wormhole.api.Encoder;
import io.gridcast.wormhole.core.Command.StopCause;
import java.nio.charset.StandardCharsets;

/** What the cell has agreed about one slot, beyond its entry in the view. */
final class SlotState implements Encodable {
  /** The last incarnation that was launched. */
  long incarnation;

  /** The boot that runs that incarnation, or 0 once it has ended. */
  long bootId;

  long lastBootId;
  long launchedAtMicros;
  StopCause stopCause = StopCause.HOST_RESTARTED;

  /** The view that named the incarnation as a joiner, and the checkpoint before that view. */
  long joinIndex;

  Checkpoint joinCheckpoint = Checkpoint.INITIAL;
  long lastMemberIncarnation;

  /** When the slot stopped being a member; its deadline runs from here. */
  long downAtMicros;

  boolean overdue;

  /** Incarnations in a row that did not join in time. */
  int joinTimeoutCount;

  int crashCount;
  long crashedAtMicros;

  /** Why the slot awaits a reactive rebuild, or empty. A restart does not clear it. */
  String suspicion = "";

  /** The incarnation that caused {@code suspicion}. */
  long suspectIncarnation;

  boolean ordered;
  long orderCount;

  /** When an announced rebuild of the slot was last abandoned, or 0. */
  long skippedAtMicros;

  long rebuiltAtMicros;
  long rebuildCount;

  /** The kind of the unfinished rebuild. */
  RebuildKind rebuildKind = RebuildKind.NONE;

  /** Set by a rebuild, and cleared by the join that proves that the host has wiped. */
  boolean wipePending;

  /** The image of the last incarnation. */
  Image image = Image.NONE;

  /** The image of the last member that has ended, unless it crashed soon after its start. */
  Image provenImage = Image.NONE;

  Progress progress = Progress.ACTIVE;

  SlotState(long createdAtMicros) {
    downAtMicros = createdAtMicros;
    rebuiltAtMicros = createdAtMicros;
  }

  boolean isRunning(long expectedIncarnation) {
    return bootId != 0 && incarnation == expectedIncarnation;
  }

  static SlotState readFrom(Decoder decoder) {
    SlotState slot = new SlotState(0);
    slot.incarnation = decoder.getLong();
    slot.bootId = decoder.getLong();
    slot.launchedAtMicros = decoder.getLong();
    slot.stopCause = decoder.getEnum(StopCause.values());
    slot.joinIndex = decoder.getLong();
    slot.joinCheckpoint = Checkpoint.readFrom(decoder);
    slot.lastMemberIncarnation = decoder.getLong();
    slot.downAtMicros = decoder.getLong();
    slot.overdue = decoder.getBoolean();
    slot.joinTimeoutCount = decoder.getInt();
    slot.crashCount = decoder.getInt();
    slot.crashedAtMicros = decoder.getLong();
    slot.suspicion = new String(decoder.getBytes(64), StandardCharsets.US_ASCII);
    slot.suspectIncarnation = decoder.getLong();
    slot.ordered = decoder.getBoolean();
    slot.orderCount = decoder.getLong();
    slot.skippedAtMicros = decoder.getLong();
    slot.rebuiltAtMicros = decoder.getLong();
    slot.rebuildCount = decoder.getLong();
    slot.rebuildKind = decoder.getEnum(RebuildKind.values());
    slot.wipePending = decoder.getBoolean();
    slot.image = Image.readFrom(decoder);
    slot.provenImage = Image.readFrom(decoder);
    slot.lastBootId = decoder.getLong();
    slot.progress = decoder.getEnum(Progress.values());
    return slot;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(incarnation).putLong(bootId).putLong(launchedAtMicros).putEnum(stopCause);
    encoder.putLong(joinIndex).put(joinCheckpoint).putLong(lastMemberIncarnation);
    encoder.putLong(downAtMicros).putBoolean(overdue).putInt(joinTimeoutCount);
    encoder.putInt(crashCount).putLong(crashedAtMicros);
    encoder.putBytes(suspicion.getBytes(StandardCharsets.US_ASCII));
    encoder.putLong(suspectIncarnation);
    encoder.putBoolean(ordered).putLong(orderCount).putLong(skippedAtMicros);
    encoder.putLong(rebuiltAtMicros).putLong(rebuildCount).putEnum(rebuildKind);
    encoder
        .putBoolean(wipePending)
        .put(image)
        .put(provenImage)
        .putLong(lastBootId)
        .putEnum(progress);
  }
}
