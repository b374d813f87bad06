package io.gridcast.protocol.crypto;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.VerificationKey;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;

/** Converts between raw Ed25519 keys and the JDK's key objects, in the encodings of RFC 8410. */
final class Ed25519Keys {
  static final String ALGORITHM = "Ed25519";
  static final int KEY_BYTES = 32;

  private static final byte[] PUBLIC_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
  private static final byte[] PRIVATE_PREFIX =
      HexFormat.of().parseHex("302e020100300506032b657004220420");

  private Ed25519Keys() {}

  /** Returns the DER encoding of the key's SubjectPublicKeyInfo. */
  static byte[] encodeKeyInfo(VerificationKey key) {
    return new Encoder(PUBLIC_PREFIX.length + KEY_BYTES)
        .putFixedBytes(PUBLIC_PREFIX)
        .put(key)
        .toBytes();
  }

  static PublicKey toPublicKey(VerificationKey key) throws GeneralSecurityException {
    return KeyFactory.getInstance(ALGORITHM)
        .generatePublic(new X509EncodedKeySpec(encodeKeyInfo(key)));
  }

  static PrivateKey toPrivateKey(byte[] seed) throws GeneralSecurityException {
    byte[] encoded =
        new Encoder(PRIVATE_PREFIX.length + KEY_BYTES)
            .putFixedBytes(PRIVATE_PREFIX)
            .putFixedBytes(seed)
            .toBytes();
    return KeyFactory.getInstance(ALGORITHM).generatePrivate(new PKCS8EncodedKeySpec(encoded));
  }

  static VerificationKey toVerificationKey(PublicKey key) throws InvalidKeyException {
    byte[] encoded = key.getEncoded();
    int prefixLength = PUBLIC_PREFIX.length;
    if (encoded.length != prefixLength + KEY_BYTES
        || !Arrays.equals(encoded, 0, prefixLength, PUBLIC_PREFIX, 0, prefixLength)) {
      throw new InvalidKeyException("algorithm=" + key.getAlgorithm() + ", expected Ed25519");
    }
    return Decoder.decode(
        Arrays.copyOfRange(encoded, prefixLength, encoded.length), VerificationKey::readFrom);
  }
}
