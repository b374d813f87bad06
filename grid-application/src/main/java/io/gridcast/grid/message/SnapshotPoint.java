package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * A point as a follower of the group stream has it. Unlike a read, it has no flag for a missing
 * heartbeat, since no later update would clear that flag.
 *
 * @param hasDeadline whether the point's quality depends on its gateway's heartbeats
 * @param topicalMillis with {@code hasDeadline}, how long after its timestamp the point stays
 *     topical
 */
public record SnapshotPoint(SubstationPoint point, boolean hasDeadline, long topicalMillis)
    implements Encodable {
  public SnapshotPoint(SubstationPoint point) {
    this(point, false, 0);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(point).putBoolean(hasDeadline);
    if (hasDeadline) {
      encoder.putLong(topicalMillis);
    }
  }

  static SnapshotPoint readFrom(Decoder decoder) {
    SubstationPoint point = SubstationPoint.readFrom(decoder);
    return decoder.getBoolean()
        ? new SnapshotPoint(point, true, decoder.getCounter())
        : new SnapshotPoint(point);
  }
}
