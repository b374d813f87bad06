package io.gridcast.grid.message;

import io.gridcast.base.Encoder;
import java.util.Optional;

/** Deletes one of the sending substation's records. The result describes it, if it existed. */
public record RecordDeletion(long recordNumber) implements GridUpdate<Optional<RecordInfo>> {
  public RecordDeletion {
    GridFormat.checkCounter("recordNumber", recordNumber);
  }

  @Override
  public Optional<RecordInfo> decodeResult(byte[] bytes) {
    return GridResults.decodeOptional(bytes, RecordInfo::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.RECORD_DELETION.writeHeader(encoder).putLong(recordNumber);
  }
}
