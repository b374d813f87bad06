package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * Starts or ends a process's claim of its substation's next commands, which the group then grants
 * in their own entries, as {@link GridEvent.CommandGranted}.
 *
 * @param claimId random, and only in the memory of one process, so that no restart reuses a grant
 * @param leaseId in a start, that of a gateway, or 0 for another program
 * @param lastUsedMicros in an end, the time of the last grant that the process has used, or 0
 */
public record StandingClaim(Action action, long claimId, long leaseId, long lastUsedMicros)
    implements GridUpdate<StandingClaim.Receipt> {
  /** A claim without a lease lasts this long after its last start. */
  public static final long DURATION_MICROS = 60_000_000;

  /** A gateway's claim holds while its lease was extended this recently. */
  public static final long MAX_LEASE_AGE_MICROS = 2_000_000;

  /** A grant must be used this soon, since no tag, revocation or interlock can stop it. */
  public static final long MAX_GRANT_AGE_MICROS = 500_000;

  /** The operation. The ordinal is the wire code. */
  public enum Action {
    /** Replaces the substation's standing claim, or extends it if it has this id. */
    START,
    /** Removes the claim with this id, and makes the command of its unused grant unclaimed. */
    END
  }

  /**
   * The result.
   *
   * @param openGrantMicros the time of this claim's grant whose command has no result, or 0
   */
  public record Receipt(long openGrantMicros) implements Encodable {
    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putVersion(encoder).putLong(openGrantMicros);
    }

    static Receipt readFrom(Decoder decoder) {
      return new Receipt(GridFormat.checkVersion(decoder).getCounter());
    }
  }

  public StandingClaim {
    GridFormat.checkRange("claimId", claimId, 1, 1L << 62);
    GridFormat.checkCounter("leaseId", leaseId);
    GridFormat.checkCounter("lastUsedMicros", lastUsedMicros);
  }

  @Override
  public Receipt decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, Receipt::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.STANDING_CLAIM.writeHeader(encoder).putEnum(action).putLong(claimId);
    encoder.putLong(leaseId).putLong(lastUsedMicros);
  }

  static StandingClaim readBody(Decoder decoder) {
    return new StandingClaim(
        decoder.getEnum(Action.values()),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter());
  }
}
