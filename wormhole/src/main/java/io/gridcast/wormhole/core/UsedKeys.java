package io.gridcast.wormhole.core;

import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Encodable;
import io.gridcast.wormhole.api.Encoder;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.Arrays;

/** The 64-bit hashes of the last keys that a group's views have named, oldest first. */
final class UsedKeys implements Encodable {
  /** Two days of the default schedule. The bound keeps a snapshot from growing for ever. */
  static final int MAX_COUNT = 1024;

  private long[] hashes = {};

  boolean containsKey(VerificationKey key) {
    long hash = computeHash(key);
    return Arrays.stream(hashes).anyMatch(used -> used == hash);
  }

  void addKey(VerificationKey key) {
    hashes = Arrays.copyOfRange(hashes, hashes.length / MAX_COUNT, hashes.length + 1);
    hashes[hashes.length - 1] = computeHash(key);
  }

  int getEncodedSize() {
    return Integer.BYTES + hashes.length * Long.BYTES;
  }

  void restoreFrom(Decoder decoder) {
    hashes = new long[decoder.getBoundedInt("keyCount", MAX_COUNT)];
    Arrays.setAll(hashes, index -> decoder.getLong());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(hashes.length);
    for (long hash : hashes) {
      encoder.putLong(hash);
    }
  }

  private static long computeHash(VerificationKey key) {
    return Digest.compute(key.encode()).word0();
  }
}
