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
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;

/**
 * One wormhole's secrets. During a rotation, up to two earlier control keys follow the new.
 *
 * @param controlKeyVersion rises with each rotation; 0 for the cell's initial control key
 */
public record WormholeKeys(
    List<byte[]> controlKeys,
    long controlKeyVersion,
    PrivateKey privateKey,
    VerificationKey publicKey)
    implements Signer {
  public static final String VERSION = "1";
  private static final String ALGORITHM = "Ed25519";

  public static WormholeKeys read(Path path) throws IOException {
    PropertiesFile file = new PropertiesFile(path);
    Function<String, byte[]> parser = text -> Digest.parseHex(text).encode();
    List<byte[]> controlKeys = new ArrayList<>(List.of(file.getValue("control_secret", parser)));
    for (String name : List.of("previous_control_secret", "oldest_control_secret")) {
      if (file.containsKey(name)) {
        controlKeys.add(file.getValue(name, parser));
      }
    }
    long version =
        file.containsKey("control_version") ? file.getValue("control_version", Long::parseLong) : 0;
    PrivateKey privateKey = file.getValue("signing_secret", WormholeKeys::parsePrivateKey);
    VerificationKey publicKey = file.getValue("public_key", VerificationKey::parseHex);
    file.rejectUnreadKeys();
    return new WormholeKeys(List.copyOf(controlKeys), version, privateKey, publicKey);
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
