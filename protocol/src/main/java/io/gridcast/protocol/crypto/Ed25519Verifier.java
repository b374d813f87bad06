package io.gridcast.protocol.crypto;

import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.Verifier;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks Ed25519 signatures by the cofactorless equation of RFC 8032, and refuses {@link WeakKeys}.
 * The result does not depend on the provider. Thread-safe.
 */
public final class Ed25519Verifier implements Verifier {
  private static final int MAX_CACHED_KEYS = 1024;

  /** Importing a key costs as much as a check. A verifier is removed while a thread uses it. */
  private final Map<VerificationKey, Signature> idleVerifiers = new ConcurrentHashMap<>();

  public Ed25519Verifier() {
    CryptoProvider.install();
  }

  @Override
  public boolean verify(VerificationKey key, byte[] message, byte[] signature) {
    if (signature.length != Signer.SIGNATURE_BYTES || WeakKeys.contains(key)) {
      return false;
    }
    try {
      Signature verifier = idleVerifiers.remove(key);
      if (verifier == null) {
        verifier = Signature.getInstance(Ed25519Keys.ALGORITHM);
        verifier.initVerify(Ed25519Keys.toPublicKey(key));
      }
      verifier.update(message);
      if (!verifier.verify(signature)) {
        // The verifier is dropped, since a provider need not reset it after a failure.
        return false;
      }
      if (idleVerifiers.size() >= MAX_CACHED_KEYS) {
        idleVerifiers.clear();
      }
      idleVerifiers.put(key, verifier);
      return true;
    } catch (GeneralSecurityException e) {
      return false; // The JDK throws for an invalid point or scalar.
    }
  }
}
