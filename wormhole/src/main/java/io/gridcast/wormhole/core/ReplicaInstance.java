package io.gridcast.wormhole.core;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.core.Command.StopCause;

/** One data directory of a slot, and the incarnations that run on it one after another. */
final class ReplicaInstance implements Encodable {
  final int endpoint;

  /** When the directory was last empty. The instance's age runs from here, through restarts. */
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

  ReplicaInstance(int endpoint, long createdAtMicros) {
    this.endpoint = endpoint;
    this.createdAtMicros = createdAtMicros;
  }

  boolean isRunning(long expectedIncarnation) {
    return bootId != 0 && incarnation == expectedIncarnation;
  }

  static ReplicaInstance readFrom(Decoder decoder) {
    ReplicaInstance instance = new ReplicaInstance(decoder.getByte(), decoder.getLong());
    instance.wipePending = decoder.getBoolean();
    instance.incarnation = decoder.getLong();
    instance.bootId = decoder.getLong();
    instance.lastBootId = decoder.getLong();
    instance.launchedAtMicros = decoder.getLong();
    instance.stopCause = decoder.getEnum(StopCause.values());
    instance.joinIndex = decoder.getLong();
    instance.joinCheckpoint = Checkpoint.readFrom(decoder);
    instance.requiredIndex = decoder.getLong();
    instance.joinTimeoutCount = decoder.getInt();
    instance.crashCount = decoder.getInt();
    instance.crashedAtMicros = decoder.getLong();
    instance.image = Image.readFrom(decoder);
    instance.progress = decoder.getEnum(Progress.values());
    instance.stalledAtMicros = decoder.getLong();
    instance.missingIndex = decoder.getCounter();
    instance.wasBlockedAtTimeout = decoder.getBoolean();
    return instance;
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
