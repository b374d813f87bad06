package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;

/** A gateway's operation on its substation's lease. */
public record GatewayLeaseUpdate(Action action, long leaseId)
    implements GridUpdate<GatewayLeaseState> {
  /** The operation. The ordinal is the wire code. */
  public enum Action {
    /**
     * Takes the lease, and opens the log of the next connection. It is refused while another
     * gateway holds the lease. From the holder, it is a renewal.
     */
    ACQUIRE,
    /** Extends the lease, but keeps no point topical. It is refused once the lease has ended. */
    RENEW,
    /** Ends the lease ahead of the connection's log, whose remaining records are then late. */
    RELEASE,
    /** Announces a standby gateway, and shortens the lease unless its holder answers. */
    PROBE,
    /** Only advances the publication of stale points. It needs no lease. */
    INVALIDATE
  }

  public GatewayLeaseUpdate {
    GatewayLeaseState.checkLeaseId(leaseId);
  }

  @Override
  public GatewayLeaseState decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, GatewayLeaseState::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.GATEWAY_LEASE_UPDATE.writeHeader(encoder).putEnum(action).putLong(leaseId);
  }

  static GatewayLeaseUpdate readBody(Decoder decoder) {
    return new GatewayLeaseUpdate(decoder.getEnum(Action.values()), decoder.getCounter());
  }
}
