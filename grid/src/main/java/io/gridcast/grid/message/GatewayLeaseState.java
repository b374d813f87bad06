package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * The lease that makes one of a substation's gateways the active one.
 *
 * @param leaseId the random identifier of the last holder's connection, or 0 after a release
 * @param remainingMicros the agreed time until the lease expires; 0 if it is vacant
 * @param reportCount the number of the last committed report; see {@link GatewayOrigin}
 * @param acknowledgedReportCount the outstation has received acknowledgements through this report
 * @param mayHaveOpenConnection whether the outstation may not have seen the last connection end
 */
public record GatewayLeaseState(
    long leaseId,
    long remainingMicros,
    long reportCount,
    long acknowledgedReportCount,
    boolean mayHaveOpenConnection)
    implements Encodable {
  /** Any message of the holder extends the lease to this duration. */
  public static final long DURATION_MICROS = 20_000_000;

  /** The holder's points are topical for this long after any message that extends the lease. */
  public static final long TOPICAL_DURATION_MICROS = 4_000_000;

  /** No other gateway can hold the lease for this long after a message of its holder. */
  public static final long PROBE_TIMEOUT_MICROS = 3_000_000;

  /** The identifier in the messages of a gateway that holds no lease. */
  public static final long NO_LEASE_ID = 1L << 62;

  /** The reason of each rejection that the lease causes starts with this text. */
  public static final String REJECTION_PREFIX = "gateway lease: ";

  /** The reason of the rejection of a report that is out of sequence starts with this text. */
  public static final String SEQUENCE_REJECTION_PREFIX = REJECTION_PREFIX + "reportNumber=";

  /**
   * Returns whether {@code update}, from the group stream, has kept its sender's points topical. A
   * lease's points are no longer topical after the sender's next {@code ACQUIRE} or {@code
   * RELEASE}.
   */
  public static boolean extendsLease(GridUpdate<?> update) {
    long leaseId = 0;
    if (update instanceof GatewayLeaseUpdate lease) {
      return lease.action() == GatewayLeaseUpdate.Action.ACQUIRE
          || lease.action() == GatewayLeaseUpdate.Action.RENEW;
    } else if (update instanceof PointUpdate point && point.origin() != null) {
      leaseId = point.origin().isDisconnected() ? 0 : point.origin().leaseId();
    } else if (update instanceof CommandClaim claim) {
      leaseId = claim.leaseId();
    }
    return leaseId != 0 && leaseId != NO_LEASE_ID;
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putVersion(encoder).putLong(leaseId).putLong(remainingMicros);
    encoder.putLong(reportCount).putLong(acknowledgedReportCount).putBoolean(mayHaveOpenConnection);
  }

  static GatewayLeaseState readFrom(Decoder decoder) {
    GridFormat.checkVersion(decoder);
    return new GatewayLeaseState(
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getBoolean());
  }

  static void checkLeaseId(long leaseId) {
    GridFormat.checkRange("leaseId", leaseId, 1, 1L << 62);
  }
}
