package io.gridcast.protocol.transfer;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * One member's untrusted report on an open transfer.
 *
 * @param root the exported or the staged manifest
 * @param lastIndex the group index of the exported checkpoint, which has committed; otherwise 0
 * @param remainingBytes what the member lacks of a staged manifest's files
 */
public record TransferStatus(
    int group, long transferId, Digest root, long lastIndex, long remainingBytes)
    implements Encodable {
  public static final int FRAME_BYTES = Integer.BYTES + 3 * Long.BYTES + Digest.BYTES;

  public static TransferStatus readFrom(Decoder decoder) {
    return new TransferStatus(
        decoder.getInt(),
        decoder.getLong(),
        Digest.readFrom(decoder),
        decoder.getCounter(),
        decoder.getCounter());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(group).putLong(transferId).put(root).putLong(lastIndex).putLong(remainingBytes);
  }
}
