package io.gridcast.wormhole.config;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.HexFormat;

/** One wormhole's secrets: its Ed25519 key, and the cell's key for the control channel. */
public final class WormholeKeys implements Signer {
  private static final String ALGORITHM = "Ed25519";

  private final byte[] controlKey;
  private final PrivateKey privateKey;
  private final VerificationKey publicKey;

  private WormholeKeys(byte[] controlKey, PrivateKey privateKey, VerificationKey publicKey) {
    this.controlKey = controlKey;
    this.privateKey = privateKey;
    this.publicKey = publicKey;
  }

  public static WormholeKeys read(Path path) throws IOException {
    PropertiesFile file = new PropertiesFile(path);
    WormholeKeys keys =
        new WormholeKeys(
            file.getValue("control_secret", text -> Digest.parseHex(text).encode()),
            file.getValue("signing_secret", WormholeKeys::parsePrivateKey),
            file.getValue("public_key", VerificationKey::parseHex));
    file.rejectUnreadKeys();
    return keys;
  }

  public byte[] getControlKey() {
    return controlKey.clone();
  }

  @Override
  public VerificationKey getKey() {
    return publicKey;
  }

  @Override
  public byte[] sign(byte[] message) {
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initSign(privateKey);
      signature.update(message);
      return signature.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK provides Ed25519", e);
    }
  }

  private static PrivateKey parsePrivateKey(String text) {
    try {
      return KeyFactory.getInstance(ALGORITHM)
          .generatePrivate(new PKCS8EncodedKeySpec(HexFormat.of().parseHex(text)));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("not a PKCS#8 Ed25519 key", e);
    }
  }
}
