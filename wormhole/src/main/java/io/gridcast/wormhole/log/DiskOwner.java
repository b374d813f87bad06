package io.gridcast.wormhole.log;

import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Encodable;
import io.gridcast.wormhole.api.Encoder;

/** The host that wrote a cell log. */
record DiskOwner(CellId cellId, int host) implements Encodable {
  static DiskOwner readFrom(Decoder decoder) {
    return new DiskOwner(CellId.readFrom(decoder), decoder.getSlot());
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
