package io.gridcast.hostile;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.EnumMap;
import java.util.Map;

/**
 * What one incarnation has done since its start.
 *
 * @param actionCounts for every kind, the frames and calls that it sent, altered, delayed or
 *     suppressed
 */
public record AttackReport(
    long incarnation, Map<AttackKind, Long> actionCounts, long partitionDroppedFrames)
    implements Encodable {
  private static final int VERSION = 1;

  static AttackReport readFrom(Decoder decoder) {
    decoder.expectVersion("attack report", VERSION);
    long incarnation = decoder.getLong();
    Map<AttackKind, Long> actionCounts = new EnumMap<>(AttackKind.class);
    for (AttackKind kind : AttackKind.values()) {
      actionCounts.put(kind, decoder.getLong());
    }
    return new AttackReport(incarnation, actionCounts, decoder.getLong());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(VERSION).putLong(incarnation);
    for (AttackKind kind : AttackKind.values()) {
      encoder.putLong(actionCounts.getOrDefault(kind, 0L));
    }
    encoder.putLong(partitionDroppedFrames);
  }
}
