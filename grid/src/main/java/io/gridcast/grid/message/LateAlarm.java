package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;

/**
 * An alarm that a gateway received before it was replaced. It needs no lease, is raised as a
 * possible repeat, and does not change the point. The result has the point's present state.
 */
public record LateAlarm(PointUpdate update) implements GridUpdate<PointUpdate.Receipt> {
  @Override
  public PointUpdate.Receipt decodeResult(byte[] bytes) {
    return update.decodeResult(bytes);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.LATE_UPDATE.writeHeader(encoder).put(update);
  }

  static LateAlarm readBody(Decoder decoder) {
    RequestType type = RequestType.readHeader(decoder);
    if (type != RequestType.POINT_UPDATE) {
      throw new MalformedDataException("type=" + type + " is not a point update");
    }
    return new LateAlarm(PointUpdate.readBody(decoder));
  }
}
