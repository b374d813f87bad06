package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;

/**
 * Represents a {@link ConnectionAppend} in the group stream, after the updates that the group has
 * derived from it. A client cannot submit it.
 *
 * @param topicalMillis how long after this event's time the gateway's points stay topical, unless a
 *     later event extends that
 */
public record ConnectionStatus(long connectionId, LeaseEffect leaseEffect, int topicalMillis)
    implements DerivedUpdate {
  /** What the records did to the gateway's lease. The ordinal is the wire code. */
  public enum LeaseEffect {
    RENEW,
    RELEASE,
    /** The lease had ended before, so the records were late. */
    NONE
  }

  public ConnectionStatus {
    GridFormat.checkCounter("connectionId", connectionId);
    checkTopicalMillis(topicalMillis);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.CONNECTION_STATUS.writeHeader(encoder).putLong(connectionId);
    encoder.putEnum(leaseEffect).putInt(topicalMillis);
  }

  static ConnectionStatus readBody(Decoder decoder) {
    return new ConnectionStatus(
        decoder.getCounter(), decoder.getEnum(LeaseEffect.values()), decoder.getInt());
  }

  static void checkTopicalMillis(int topicalMillis) {
    GridFormat.checkRange(
        "topicalMillis", topicalMillis, 0, GatewayLeaseState.TOPICAL_DURATION_MICROS / 1000);
  }
}
