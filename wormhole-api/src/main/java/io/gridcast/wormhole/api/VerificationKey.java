package io.gridcast.wormhole.api;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/** An Ed25519 public key in its 32-byte encoding. Its text form is hexadecimal. */
public record VerificationKey(Digest bits) implements Encodable {
  public static final VerificationKey NONE = new VerificationKey(Digest.ZERO);

  public static VerificationKey readFrom(Decoder decoder) {
    return new VerificationKey(Digest.readFrom(decoder));
  }

  public static VerificationKey parseHex(String text) {
    return new VerificationKey(Digest.parseHex(text));
  }

  @Override
  public void writeTo(Encoder encoder) {
    bits.writeTo(encoder);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof VerificationKey that && bits.equals(that.bits);
  }

  @Override
  public int hashCode() {
    return bits.hashCode();
  }

  @Override
  public String toString() {
    return bits.toString();
  }
}
