package io.gridcast.grid.message;

import io.gridcast.base.Encoder;

/** Stores or replaces one of the sending substation's records, such as a disturbance recording. */
public record RecordWrite(long recordNumber, byte[] data) implements GridUpdate<RecordInfo> {
  public static final int MAX_DATA_BYTES = 64 * 1024;

  /** The encoded size without the data. */
  public static final int OVERHEAD_BYTES = 10;

  public RecordWrite {
    GridFormat.checkCounter("recordNumber", recordNumber);
    GridFormat.checkRange("recordBytes", data.length, 0, MAX_DATA_BYTES);
  }

  @Override
  public RecordInfo decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, RecordInfo::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.RECORD_WRITE.writeHeader(encoder).putLong(recordNumber).putFixedBytes(data);
  }
}
