package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.List;

/**
 * Consecutive records of a connection's log. The group applies those from its cursor on, and none
 * after a gap, so a gateway may pipeline and repeat appends. It renews the lease of the current
 * connection. The records of any other connection are applied as late.
 *
 * @param confirmedCount the highest {@link Receipt#nextIndex} that the sender was given. It
 *     replaces a cursor that the group has evicted, or has lost in a restore.
 * @param mayGrowState if false, the group stores only what needs no more room, and still publishes
 *     every update and alarm
 */
public record ConnectionAppend(
    long leaseId,
    long connectionId,
    long confirmedCount,
    long firstIndex,
    List<ConnectionRecord> records,
    boolean mayGrowState)
    implements GridUpdate<ConnectionAppend.Receipt> {
  public static final int MAX_RECORD_COUNT = 64;

  /** That many alarms at scattered addresses stay within the work limit of one call. */
  public static final int MAX_OBJECT_COUNT = 512;

  /** Something that the gateway's operator should know about a point. */
  public record Notice(Kind kind, PointId point) implements Encodable {
    /** The ordinal is the wire code. */
    public enum Kind {
      /** The value exceeds a limit on the state. Its update and alarm are still published. */
      NOT_STORED,
      /** A further type at an address was given this named point. */
      NAMED,
      /** The value has replaced one of another type. */
      RETYPED,
      /** A settled connection has reported a time tag that precedes the point's highest. */
      OLD_TIME_TAG
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putEnum(kind).put(point);
    }

    static Notice readFrom(Decoder decoder) {
      return new Notice(decoder.getEnum(Kind.values()), PointId.readFrom(decoder));
    }
  }

  /**
   * The result of an append.
   *
   * @param nextIndex the cursor: all records before it are committed
   * @param isCurrent whether the append has renewed the lease
   * @param hasStalePoints see {@link GatewayLeaseState#hasStalePoints}
   * @param notices the first {@link #MAX_NOTICE_COUNT}
   */
  public record Receipt(
      long nextIndex,
      boolean isCurrent,
      long timestampMicros,
      boolean hasStalePoints,
      List<Notice> notices)
      implements Encodable {
    public static final int MAX_NOTICE_COUNT = 16;

    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putVersion(encoder).putLong(nextIndex).putBoolean(isCurrent);
      encoder.putLong(timestampMicros).putBoolean(hasStalePoints).putList(notices);
    }

    static Receipt readFrom(Decoder decoder) {
      return new Receipt(
          GridFormat.checkVersion(decoder).getCounter(),
          decoder.getBoolean(),
          decoder.getCounter(),
          decoder.getBoolean(),
          decoder.getList(MAX_NOTICE_COUNT, Notice::readFrom));
    }
  }

  public ConnectionAppend {
    GatewayLeaseState.checkLeaseId(leaseId);
    GridFormat.checkCounter("connectionId", connectionId);
    GridFormat.checkRange("firstIndex", firstIndex, 0, 1L << 61);
    GridFormat.checkRange("confirmedCount", confirmedCount, 0, firstIndex);
    records = List.copyOf(records);
    GridFormat.checkRange("recordCount", records.size(), 0, MAX_RECORD_COUNT);
    int objectCount = records.stream().mapToInt(ConnectionRecord::getObjectCount).sum();
    GridFormat.checkRange("objectCount", objectCount, 0, MAX_OBJECT_COUNT);
  }

  public ConnectionAppend(
      long leaseId,
      long connectionId,
      long confirmedCount,
      long firstIndex,
      List<ConnectionRecord> records) {
    this(leaseId, connectionId, confirmedCount, firstIndex, records, true);
  }

  /** Returns whether {@link #withoutGrowth} avoids a rejection with {@code reason}. */
  public static boolean isQuotaRejection(String reason) {
    return reason.startsWith("state quota exceeded");
  }

  public ConnectionAppend withoutGrowth() {
    return new ConnectionAppend(leaseId, connectionId, confirmedCount, firstIndex, records, false);
  }

  @Override
  public Receipt decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, Receipt::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.CONNECTION_APPEND.writeHeader(encoder).putLong(leaseId).putLong(connectionId);
    encoder.putLong(confirmedCount).putLong(firstIndex).putList(records).putBoolean(mayGrowState);
  }

  static ConnectionAppend readBody(Decoder decoder) {
    return new ConnectionAppend(
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getList(MAX_RECORD_COUNT, ConnectionRecord::readFrom),
        decoder.getBoolean());
  }
}
