package io.gridcast.gateway.process;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.gateway.SpooledLog;
import io.gridcast.grid.message.ConnectionRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The file of a {@link SpooledLog}: a version, the log, and a CRC-32C of both. */
final class SpoolFormat {
  static final int MAX_FILE_BYTES = 1 << 20;

  private static final int VERSION = 1;
  private static final int MAX_RECORD_COUNT = 1024;
  private static final int MAX_RECORD_BYTES = 8192;

  private SpoolFormat() {}

  static byte[] encodeLog(SpooledLog log) {
    Encoder encoder = new Encoder(4096).putByte(VERSION).putLong(log.leaseId());
    encoder.putLong(log.connectionId()).putLong(log.firstIndex()).putInt(log.records().size());
    log.records().forEach(record -> encoder.putBytes(record.encode()));
    return encoder.putInt(computeChecksum(ByteBuffer.wrap(encoder.toBytes()))).toBytes();
  }

  /** Throws {@link MalformedDataException} if {@code bytes} are damaged. */
  static SpooledLog decodeLog(byte[] bytes) {
    int length = bytes.length - Integer.BYTES;
    if (length < 0
        || ByteBuffer.wrap(bytes).getInt(length)
            != computeChecksum(ByteBuffer.wrap(bytes, 0, length))) {
      throw new MalformedDataException("the checksum does not match");
    }
    return Decoder.decode(
        Arrays.copyOf(bytes, length),
        decoder -> {
          decoder.expectVersion("spool", VERSION);
          return new SpooledLog(
              decoder.getCounter(),
              decoder.getCounter(),
              decoder.getCounter(),
              decoder.getList(
                  MAX_RECORD_COUNT,
                  list -> ConnectionRecord.decode(list.getBytes(MAX_RECORD_BYTES))));
        });
  }

  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
