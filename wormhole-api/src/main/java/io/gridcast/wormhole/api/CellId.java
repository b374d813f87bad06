package io.gridcast.wormhole.api;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.HexFormat;
import java.util.List;

/** Names a cell through all its histories, so that a host can refuse another cell's files. */
public record CellId(long value) implements Encodable {
  /**
   * Derives the identifier from the random keys that the cell was created with, so that the hosts
   * of a deployment whose bundles name none agree on it.
   */
  public static CellId deriveFrom(List<VerificationKey> initialWormholeKeys) {
    return new CellId(
        Digest.compute(new Encoder(256).putList(initialWormholeKeys).toBytes()).word0());
  }

  public static CellId readFrom(Decoder decoder) {
    return new CellId(decoder.getLong());
  }

  public static CellId parseHex(String text) {
    return Decoder.decode(HexFormat.of().parseHex(text), CellId::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(value);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value);
  }
}
