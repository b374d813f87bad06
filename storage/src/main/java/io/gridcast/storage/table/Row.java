package io.gridcast.storage.table;

import io.gridcast.base.Decoder;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.blockfile.RangeReader;
import java.util.Arrays;

/** A view of one row in a verified block of {@code table}. */
public record Row(
    Table table, byte[] block, Kind kind, int keyOffset, int payloadOffset, int endOffset) {
  /** What the payload is. The ordinal is stored. */
  public enum Kind {
    /** The value itself. */
    INLINE,
    /** The position of a large value: the index of its file, its position and its length. */
    REFERENCE,
    /** Nothing: the key is deleted. */
    TOMBSTONE
  }

  public byte[] copyKey() {
    return Arrays.copyOfRange(block, keyOffset, payloadOffset);
  }

  public int compareKey(byte[] key) {
    return Arrays.compareUnsigned(block, keyOffset, payloadOffset, key, 0, key.length);
  }

  public int compareKey(Row other) {
    return Arrays.compareUnsigned(
        block, keyOffset, payloadOffset, other.block, other.keyOffset, other.payloadOffset);
  }

  /** Returns the length of the key and the payload. */
  public int getStoredBytes() {
    return endOffset - keyOffset;
  }

  /** Decodes the payload of a {@link Kind#REFERENCE}. */
  public ValueReference getReference() {
    Decoder payload = new Decoder(copyPayload());
    return new ValueReference(
        table.getValueFile(payload.getInt()),
        payload.getInt(),
        payload.getBoundedInt("valueBytes", StateStore.MAX_VALUE_BYTES));
  }

  /** Returns the value of a row that is no tombstone. */
  public byte[] readValue(FileCatalog catalog, RangeReader reader) {
    if (kind == Kind.INLINE) {
      return copyPayload();
    }
    ValueReference reference = getReference();
    return reader.readRange(
        catalog.getFile(reference.file()), reference.position(), reference.length());
  }

  private byte[] copyPayload() {
    return Arrays.copyOfRange(block, payloadOffset, endOffset);
  }
}
