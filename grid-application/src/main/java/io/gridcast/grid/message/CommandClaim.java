package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A substation's durable intent to carry out a command. The group grants at most one claim for each
 * command, so a substation that acts only on a grant never acts twice, even if it loses its disk.
 *
 * @param leaseId refuses the claim while a gateway with another lease is active; 0 for no condition
 * @param expiryMicros the command's, which tells it from another with its number after a restore or
 *     a format. The group rejects 0.
 * @param checksum see {@link CommandReference#checksum}
 * @param hasAddedIdentity see {@link CommandReference#hasAddedIdentity}
 */
public record CommandClaim(
    long commandNumber, long leaseId, long expiryMicros, long checksum, boolean hasAddedIdentity)
    implements GridUpdate<CommandClaim.Receipt>, CommandReference {
  private static final String REFUSAL_SEPARATOR = "; ";

  /** The group's decision. */
  public enum Status {
    /** This is the first claim, and the command has not expired. */
    GRANTED,
    /**
     * An earlier claim was granted and no result followed, or a new epoch may have withdrawn one:
     * the outcome is unknown.
     */
    ALREADY_CLAIMED,
    /** The command expired before any claim, or before the grant reached the caller. */
    EXPIRED,
    /**
     * The command has a result, or a tag or a cancellation has stopped it. A claim without a {@code
     * leaseId} then gives it the result {@code FAILED}. Any other claimant reports one.
     */
    COMPLETED;

    /** Returns the reason with which the group rejects a claim that has this status. */
    public String getRejectionReason() {
      return "the claim is not granted: status=" + name();
    }

    /** Like {@link #getRejectionReason()}, for a command with {@link CommandState#refusal}. */
    public String getRejectionReason(String refusal) {
      return getRejectionReason() + (refusal.isEmpty() ? "" : REFUSAL_SEPARATOR + refusal);
    }
  }

  /**
   * The result of a claim.
   *
   * @param timestampMicros the agreed time of the claim
   * @param expiryMicros the agreed time at which the grant ends, or 0 if the group gave none
   * @param refusal see {@link CommandState#refusal}
   */
  public record Receipt(Status status, long timestampMicros, long expiryMicros, String refusal)
      implements Encodable {
    public Receipt(Status status, long timestampMicros, long expiryMicros) {
      this(status, timestampMicros, expiryMicros, "");
    }

    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putVersion(encoder).putEnum(status).putLong(timestampMicros).putLong(expiryMicros);
      GridFormat.putRefusal(encoder, refusal);
    }

    static Receipt readFrom(Decoder decoder) {
      return new Receipt(
          GridFormat.checkVersion(decoder).getEnum(Status.values()),
          decoder.getCounter(),
          decoder.getCounter(),
          decoder.getRemaining() > 0 ? GridFormat.getRefusal(decoder) : "");
    }
  }

  public CommandClaim {
    GridFormat.checkCounter("commandNumber", commandNumber);
    GridFormat.checkCounter("leaseId", leaseId);
    GridFormat.checkCounter("expiryMicros", expiryMicros);
    GridFormat.checkRange(
        "checksum", checksum, hasAddedIdentity ? 1 : 0, expiryMicros == 0 ? 0 : 0xffffffffL);
  }

  public CommandClaim(long commandNumber, long leaseId, long expiryMicros, long checksum) {
    this(commandNumber, leaseId, expiryMicros, checksum, false);
  }

  public CommandClaim(long commandNumber, long leaseId, long expiryMicros) {
    this(commandNumber, leaseId, expiryMicros, 0);
  }

  public CommandClaim(GridEvent.CommandIssued issued, long leaseId) {
    this(issued.commandNumber(), leaseId, issued.expiryMicros(), issued.computeChecksum());
  }

  public CommandClaim(GridEvent.CommandIssued issued) {
    this(issued, 0);
  }

  /** Lacks the expiry, which {@code GridClient} adds if its outbox listener had the command. */
  public CommandClaim(long commandNumber) {
    this(commandNumber, 0, 0);
  }

  /** Lacks the expiry, which {@code GridClient} adds if its outbox listener had the command. */
  public CommandClaim(long commandNumber, long leaseId) {
    this(commandNumber, leaseId, 0);
  }

  public CommandClaim withExpiry(long value) {
    return withIdentity(value, 0);
  }

  @Override
  public CommandClaim withIdentity(long commandExpiryMicros, long commandChecksum) {
    return new CommandClaim(commandNumber, leaseId, commandExpiryMicros, commandChecksum);
  }

  @Override
  public CommandClaim withAddedIdentity(long commandExpiryMicros, long commandChecksum) {
    return new CommandClaim(commandNumber, leaseId, commandExpiryMicros, commandChecksum, true);
  }

  @Override
  public Receipt decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, Receipt::readFrom);
  }

  @Override
  public @Nullable Receipt decodeRejection(String reason, long timestampMicros) {
    String refusalPrefix = Status.COMPLETED.getRejectionReason() + REFUSAL_SEPARATOR;
    if (reason.startsWith(refusalPrefix)) {
      return new Receipt(
          Status.COMPLETED, timestampMicros, 0, reason.substring(refusalPrefix.length()));
    }
    for (Status status : Status.values()) {
      if (status != Status.GRANTED && reason.equals(status.getRejectionReason())) {
        return new Receipt(status, timestampMicros, 0);
      }
    }
    return null;
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.COMMAND_CLAIM.writeHeader(encoder).putLong(commandNumber);
    if (leaseId != 0 || expiryMicros != 0) {
      encoder.putLong(leaseId);
    }
    if (expiryMicros != 0) {
      encoder.putLong(expiryMicros);
    }
    GridFormat.putChecksum(encoder, checksum);
    GridFormat.putAddedIdentityFlag(encoder, hasAddedIdentity);
  }

  static CommandClaim readBody(Decoder decoder) {
    long commandNumber = decoder.getCounter();
    if (decoder.getRemaining() > Long.BYTES) {
      return new CommandClaim(
          commandNumber,
          decoder.getCounter(),
          GridFormat.getFlaggedCounter(decoder, "expiryMicros"),
          GridFormat.getChecksum(decoder),
          GridFormat.getAddedIdentityFlag(decoder));
    }
    return new CommandClaim(
        commandNumber,
        decoder.getRemaining() > 0 ? GridFormat.getFlaggedCounter(decoder, "leaseId") : 0);
  }
}
