package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * A replica's answer to a {@link ClientFrame.PlacementQuery}, which it repeats after each change.
 *
 * @param committedVersion that of the last placement in its shard's log
 * @param placement the newest one that it knows
 */
public record PlacementStatus(long committedVersion, Placement placement) implements Encodable {
  public static PlacementStatus readFrom(Decoder decoder) {
    return new PlacementStatus(Varint.readCounter(decoder), Placement.readFrom(decoder));
  }

  @Override
  public void writeTo(Encoder encoder) {
    Varint.write(encoder, committedVersion).put(placement);
  }
}
