package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/** A record with its data. */
public record StoredRecord(RecordInfo info, byte[] data) implements Encodable {
  static StoredRecord readFrom(Decoder decoder) {
    RecordInfo info = RecordInfo.readFrom(decoder);
    return new StoredRecord(info, decoder.getFixedBytes(info.byteCount()));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(info).putFixedBytes(data);
  }
}
