package io.gridcast.bench.history;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import java.util.zip.CRC32C;

/**
 * Something that a client sent or received. Its times are microseconds since the Unix epoch while
 * it is recorded, and on the run's clock when it is read back.
 */
public sealed interface HistoryEntry extends Encodable permits Call, Delivery {
  int group();

  static HistoryEntry readFrom(Decoder decoder, long originEpochMicros) {
    return decoder.getBoolean()
        ? Call.readFrom(decoder, originEpochMicros)
        : Delivery.readFrom(decoder, originEpochMicros);
  }

  /** Returns the checksum by which the history identifies content that it does not store. */
  static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
