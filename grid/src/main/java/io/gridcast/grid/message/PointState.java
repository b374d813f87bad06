package io.gridcast.grid.message;

import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Encodable;
import io.gridcast.wormhole.api.Encoder;

/**
 * The last value of a point.
 *
 * @param sourceTimeMicros the device's time since the Unix epoch, or 0 if it gave none
 * @param timestampMicros the agreed time of the last update
 * @param version the number of updates of the point
 */
public record PointState(
    PointId point,
    double value,
    Quality quality,
    long sourceTimeMicros,
    long timestampMicros,
    long version)
    implements Encodable {
  private static final int NUMBERED_POINT_BYTES = 38;

  public static PointState readFrom(Decoder decoder) {
    return new PointState(
        PointId.readFrom(GridFormat.checkVersion(decoder)),
        GridFormat.getDouble(decoder),
        new Quality(decoder.getByte()),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter());
  }

  @Override
  public byte[] encode() {
    return new Encoder(NUMBERED_POINT_BYTES).put(this).toBytes();
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putVersion(encoder).put(point);
    GridFormat.putDouble(encoder, value).putByte(quality.bits());
    encoder.putLong(sourceTimeMicros).putLong(timestampMicros).putLong(version);
  }
}
