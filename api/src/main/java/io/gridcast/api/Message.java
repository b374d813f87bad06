package io.gridcast.api;

/**
 * A committed message. Every field is the same on every correct replica.
 *
 * @param sender the authenticated sender
 * @param logIndex the position of the message's batch in the group's log
 * @param timestampMicros the agreed time since the Unix epoch; it never decreases, and a step of
 *     the hosts' clocks does not affect it
 * @param epochMicros the agreed time at which the cell last started after an outage of unknown
 *     length
 * @param payload the sender's bytes, which are untrusted
 */
public record Message(
    ClientId sender, long logIndex, long timestampMicros, long epochMicros, byte[] payload) {
  /** Creates a message of a cell that has had no outage. */
  public Message(ClientId sender, long logIndex, long timestampMicros, byte[] payload) {
    this(sender, logIndex, timestampMicros, 0, payload);
  }

  /**
   * Returns whether {@code expiryMicros}, which was set at {@code issuedMicros}, may have passed.
   */
  public boolean hasExpired(long issuedMicros, long expiryMicros) {
    return Expiry.hasPassed(issuedMicros, expiryMicros, timestampMicros, epochMicros);
  }
}
