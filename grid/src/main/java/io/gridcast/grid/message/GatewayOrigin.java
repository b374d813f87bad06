package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.List;

/**
 * Binds a point update to a gateway's lease. The group refuses the update once the lease has been
 * replaced, and the point reads as not topical once the lease has ended.
 *
 * @param reportNumber counts the substation's updates of a numbered {@link Kind}, from 1; 0 for any
 *     other. The group accepts them only in sequence.
 * @param fingerprint identifies a change report if the outstation sends it again; otherwise 0
 * @param isDisconnected whether the lease's connection has ended, so that its points are not
 *     topical
 */
public record GatewayOrigin(
    long leaseId, Kind kind, long reportNumber, long fingerprint, boolean isDisconnected)
    implements Encodable {
  /** It shares a byte with the kind. */
  private static final int DISCONNECTED_FLAG = 0x80;

  private static final List<Kind> KINDS = List.of(Kind.values());

  public static final GatewayOrigin INVALIDATION =
      new GatewayOrigin(GatewayLeaseState.NO_LEASE_ID, Kind.INVALIDATION, 0, 0);

  /** What the update is. The ordinal is the wire code. */
  public enum Kind {
    VALUE,
    /** A change report at an alarm address. */
    REPORT,
    /**
     * A change report, or the polled value that follows one, whose alarm may have been raised
     * before.
     */
    POSSIBLE_REPEAT,
    /** A polled value that raises the alarm of an unreported change. */
    INFERRED_ALARM,
    /** Any other value at an alarm address. A full group stores it, for later comparisons. */
    ALARM_BASELINE,
    /** Flags the stored value of an ended lease as not topical. It needs no lease. */
    INVALIDATION;

    public boolean isNumbered() {
      return this == REPORT || this == POSSIBLE_REPEAT || this == INFERRED_ALARM;
    }
  }

  public GatewayOrigin {
    GatewayLeaseState.checkLeaseId(leaseId);
    GridFormat.checkRange(
        "reportNumber", reportNumber, kind.isNumbered() ? 1 : 0, kind.isNumbered() ? 1L << 62 : 0);
  }

  public GatewayOrigin(long leaseId, Kind kind, long reportNumber, long fingerprint) {
    this(leaseId, kind, reportNumber, fingerprint, false);
  }

  public GatewayOrigin(long leaseId, long reportNumber, long fingerprint) {
    this(leaseId, reportNumber == 0 ? Kind.VALUE : Kind.REPORT, reportNumber, fingerprint);
  }

  public GatewayOrigin(long leaseId) {
    this(leaseId, 0, 0);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder
        .putLong(leaseId)
        .putByte(KINDS.indexOf(kind) | (isDisconnected ? DISCONNECTED_FLAG : 0));
    if (kind.isNumbered()) {
      encoder.putLong(reportNumber).putLong(fingerprint);
    }
  }

  static GatewayOrigin readFrom(Decoder decoder) {
    long leaseId = decoder.getCounter();
    int code = decoder.getByte();
    GridFormat.checkRange("kind", code & ~DISCONNECTED_FLAG, 0, KINDS.size() - 1);
    Kind kind = KINDS.get(code & ~DISCONNECTED_FLAG);
    boolean isDisconnected = (code & DISCONNECTED_FLAG) != 0;
    return kind.isNumbered()
        ? new GatewayOrigin(leaseId, kind, decoder.getCounter(), decoder.getLong(), isDisconnected)
        : new GatewayOrigin(leaseId, kind, 0, 0, isDisconnected);
  }
}
