package io.gridcast.base;

/** A value with one canonical encoding. */
public interface Encodable {
  void writeTo(Encoder encoder);

  default byte[] encode() {
    return new Encoder(128).put(this).toBytes();
  }
}
