package io.gridcast.bench.history;

import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.RecordInfo;

/** What the history keeps of a record that was read back. */
public record RecordDigest(RecordInfo info, int dataChecksum) implements Encodable {
  /** Reduces the result of a {@code ReadRecord} query; it is empty for a missing or bad record. */
  public static byte[] reduceResult(byte[] result) {
    try {
      return new GridQuery.ReadRecord(0, 0)
          .decodeResult(result)
          .map(
              stored ->
                  new RecordDigest(stored.info(), HistoryEntry.computeChecksum(stored.data())))
          .map(RecordDigest::encode)
          .orElse(new byte[0]);
    } catch (MalformedDataException e) {
      return new byte[0];
    }
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(info).putInt(dataChecksum);
  }
}
