package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.HistoryId;

/** A record that a host has synced, or knows to be committed. The {@link LogCopy} keeps it. */
record StoredPosition(HistoryId historyId, long term, long index) implements Encodable {
  static final StoredPosition NONE = new StoredPosition(Branch.NONE.historyId(), 0, 0);

  /** Stands for a position that cannot be read. No log has its history, so every log lacks it. */
  static final StoredPosition UNREADABLE = new StoredPosition(new HistoryId(-2), 0, 1);

  StoredPosition(LogPosition position) {
    this(position.getHistoryId(), position.term(), position.index());
  }

  /**
   * Returns whether a log that ends at {@code last} lacks the record without a forced start. A
   * later term may discard a record unless it {@code isCommitted}.
   */
  boolean isBeyond(LogPosition last, boolean isCommitted) {
    return historyId.equals(last.getHistoryId())
        ? term > last.term() || ((isCommitted || term == last.term()) && index > last.index())
        : index > 0 && !last.replaces(historyId);
  }

  static StoredPosition readFrom(Decoder decoder) {
    return new StoredPosition(
        HistoryId.readFrom(decoder), decoder.getCounter(), decoder.getCounter());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(historyId).putLong(term).putLong(index);
  }
}
