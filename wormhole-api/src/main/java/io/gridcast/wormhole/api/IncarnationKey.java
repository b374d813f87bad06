package io.gridcast.wormhole.api;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.interfaces.EdECPrivateKey;
import java.util.Arrays;

/**
 * The Ed25519 key pair of one incarnation, which precedes the notices on its socket. The wormhole
 * generates it, so not even a replica that is hostile from its start can reuse a key.
 *
 * @param seed the 32 bytes of the private key
 */
public record IncarnationKey(Digest seed, VerificationKey publicKey) implements Encodable {
  private static final int KEY_BYTES = 32;

  public static IncarnationKey generateKey() {
    KeyPair pair;
    try {
      pair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot generate an Ed25519 key", e);
    }
    byte[] keyInfo = pair.getPublic().getEncoded(); // By RFC 8410, it ends with the raw key.
    return new IncarnationKey(
        Decoder.decode(
            ((EdECPrivateKey) pair.getPrivate()).getBytes().orElseThrow(), Digest::readFrom),
        Decoder.decode(
            Arrays.copyOfRange(keyInfo, keyInfo.length - KEY_BYTES, keyInfo.length),
            VerificationKey::readFrom));
  }

  /** Reads the first bytes of {@code socket}, which must be in blocking mode. */
  public static IncarnationKey receiveKey(ReadableByteChannel socket) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(2 * KEY_BYTES);
    while (buffer.hasRemaining()) {
      if (socket.read(buffer) < 0) {
        throw new EOFException("the socket was closed before the incarnation's key");
      }
    }
    Decoder decoder = new Decoder(buffer.array());
    return new IncarnationKey(Digest.readFrom(decoder), VerificationKey.readFrom(decoder));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(seed).put(publicKey);
  }

  /** Omits the private key. */
  @Override
  public String toString() {
    return publicKey.toString();
  }
}
