package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The points of the substations from {@code firstSubstation} to {@code lastSubstation}.
 *
 * @param afterPoint omits the first substation's points up to this one; null omits none
 */
public record PointRange(int firstSubstation, @Nullable PointId afterPoint, int lastSubstation)
    implements Encodable {
  public static final PointRange ALL = new PointRange(0, null, Integer.MAX_VALUE);

  public PointRange {
    GridFormat.checkRange("firstSubstation", firstSubstation, 0, lastSubstation);
  }

  public static PointRange ofSubstation(int substation) {
    return new PointRange(substation, null, substation);
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putOptional(encoder.putInt(firstSubstation), afterPoint).putInt(lastSubstation);
  }

  public static PointRange readFrom(Decoder decoder) {
    return readBody(GridFormat.getIndex(decoder), decoder);
  }

  static PointRange readBody(int firstSubstation, Decoder decoder) {
    return new PointRange(
        firstSubstation,
        decoder.getBoolean() ? PointId.readFrom(decoder) : null,
        GridFormat.getIndex(decoder));
  }
}
