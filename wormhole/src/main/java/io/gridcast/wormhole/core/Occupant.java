package io.gridcast.wormhole.core;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.core.Command.StopCause;

/** One data directory of a slot, and the incarnations that run on it one after another. */
final class Occupant implements Encodable {
  final int endpoint;

  /** When the directory was last empty. The occupant's age runs from here, through restarts. */
  long createdAtMicros;

  /** Cleared by the join that proves that the host has emptied the directory. */
  boolean wipePending;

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

  /** The view that a joiner must have synced: the one that named it, or removed its predecessor. */
  long requiredIndex;

  /** Incarnations in a row that did not join in time. */
  int joinTimeoutCount;

  int crashCount;
  long crashedAtMicros;

  /** The image of the last incarnation. */
  Image image = Image.NONE;

  Progress progress = Progress.ACTIVE;

  /** When {@code progress} last ceased to be {@code ACTIVE}. */
  long stalledAtMicros;

  /**
   * The entry that it has reported as missing, or 0. It outlasts a restart after a join timeout, or
   * the reports of all slots might never coincide.
   */
  long missingIndex;

  /** Whether the last incarnation was a blocked joiner at its join timeout. */
  boolean wasBlockedAtTimeout;

  Occupant(int endpoint, long createdAtMicros) {
    this.endpoint = endpoint;
    this.createdAtMicros = createdAtMicros;
  }

  boolean isRunning(long expectedIncarnation) {
    return bootId != 0 && incarnation == expectedIncarnation;
  }

  static Occupant readFrom(Decoder decoder) {
    Occupant occupant = new Occupant(decoder.getByte(), decoder.getLong());
    occupant.wipePending = decoder.getBoolean();
    occupant.incarnation = decoder.getLong();
    occupant.bootId = decoder.getLong();
    occupant.lastBootId = decoder.getLong();
    occupant.launchedAtMicros = decoder.getLong();
    occupant.stopCause = decoder.getEnum(StopCause.values());
    occupant.joinIndex = decoder.getLong();
    occupant.joinCheckpoint = Checkpoint.readFrom(decoder);
    occupant.requiredIndex = decoder.getLong();
    occupant.joinTimeoutCount = decoder.getInt();
    occupant.crashCount = decoder.getInt();
    occupant.crashedAtMicros = decoder.getLong();
    occupant.image = Image.readFrom(decoder);
    occupant.progress = decoder.getEnum(Progress.values());
    occupant.stalledAtMicros = decoder.getLong();
    occupant.missingIndex = decoder.getCounter();
    occupant.wasBlockedAtTimeout = decoder.getBoolean();
    return occupant;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(endpoint).putLong(createdAtMicros).putBoolean(wipePending);
    encoder.putLong(incarnation).putLong(bootId).putLong(lastBootId).putLong(launchedAtMicros);
    encoder.putEnum(stopCause).putLong(joinIndex).put(joinCheckpoint).putLong(requiredIndex);
    encoder.putInt(joinTimeoutCount).putInt(crashCount).putLong(crashedAtMicros);
    encoder.put(image).putEnum(progress).putLong(stalledAtMicros);
    encoder.putLong(missingIndex).putBoolean(wasBlockedAtTimeout);
  }
}
