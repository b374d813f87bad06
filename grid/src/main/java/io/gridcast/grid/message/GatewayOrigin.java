package io.gridcast.grid.message;

import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Encodable;
import io.gridcast.wormhole.api.Encoder;

/**
 * Binds a point update to a gateway's lease. The group refuses the update once the lease has been
 * replaced, and the point reads as not topical once the lease has ended.
 *
 * @param reportNumber counts the substation's change reports at alarm addresses, from 1; 0 if the
 *     update is not one. The group accepts them only in sequence.
 * @param fingerprint identifies the report if the outstation sends it again
 */
public record GatewayOrigin(long leaseId, long reportNumber, long fingerprint)
    implements Encodable {
  public GatewayOrigin {
    GatewayLeaseState.checkLeaseId(leaseId);
    GridFormat.checkCounter("reportNumber", reportNumber);
  }

  public GatewayOrigin(long leaseId) {
    this(leaseId, 0, 0);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(leaseId).putBoolean(reportNumber != 0);
    if (reportNumber != 0) {
      encoder.putLong(reportNumber).putLong(fingerprint);
    }
  }

  static GatewayOrigin readFrom(Decoder decoder) {
    long leaseId = decoder.getCounter();
    return decoder.getBoolean()
        ? new GatewayOrigin(
            leaseId, GridFormat.getFlaggedCounter(decoder, "reportNumber"), decoder.getLong())
        : new GatewayOrigin(leaseId);
  }
}
