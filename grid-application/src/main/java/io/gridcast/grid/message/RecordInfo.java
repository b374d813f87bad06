package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * Describes a stored record.
 *
 * @param version the number of writes since the record was created
 * @param timestampMicros the agreed time of the last write
 */
public record RecordInfo(long recordNumber, long version, int byteCount, long timestampMicros)
    implements Encodable {
  public static RecordInfo readFrom(Decoder decoder) {
    GridFormat.checkVersion(decoder);
    return new RecordInfo(
        decoder.getCounter(), decoder.getCounter(),
        decoder.getBoundedInt("recordBytes", RecordWrite.MAX_DATA_BYTES), decoder.getCounter());
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putVersion(encoder).putLong(recordNumber).putLong(version);
    encoder.putInt(byteCount).putLong(timestampMicros);
  }
}
