package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;

/** A late or replayed value. It has not changed its point, which has a newer value. */
public record LateUpdate(PointUpdate update) implements DerivedUpdate {
  @Override
  public void writeTo(Encoder encoder) {
    RequestType.LATE_UPDATE.writeHeader(encoder).put(update);
  }

  static LateUpdate readBody(Decoder decoder) {
    RequestType type = RequestType.readHeader(decoder);
    if (type != RequestType.POINT_UPDATE) {
      throw new MalformedDataException("type=" + type + " is not a point update");
    }
    return new LateUpdate(PointUpdate.readBody(decoder));
  }
}
