package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;

/**
 * A gateway's operation on its substation's lease.
 *
 * @param acknowledgedReportCount raises {@link GatewayLeaseState#acknowledgedReportCount}
 * @param mayHaveOpenConnection a release sets {@link GatewayLeaseState#mayHaveOpenConnection}
 */
public record GatewayLeaseUpdate(
    Action action, long leaseId, long acknowledgedReportCount, boolean mayHaveOpenConnection)
    implements GridUpdate<GatewayLeaseState> {
  /** The operation. The ordinal is the wire code. */
  public enum Action {
    /** Takes the lease. It is refused while another gateway holds it. */
    ACQUIRE,
    /** Extends the lease, also after its expiry. It is refused once the lease has been replaced. */
    RENEW,
    RELEASE,
    /**
     * Announces a standby gateway, and shortens the lease unless its holder answers. An expired
     * lease ends, and cannot be renewed.
     */
    PROBE
  }

  public GatewayLeaseUpdate {
    GatewayLeaseState.checkLeaseId(leaseId);
    GridFormat.checkCounter("acknowledgedReportCount", acknowledgedReportCount);
  }

  public GatewayLeaseUpdate(Action action, long leaseId, long acknowledgedReportCount) {
    this(action, leaseId, acknowledgedReportCount, true);
  }

  @Override
  public GatewayLeaseState decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, GatewayLeaseState::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.GATEWAY_LEASE_UPDATE.writeHeader(encoder).putEnum(action);
    encoder.putLong(leaseId).putLong(acknowledgedReportCount);
    if (!mayHaveOpenConnection) {
      encoder.putBoolean(false);
    }
  }

  static GatewayLeaseUpdate readBody(Decoder decoder) {
    Action action = decoder.getEnum(Action.values());
    long leaseId = decoder.getCounter();
    long acknowledgedCount = decoder.getCounter();
    boolean isOmitted = decoder.getRemaining() == 0;
    if (!isOmitted) {
      GridFormat.checkRange("mayHaveOpenConnection", decoder.getByte(), 0, 0);
    }
    return new GatewayLeaseUpdate(action, leaseId, acknowledgedCount, isOmitted);
  }
}
