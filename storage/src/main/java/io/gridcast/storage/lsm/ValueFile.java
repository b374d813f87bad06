package io.gridcast.storage.lsm;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.storage.LsmOptions;

/**
 * A merged table that is kept for its large values.
 *
 * @param liveBytes the length of the values to which rows of other tables refer
 */
public record ValueFile(Digest digest, int fileBytes, int liveBytes) implements Encodable {
  static ValueFile readFrom(Decoder decoder) {
    return new ValueFile(
        Digest.readFrom(decoder),
        decoder.getBoundedInt("fileBytes", Integer.MAX_VALUE),
        decoder.getBoundedInt("liveBytes", Integer.MAX_VALUE));
  }

  /**
   * Returns whether a merge leaves the values in this file. It copies them out of a small file,
   * which bounds the number of files, and out of a sparse one, which bounds the garbage.
   */
  boolean isDense(LsmOptions options) {
    return liveBytes >= options.tableBytes() / 4 && 3L * liveBytes >= 2L * fileBytes;
  }

  ValueFile withLiveBytes(int newLiveBytes) {
    return new ValueFile(digest, fileBytes, newLiveBytes);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.put(digest).putInt(fileBytes).putInt(liveBytes);
  }
}
