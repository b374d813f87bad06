package io.gridcast.wormhole.log;

import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Encoder;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/** The application's state after one record, in the form in which it is stored and sent. */
record Snapshot(LogPosition position, byte[] bytes) {
  static final String FILE_NAME = "snapshot";

  private static final int VERSION = 2;

  static Snapshot capture(LogPosition position, LogApplication application) {
    Encoder encoder = new Encoder(application.estimateSnapshotBytes() + 128);
    application.writeSnapshot(encoder.putInt(0).putByte(VERSION).put(position));
    byte[] bytes = encoder.toBytes();
    ByteBuffer.wrap(bytes).putInt(computeChecksum(bytes));
    return new Snapshot(position, bytes);
  }

  /** Returns nothing if {@code bytes} is empty or damaged. */
  static Optional<Snapshot> parse(byte[] bytes) {
    if (bytes.length <= Integer.BYTES
        || ByteBuffer.wrap(bytes).getInt() != computeChecksum(bytes)) {
      return Optional.empty();
    }
    return Optional.of(new Snapshot(readHeader(new Decoder(bytes)), bytes));
  }

  void restoreInto(LogApplication application) {
    Decoder decoder = new Decoder(bytes);
    readHeader(decoder);
    application.restoreSnapshot(decoder);
  }

  private static LogPosition readHeader(Decoder decoder) {
    decoder.getInt();
    decoder.expectVersion("cell log snapshot", VERSION);
    return LogPosition.readFrom(decoder);
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
