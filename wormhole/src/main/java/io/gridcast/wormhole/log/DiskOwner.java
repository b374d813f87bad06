package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.Thresholds;

/** The host that wrote a cell log. */
record DiskOwner(CellId cellId, int host) implements Encodable {
  static DiskOwner readFrom(Decoder decoder) {
    return new DiskOwner(CellId.readFrom(decoder), Thresholds.readSlot(decoder));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(cellId).putByte(host);
  }

  @Override
  public String toString() {
    return "host=" + host + " of cellId=" + cellId;
  }
}
