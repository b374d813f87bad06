package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.HistoryId;

/**
 * The records from one cold start to the next. Committed logs can diverge only at a cold start.
 *
 * @param id from the hash of the record at {@code startIndex}, which covers random boot ids
 * @param previousTerm the term of the record before {@code startIndex}
 */
record Branch(long id, HistoryId historyId, long startIndex, long previousTerm)
    implements Encodable {
  /** The branch of an empty log, and of an index whose branch is no longer listed. */
  static final Branch NONE = new Branch(0, new HistoryId(-1), 0, 0);

  static Branch readFrom(Decoder decoder) {
    return new Branch(
        decoder.getLong(), HistoryId.readFrom(decoder), decoder.getCounter(), decoder.getCounter());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(id).put(historyId).putLong(startIndex).putLong(previousTerm);
  }
}
