package io.gridcast.provisioning.backup;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Verifier;
import java.nio.charset.StandardCharsets;

/**
 * An administrator's signature of a backup's digest. It includes the credential, because each copy
 * of the administrator's directory may have issued itself another key.
 */
record BackupSignature(Credential credential, byte[] signature) implements Encodable {
  private static final int VERSION = 1;
  private static final byte[] CONTEXT = "gridcast backup 1".getBytes(StandardCharsets.US_ASCII);

  static BackupSignature signDigest(Digest digest, ClientBundle administrator) {
    return new BackupSignature(
        administrator.groups().get(0).credential(),
        Identity.parsePrivateKey(administrator.privateKey()).sign(getSignedBytes(digest)));
  }

  static BackupSignature readFrom(Decoder decoder) {
    decoder.expectVersion("backup signature", VERSION);
    return new BackupSignature(
        Credential.readFrom(decoder), decoder.getFixedBytes(Signer.SIGNATURE_BYTES));
  }

  /**
   * Returns whether an administrator of the deployment of {@code administrator} has signed {@code
   * digest}, with a key that {@code administrator} has not replaced. A read-only key could
   * otherwise write through a restore.
   */
  boolean verifyDigest(Digest digest, ClientBundle administrator) {
    GroupAccess own = administrator.groups().get(0);
    CellKeys keys = own.descriptor().rotatedKeys();
    Verifier verifier = new Ed25519Verifier();
    return credential.canAdminister()
        && credential.generation() >= own.credential().generation()
        && keys.acceptsIssuer(credential)
        // The issuer chooses the generation, and the bundle may precede the issuer's retirement.
        && keys.successions().stream()
            .skip(credential.authorityNumber())
            .allMatch(successor -> credential.generation() < successor.firstGeneration())
        && keys.hasIssued(credential, own.descriptor().authorityKey(), verifier)
        && verifier.verify(credential.key(), getSignedBytes(digest), signature);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putByte(VERSION).put(credential).putFixedBytes(signature);
  }

  private static byte[] getSignedBytes(Digest digest) {
    return new Encoder(64).putFixedBytes(CONTEXT).put(digest).toBytes();
  }
}
