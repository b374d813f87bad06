package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/** An entry of a list of points that spans substations. */
public record SubstationPoint(int substation, PointState state) implements Encodable {
  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(substation).put(state);
  }

  static SubstationPoint readFrom(Decoder decoder) {
    return new SubstationPoint(GridFormat.getIndex(decoder), PointState.readFrom(decoder));
  }
}
