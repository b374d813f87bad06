package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.HistoryId;

/** The latest committed record that a host's replicas may have applied. */
public record Watermark(HistoryId historyId, long index) implements Encodable {
  public static final Watermark NONE = new Watermark(Branch.NONE.historyId(), 0);

  /** Returns whether a log that ends at {@code last} lacks the record without a forced start. */
  boolean isBeyond(LogPosition last) {
    return historyId.equals(last.getHistoryId())
        ? index > last.index()
        : index > 0 && !last.replaces(historyId);
  }

  public static Watermark readFrom(Decoder decoder) {
    return new Watermark(HistoryId.readFrom(decoder), decoder.getCounter());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(historyId).putLong(index);
  }
}
