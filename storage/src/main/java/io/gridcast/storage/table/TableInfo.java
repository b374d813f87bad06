package io.gridcast.storage.table;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.storage.StateStore;

/**
 * What a manifest says of a table, which is all that the planning of merges needs.
 *
 * @param ownValueBytes the large values in the table's own file
 * @param referencedValueBytes the large values in other files to which its rows refer
 */
public record TableInfo(
    Digest digest,
    int fileBytes,
    int rowCount,
    int tombstoneCount,
    int ownValueBytes,
    long referencedValueBytes,
    byte[] firstKey,
    byte[] lastKey)
    implements Encodable {
  public static TableInfo readFrom(Decoder decoder) {
    return new TableInfo(
        Digest.readFrom(decoder),
        decoder.getBoundedInt("fileBytes", Integer.MAX_VALUE),
        decoder.getBoundedInt("rowCount", Integer.MAX_VALUE),
        decoder.getBoundedInt("tombstoneCount", Integer.MAX_VALUE),
        decoder.getBoundedInt("ownValueBytes", Integer.MAX_VALUE),
        decoder.getCounter(),
        decoder.getBytes(StateStore.MAX_KEY_BYTES),
        decoder.getBytes(StateStore.MAX_KEY_BYTES));
  }

  /** Returns the size of the table with all its values, wherever they are. */
  public long getLogicalBytes() {
    return fileBytes + referencedValueBytes;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(digest).putInt(fileBytes).putInt(rowCount).putInt(tombstoneCount);
    encoder
        .putInt(ownValueBytes)
        .putLong(referencedValueBytes)
        .putBytes(firstKey)
        .putBytes(lastKey);
  }
}
