package io.gridcast.storage.blockfile;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads ascending blocks for a merge, in large reads. For one thread. */
public final class ReadAheadBuffer implements RangeReader {
  /** A merge has one buffer for each input run. */
  private static final int MAX_BLOCK_COUNT = 64;

  private final BooleanSupplier isPaced;
  private byte[] buffer = new byte[0];
  private @Nullable BlockFile bufferedFile;
  private int bufferedPosition;
  private int bufferedBytes;

  /** An unpaced merge uses the page cache, which usually still holds its newer inputs. */
  public ReadAheadBuffer(BooleanSupplier isPaced) {
    this.isPaced = isPaced;
  }

  /** The range must be one block. */
  @Override
  public byte[] readRange(BlockFile file, int position, int length) {
    if (!file.equals(bufferedFile)
        || position < bufferedPosition
        || position - bufferedPosition >= bufferedBytes) {
      int neededBytes = Math.min(file.getContentBytes(), MAX_BLOCK_COUNT * file.getBlockBytes());
      if (buffer.length < neededBytes) {
        buffer = new byte[neededBytes];
      }
      bufferedBytes = file.readSequentially(position, buffer, isPaced.getAsBoolean());
      bufferedFile = file;
      bufferedPosition = position;
    }
    int offset = position - bufferedPosition;
    return Arrays.copyOfRange(buffer, offset, offset + length);
  }
}
