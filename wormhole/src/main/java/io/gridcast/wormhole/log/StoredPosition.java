package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.HistoryId;

/**
 * The last record that a host has synced. Unlike a {@link Watermark} it is durable before the host
 * acknowledges that record, which may never commit.
 */
public record StoredPosition(HistoryId historyId, long term, long index) implements Encodable {
  public static final StoredPosition NONE = new StoredPosition(Branch.NONE.historyId(), 0, 0);

  /** Returns whether a log that ends at {@code last} lacks the record without a forced start. */
  boolean isBeyond(LogPosition last) {
    return historyId.equals(last.getHistoryId())
        ? term > last.term() || (term == last.term() && index > last.index())
        : index > 0 && !last.replaces(historyId);
  }

  public static StoredPosition readFrom(Decoder decoder) {
    return new StoredPosition(
        HistoryId.readFrom(decoder), decoder.getCounter(), decoder.getCounter());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(historyId).putLong(term).putLong(index);
  }
}
