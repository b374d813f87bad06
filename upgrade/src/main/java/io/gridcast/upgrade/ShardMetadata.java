package io.gridcast.upgrade;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Placement;
import io.gridcast.replica.delivery.ShardLogState;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;

/** Converts what a checkpoint of release 0.4.0 holds beside its groups. */
final class ShardMetadata {
  /** The limits in force, and each slot's incarnation and declaration. */
  private static final int LIMITS_BYTES = (1 + 2 * Thresholds.SLOT_COUNT) * Long.BYTES;

  private static final int PLACEMENT_COMMITTED = 1;

  private ShardMetadata() {}

  /** Returns it in the layout of {@link ShardLogState}. */
  static byte[] convertMetadata(
      byte[] metadata,
      long lastMicros,
      ReleasedLog.Group shard,
      Digest releasedVersion,
      Digest version) {
    Decoder decoder = new Decoder(metadata);
    decoder.expectVersion("shard state", Release.V0_4_0.formatVersion);
    decoder.getLong(); // The time of the entry that has forced this checkpoint.
    Encoder encoder =
        new Encoder(metadata.length).putByte(Limits.STATE_VERSION).putLong(lastMicros);
    long epochMicros = decoder.getLong();
    encoder.putLong(epochMicros).putLong(shard.truncatedAtMicros()).put(Digest.readFrom(decoder));
    encoder.putFixedBytes(decoder.getFixedBytes(LIMITS_BYTES)).put(View.readFrom(decoder));
    boolean hasPlacement = decoder.getByte() == PLACEMENT_COMMITTED;
    encoder.putBoolean(hasPlacement);
    if (hasPlacement) {
      encoder.put(Placement.readFrom(decoder));
    }
    // Without the version, replicas would take the conversion of the application for a replay.
    if (decoder.getRemaining() > 0 && Digest.readFrom(decoder).equals(releasedVersion)) {
      encoder.put(version).putLong(decoder.getLong());
    }
    byte[] converted = encoder.toBytes();
    // A layout that no replica reads must fail here, while the release can still start.
    new ShardLogState(shard.id(), 1).resumeFrom(0, converted);
    return converted;
  }
}
