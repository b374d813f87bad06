package io.gridcast.base;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A SHA-256 digest. */
public record Digest(long word0, long word1, long word2, long word3)
    implements Encodable, Comparable<Digest> {
  public static final int BYTES = 32;
  public static final Digest ZERO = new Digest(0, 0, 0, 0);

  private static final ThreadLocal<MessageDigest> HASHER =
      ThreadLocal.withInitial(Digest::createHasher);

  public static Digest compute(byte[] bytes) {
    return compute(bytes, 0, bytes.length);
  }

  public static Digest compute(byte[] bytes, int offset, int length) {
    MessageDigest hasher = HASHER.get();
    hasher.update(bytes, offset, length);
    return readFrom(new Decoder(hasher.digest()));
  }

  /** Returns a SHA-256 instance of the preferred provider. */
  public static MessageDigest createHasher() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides SHA-256", e);
    }
  }

  public static Digest readFrom(Decoder decoder) {
    return new Digest(decoder.getLong(), decoder.getLong(), decoder.getLong(), decoder.getLong());
  }

  public static Digest parseHex(String text) {
    return Decoder.decode(HexFormat.of().parseHex(text), Digest::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(word0).putLong(word1).putLong(word2).putLong(word3);
  }

  // Written out, since a record's own go through method handles, which only C2 makes cheap.
  @Override
  public boolean equals(Object other) {
    return other instanceof Digest that
        && word0 == that.word0
        && word1 == that.word1
        && word2 == that.word2
        && word3 == that.word3;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(word0);
  }

  /** Keeps a hash table fast when hostile digests have equal hash codes. */
  @Override
  public int compareTo(Digest other) {
    int order = Long.compare(word0, other.word0);
    order = order != 0 ? order : Long.compare(word1, other.word1);
    order = order != 0 ? order : Long.compare(word2, other.word2);
    return order != 0 ? order : Long.compare(word3, other.word3);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(encode());
  }
}
