package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;

/**
 * One record of the cell log. Its hash covers its predecessor's, so equal hashes mean equal logs.
 *
 * @param commitIndex what its author knew to be committed
 * @param syncedHostMask bit i is set if its author knew that host i had synced a record
 * @param boots the boots that this record admits to quorums
 * @param payload opaque to the log
 */
public record LogRecord(
    long term,
    long timestampMicros,
    long commitIndex,
    int syncedHostMask,
    Kind kind,
    List<Boot> boots,
    byte[] payload)
    implements Encodable {
  /** The longest payload; a record with it still fits one control frame. */
  public static final int MAX_PAYLOAD_BYTES = 932;

  private static final int HEADER_BYTES = 3 * Long.BYTES + 2 + 2 * Integer.BYTES;

  /** A cold start begins a branch. A cell's first one, and a forced one, begin a history too. */
  public enum Kind {
    ORDINARY,
    NEW_BRANCH,
    NEW_HISTORY
  }

  /** One run of one wormhole process. */
  public record Boot(int host, long bootId) implements Encodable {
    @Override
    public void writeTo(Encoder encoder) {
      encoder.putByte(host).putLong(bootId);
    }
  }

  Digest computeHash(long index, Digest previousHash) {
    Encoder encoder = new Encoder(Digest.BYTES + Long.BYTES + getEncodedSize());
    return encoder.put(previousHash).putLong(index).put(this).computeDigest();
  }

  static LogRecord readFrom(Decoder decoder) {
    return new LogRecord(
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getByte(),
        decoder.getEnum(Kind.values()),
        decoder.getList(
            Thresholds.SLOT_COUNT, input -> new Boot(Thresholds.readSlot(input), input.getLong())),
        decoder.getBytes(MAX_PAYLOAD_BYTES));
  }

  int getEncodedSize() {
    return HEADER_BYTES + boots.size() * (1 + Long.BYTES) + payload.length;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(term).putLong(timestampMicros).putLong(commitIndex).putByte(syncedHostMask);
    encoder.putEnum(kind).putList(boots).putBytes(payload);
  }
}
