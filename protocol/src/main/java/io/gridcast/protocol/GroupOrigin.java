package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import java.util.List;

/**
 * What a group brought into its shard, so that its positions outlive the logs that it has left.
 *
 * @param indexOffset a group index minus the index in the shard's log
 * @param viewOffset the same for view numbers
 * @param epochMicros whatever was given an expiry before this time has expired
 * @param earlierLogs oldest first
 */
public record GroupOrigin(
    long indexOffset, long viewOffset, long epochMicros, List<EarlierLog> earlierLogs)
    implements Encodable {
  /** The origin of a group that began with its shard. */
  public static final GroupOrigin INITIAL = new GroupOrigin(0, 0, 0, List.of());

  public static final int MAX_EARLIER_LOGS = 16;

  /** A log that held the group through {@code lastIndex}. Its indexes are group indexes. */
  public record EarlierLog(HistoryId historyId, List<Fork> forks, long lastIndex)
      implements Encodable {
    private static EarlierLog readFrom(Decoder decoder) {
      return new EarlierLog(
          HistoryId.readFrom(decoder),
          decoder.getList(Fork.MAX_COUNT, Fork::readFrom),
          decoder.getCounter());
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.put(historyId).putList(forks).putLong(lastIndex);
    }
  }

  public static GroupOrigin readFrom(Decoder decoder) {
    return new GroupOrigin(
        decoder.getLong(),
        decoder.getLong(),
        decoder.getCounter(),
        decoder.getList(MAX_EARLIER_LOGS, EarlierLog::readFrom));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(indexOffset).putLong(viewOffset).putLong(epochMicros).putList(earlierLogs);
  }
}
