package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * The length and the digest of a frame. It stands for the frame when members' copies are compared.
 */
public record Fingerprint(int length, Digest digest) implements Encodable {
  public static Fingerprint compute(byte[] frame) {
    return new Fingerprint(frame.length, Digest.compute(frame));
  }

  public static Fingerprint readFrom(Decoder decoder) {
    return new Fingerprint(
        Varint.readInt(decoder, "length", Limits.MAX_FRAME_BYTES), Digest.readFrom(decoder));
  }

  @Override
  public void writeTo(Encoder encoder) {
    Varint.write(encoder, length).put(digest);
  }

  // Written out, like those of Digest.
  @Override
  public boolean equals(Object other) {
    return other instanceof Fingerprint that && length == that.length && digest.equals(that.digest);
  }

  @Override
  public int hashCode() {
    return digest.hashCode();
  }
}
