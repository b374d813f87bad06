package io.gridcast.storage.blockfile;

import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.LsmOptions;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The digests of a file's blocks, in order. The digest of this list names the file. */
public final class BlockDigests {
  /** Limits a file to 16,384 blocks, and lets the list travel in one frame. */
  public static final int MAX_BYTES = 512 * 1024;

  private final LsmOptions options;
  private final byte[] bytes;

  BlockDigests(LsmOptions options, byte[] bytes) {
    if (bytes.length == 0 || bytes.length > MAX_BYTES || bytes.length % Digest.BYTES != 0) {
      throw new MalformedDataException("digestListBytes=" + bytes.length + " is invalid");
    }
    this.options = options;
    this.bytes = bytes;
  }

  /** Reads the list at the end of an untrusted file. Returns null unless it has {@code digest}. */
  static @Nullable BlockDigests tryRead(LsmOptions options, DiskFile file, Digest digest) {
    long fileBytes = file.getSize();
    long blockCount = fileBytes / (options.blockBytes() + Digest.BYTES);
    long listPosition = blockCount * options.blockBytes();
    long listBytes = blockCount * Digest.BYTES;
    if (blockCount == 0 || listBytes > MAX_BYTES || listPosition + listBytes != fileBytes) {
      return null;
    }
    byte[] bytes = new byte[(int) listBytes];
    file.readForRecovery(listPosition, ByteBuffer.wrap(bytes));
    return Digest.compute(bytes).equals(digest) ? new BlockDigests(options, bytes) : null;
  }

  byte[] getBytes() {
    return bytes;
  }

  int getBlockBytes() {
    return options.blockBytes();
  }

  int getContentBytes() {
    return bytes.length / Digest.BYTES * options.blockBytes();
  }

  int getFileBytes() {
    return getContentBytes() + bytes.length;
  }

  boolean fitsOnePiece() {
    return getFileBytes() <= options.pieceBytes();
  }

  int getPieceCount() {
    return (getContentBytes() - 1) / options.pieceBytes() + 1;
  }

  int getPiecePosition(int pieceIndex) {
    return pieceIndex * options.pieceBytes();
  }

  int getPieceBytes(int pieceIndex) {
    return Math.min(options.pieceBytes(), getContentBytes() - getPiecePosition(pieceIndex));
  }

  /** Returns whether {@code buffer} holds the whole blocks that start at {@code position}. */
  boolean matchesBlocks(int position, byte[] buffer, int offset, int length) {
    ByteBuffer expected =
        ByteBuffer.wrap(bytes).position(position / getBlockBytes() * Digest.BYTES);
    for (int start = offset; start < offset + length; start += getBlockBytes()) {
      Digest digest =
          new Digest(
              expected.getLong(), expected.getLong(), expected.getLong(), expected.getLong());
      if (!Digest.compute(buffer, start, getBlockBytes()).equals(digest)) {
        return false;
      }
    }
    return true;
  }
}
