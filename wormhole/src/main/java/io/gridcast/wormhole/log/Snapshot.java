package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.Optional;

/** The application's state after one record, in the form in which it is stored and sent. */
record Snapshot(LogPosition position, byte[] bytes) {
  static final String FILE_NAME = "snapshot";

  static Snapshot capture(LogPosition position, Encodable state) {
    Encoder encoder = StoredFormat.startEncoding(2048);
    return new Snapshot(
        position, StoredFormat.addChecksum(encoder.put(position).put(state).toBytes()));
  }

  /** Returns nothing if {@code bytes} is empty or damaged. */
  static Optional<Snapshot> parse(byte[] bytes) {
    return StoredFormat.startDecoding(bytes)
        .map(decoder -> new Snapshot(LogPosition.readFrom(decoder), bytes));
  }

  void restoreInto(LogApplication application) {
    Decoder decoder = StoredFormat.startDecoding(bytes).orElseThrow();
    LogPosition.readFrom(decoder);
    application.restoreSnapshot(decoder);
  }
}
