package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * The lease that makes one of a substation's gateways the active one.
 *
 * @param leaseId the random identifier of the last holder's connection, or 0 after its end. Unlike
 *     {@code connectionId}, it does not repeat after a restore.
 * @param remainingMicros the agreed time until the lease expires; 0 if it is vacant
 * @param timestampMicros the agreed time of this state
 * @param connectionId counts the substation's acquisitions, from 1
 * @param missingHeartbeatCount the last connection is settled after this many further heartbeats
 * @param hasStalePoints whether the group stream may still show points of an ended connection as
 *     good. Each lease update and each append publishes some of them as not topical.
 */
public record GatewayLeaseState(
    long leaseId,
    long remainingMicros,
    long timestampMicros,
    long connectionId,
    int missingHeartbeatCount,
    boolean hasStalePoints)
    implements Encodable {
  /** Any message of the holder extends the lease to this duration. */
  public static final long DURATION_MICROS = 20_000_000;

  /** The holder's points are topical for this long after the time in its last heartbeat. */
  public static final long TOPICAL_DURATION_MICROS = 4_000_000;

  /** No other gateway can hold the lease for this long after a message of its holder. */
  public static final long PROBE_TIMEOUT_MICROS = 3_000_000;

  /** The identifier in the messages of a gateway that holds no lease. */
  public static final long NO_LEASE_ID = 1L << 62;

  /** The reason of each rejection that the lease causes starts with this text. */
  public static final String REJECTION_PREFIX = "gateway lease: ";

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putVersion(encoder).putLong(leaseId).putLong(remainingMicros);
    encoder.putLong(timestampMicros).putLong(connectionId);
    encoder.putByte(missingHeartbeatCount).putBoolean(hasStalePoints);
  }

  static GatewayLeaseState readFrom(Decoder decoder) {
    return new GatewayLeaseState(
        GridFormat.checkVersion(decoder).getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getByte(),
        decoder.getBoolean());
  }

  static void checkLeaseId(long leaseId) {
    GridFormat.checkRange("leaseId", leaseId, 1, 1L << 62);
  }
}
