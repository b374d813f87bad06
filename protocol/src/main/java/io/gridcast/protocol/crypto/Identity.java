package io.gridcast.protocol.crypto;

import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.interfaces.EdECPrivateKey;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An Ed25519 key pair, which signs and authenticates TLS connections. Thread-safe. */
public final class Identity implements Signer {
  private static final String TEXT_PREFIX = "gridcast-private-key-1:";
  private static final Pattern TEXT_PATTERN =
      Pattern.compile(TEXT_PREFIX + "(\\p{XDigit}{64}):(\\p{XDigit}{64})");

  static {
    CryptoProvider.install();
  }

  private final PrivateKey privateKey;
  private final VerificationKey key;
  private final Signature signer;

  private Identity(PrivateKey privateKey, VerificationKey key) throws GeneralSecurityException {
    this.privateKey = privateKey;
    this.key = key;
    // Importing a private key costs as much as a signature, so it is done once.
    this.signer = Signature.getInstance(Ed25519Keys.ALGORITHM);
    signer.initSign(privateKey);
  }

  public static Identity generate() {
    try {
      KeyPair pair = KeyPairGenerator.getInstance(Ed25519Keys.ALGORITHM).generateKeyPair();
      return new Identity(pair.getPrivate(), Ed25519Keys.toVerificationKey(pair.getPublic()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot generate an Ed25519 key", e);
    }
  }

  /** Does not check that {@code key} is the public key of {@code seed}. */
  public static Identity importKey(byte[] seed, VerificationKey key) {
    try {
      return new Identity(Ed25519Keys.toPrivateKey(seed), key);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot import an Ed25519 key", e);
    }
  }

  /**
   * Reads the text of {@link #formatPrivateKey}, ignoring surrounding white space.
   *
   * @throws IllegalArgumentException if it is malformed or damaged; the message does not quote it
   */
  public static Identity parsePrivateKey(String text) {
    Matcher matcher = TEXT_PATTERN.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "private key is malformed, expected " + TEXT_PREFIX + "<64 hex digits>:<64 hex digits>");
    }
    Identity identity =
        importKey(
            HexFormat.of().parseHex(matcher.group(1)), VerificationKey.parseHex(matcher.group(2)));
    byte[] probe = identity.key.encode();
    if (!new Ed25519Verifier().verify(identity.key, probe, identity.sign(probe))) {
      throw new IllegalArgumentException("private key does not match its public key");
    }
    return identity;
  }

  /** Returns the secret as one line: a versioned prefix, the seed and the public key. */
  public String formatPrivateKey() {
    byte[] seed = ((EdECPrivateKey) privateKey).getBytes().orElseThrow();
    return TEXT_PREFIX + HexFormat.of().formatHex(seed) + ":" + key;
  }

  @Override
  public VerificationKey getKey() {
    return key;
  }

  @Override
  public synchronized byte[] sign(byte[] message) {
    try {
      signer.update(message);
      return signer.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with key=" + key, e);
    }
  }

  PrivateKey getPrivateKey() {
    return privateKey;
  }
}
