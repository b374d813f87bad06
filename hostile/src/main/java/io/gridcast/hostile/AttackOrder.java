package io.gridcast.hostile;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;

/**
 * What one incarnation of a replica is to do, until the next order.
 *
 * @param partitioned whether it loses the ordinary network
 * @param accompliceSlots the shard's hostile slots; the replica's own may be left out
 * @param seed equal for all accomplices, which have no other channel for colluding
 */
public record AttackOrder(
    long incarnation,
    List<Attack> attacks,
    boolean partitioned,
    List<Integer> accompliceSlots,
    double shardRatePerSecond,
    long seed)
    implements Encodable {
  /** No attack and no partition. */
  public static final AttackOrder NONE = new AttackOrder(0, List.of(), false, List.of(), 0, 0);

  private static final int VERSION = 1;
  private static final int MAX_ATTACKS = 1024;

  public AttackOrder {
    attacks = List.copyOf(attacks);
    accompliceSlots = List.copyOf(accompliceSlots);
  }

  boolean isDormant() {
    return attacks.isEmpty() && !partitioned;
  }

  boolean hasKind(AttackKind kind) {
    return attacks.stream().anyMatch(attack -> attack.kind() == kind);
  }

  static AttackOrder readFrom(Decoder decoder) {
    decoder.expectVersion("attack order", VERSION);
    return new AttackOrder(
        decoder.getLong(),
        decoder.getList(MAX_ATTACKS, Attack::readFrom),
        decoder.getBoolean(),
        decoder.getList(MAX_ATTACKS, Thresholds::readSlot),
        Double.longBitsToDouble(decoder.getLong()),
        decoder.getLong());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder
        .putByte(VERSION)
        .putLong(incarnation)
        .putList(attacks)
        .putBoolean(partitioned)
        .putInt(accompliceSlots.size());
    accompliceSlots.forEach(encoder::putByte);
    encoder.putLong(Double.doubleToLongBits(shardRatePerSecond)).putLong(seed);
  }
}
