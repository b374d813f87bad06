package io.gridcast.hostile;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.OptionalDouble;

/**
 * One hostile behaviour with its parameters.
 *
 * @param delayMillis for {@code SLOW}; if empty, the largest delay that goes unpunished
 * @param multiplier for {@code FLOOD}, on the shard's rate; 0 is as fast as the links take it
 */
public record Attack(AttackKind kind, OptionalDouble delayMillis, double multiplier)
    implements Encodable {
  private static final double DEFAULT_MULTIPLIER = 10;

  public static Attack createDefault(AttackKind kind) {
    return new Attack(kind, OptionalDouble.empty(), DEFAULT_MULTIPLIER);
  }

  static Attack readFrom(Decoder decoder) {
    AttackKind kind = decoder.getEnum(AttackKind.values());
    double delayMillis = Double.longBitsToDouble(decoder.getLong());
    return new Attack(
        kind,
        delayMillis < 0 ? OptionalDouble.empty() : OptionalDouble.of(delayMillis),
        Double.longBitsToDouble(decoder.getLong()));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder
        .putEnum(kind)
        .putLong(Double.doubleToLongBits(delayMillis.orElse(-1)))
        .putLong(Double.doubleToLongBits(multiplier));
  }
}
