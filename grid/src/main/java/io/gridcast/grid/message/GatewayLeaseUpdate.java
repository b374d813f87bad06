package io.gridcast.grid.message;

import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Encoder;

/**
 * A gateway's operation on its substation's lease.
 *
 * @param acknowledgedReportCount raises {@link GatewayLeaseState#acknowledgedReportCount}
 */
public record GatewayLeaseUpdate(Action action, long leaseId, long acknowledgedReportCount)
    implements GridUpdate<GatewayLeaseState> {
  /** The operation. The ordinal is the wire code. */
  public enum Action {
    /** Takes the lease. It is refused while another gateway holds it. */
    ACQUIRE,
    /** Extends the lease, also after its expiry. It is refused once the lease has been replaced. */
    RENEW,
    RELEASE,
    /** Announces a standby gateway, and ends the lease early unless its holder answers. */
    PROBE
  }

  public GatewayLeaseUpdate {
    GatewayLeaseState.checkLeaseId(leaseId);
    GridFormat.checkCounter("acknowledgedReportCount", acknowledgedReportCount);
  }

  @Override
  public GatewayLeaseState decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, GatewayLeaseState::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.GATEWAY_LEASE_UPDATE.writeHeader(encoder).putEnum(action);
    encoder.putLong(leaseId).putLong(acknowledgedReportCount);
  }

  static GatewayLeaseUpdate readBody(Decoder decoder) {
    return new GatewayLeaseUpdate(
        decoder.getEnum(Action.values()), decoder.getCounter(), decoder.getCounter());
  }
}
