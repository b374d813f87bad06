package io.gridcast.grid.message;

import io.gridcast.base.Encoder;

/**
 * The administrator's decision whether {@code console} may change the point lists of a group. Its
 * result is whether the console was permitted before.
 */
public record PointListPermission(int console, boolean isPermitted) implements GridUpdate<Boolean> {
  public PointListPermission {
    GridFormat.checkIndex("console", console);
  }

  @Override
  public Boolean decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, decoder -> GridFormat.checkVersion(decoder).getBoolean());
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.POINT_LIST_PERMISSION.writeHeader(encoder).putInt(console).putBoolean(isPermitted);
  }
}
