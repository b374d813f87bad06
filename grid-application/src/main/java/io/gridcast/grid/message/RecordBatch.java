package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import java.util.List;

/**
 * Stores or replaces several of the sending substation's records, all or none, in their order. The
 * result is the number of records that it created.
 */
public record RecordBatch(List<RecordWrite> writes) implements GridUpdate<Integer> {
  public static final int MAX_WRITE_COUNT = 256;

  /** The limit on the data of all writes together. */
  public static final int MAX_DATA_BYTES = RecordWrite.MAX_DATA_BYTES;

  public RecordBatch {
    writes = List.copyOf(writes);
    GridFormat.checkRange("writeCount", writes.size(), 1, MAX_WRITE_COUNT);
    long dataBytes = 0;
    for (RecordWrite write : writes) {
      dataBytes += write.data().length;
    }
    GridFormat.checkRange("batchDataBytes", dataBytes, 0, MAX_DATA_BYTES);
  }

  static RecordBatch readBody(Decoder decoder) {
    return new RecordBatch(
        decoder.getList(
            MAX_WRITE_COUNT,
            item -> new RecordWrite(item.getCounter(), item.getBytes(MAX_DATA_BYTES))));
  }

  public static byte[] encodeResult(int createdCount) {
    return GridFormat.putVersion(new Encoder(1 + Integer.BYTES)).putInt(createdCount).toBytes();
  }

  @Override
  public Integer decodeResult(byte[] bytes) {
    return GridFormat.decode(
        bytes,
        decoder -> GridFormat.checkVersion(decoder).getBoundedInt("createdCount", MAX_WRITE_COUNT));
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.RECORD_BATCH.writeHeader(encoder).putInt(writes.size());
    for (RecordWrite write : writes) {
      encoder.putLong(write.recordNumber()).putBytes(write.data());
    }
  }
}
