package io.gridcast.wormhole.api;

/** Checks signatures. A malformed key or signature is invalid, never an exception. */
public interface Verifier {
  boolean verify(VerificationKey key, byte[] message, byte[] signature);
}
