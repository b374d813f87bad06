package io.gridcast.wormhole.api;

/** The holder of a private key. */
public interface Signer {
  int SIGNATURE_BYTES = 64;

  VerificationKey getKey();

  byte[] sign(byte[] message);
}
