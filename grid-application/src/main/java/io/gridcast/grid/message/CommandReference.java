package io.gridcast.grid.message;

/** A substation's update that refers to one of its commands. */
public sealed interface CommandReference permits CommandClaim, CommandResult {
  long commandNumber();

  /** Returns the command's expiry, or 0 if the update has only the command's number. */
  long expiryMicros();

  /** Returns the command's {@link GridEvent.CommandIssued#computeChecksum}, or 0 for any. */
  long checksum();

  /**
   * Returns whether the program gave only the number. The group checks the expiry and the checksum
   * that were added, and omits them from the group stream.
   */
  boolean hasAddedIdentity();

  GridUpdate<?> withIdentity(long expiryMicros, long checksum);

  GridUpdate<?> withAddedIdentity(long expiryMicros, long checksum);
}
