package io.gridcast.wormhole.api;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/** The Merkle root of a shard's state after the entry at {@code index}. */
public record Checkpoint(long index, Digest root) implements Encodable {
  /** The empty state, before the first entry. */
  public static final Checkpoint INITIAL = new Checkpoint(0, Digest.ZERO);

  public static Checkpoint readFrom(Decoder decoder) {
    return new Checkpoint(decoder.getCounter(), Digest.readFrom(decoder));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(index).put(root);
  }
}
