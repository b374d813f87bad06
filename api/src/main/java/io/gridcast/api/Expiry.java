package io.gridcast.api;

/** The one rule by which requests, events and an application's own deadlines expire. */
public final class Expiry {
  private Expiry() {}

  /**
   * Returns whether {@code expiryMicros} may have passed at {@code nowMicros}. One that was issued
   * before the current epoch has: nobody knows how long the outage between them was.
   */
  public static boolean hasPassed(
      long issuedMicros, long expiryMicros, long nowMicros, long epochMicros) {
    return nowMicros > expiryMicros
        || (issuedMicros < epochMicros && expiryMicros != Transaction.NO_EXPIRY);
  }
}
