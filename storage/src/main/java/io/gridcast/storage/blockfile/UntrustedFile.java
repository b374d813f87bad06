package io.gridcast.storage.blockfile;

import io.gridcast.base.Digest;
import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.LsmOptions;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A file that may be damaged, unreadable or hostile. What cannot be verified counts as absent.
 *
 * @param onReadError runs if that is for an I/O error, which may be transient
 */
record UntrustedFile(DiskFile file, Runnable onReadError) implements AutoCloseable {
  static @Nullable UntrustedFile tryOpen(Disk disk, String name) {
    return tryOpen(() -> disk.openImmutableFile(name), () -> {});
  }

  static @Nullable UntrustedFile tryOpen(
      Supplier<@Nullable DiskFile> opener, Runnable onReadError) {
    try {
      DiskFile file = opener.get();
      return file == null ? null : new UntrustedFile(file, onReadError);
    } catch (UncheckedIOException e) {
      onReadError.run();
      return null;
    }
  }

  static List<String> listReadablePacks(PackDirectory packs) {
    try {
      return packs.listPacks();
    } catch (UncheckedIOException e) {
      return List.of();
    }
  }

  @Nullable BlockDigests tryReadDigests(LsmOptions options, Digest digest) {
    try {
      return BlockDigests.tryRead(options, file, digest);
    } catch (UncheckedIOException e) {
      onReadError.run();
      return null;
    }
  }

  /** Passes each needed piece that matches {@code digests} to {@code consumer}, with its index. */
  void readIntactPieces(
      BlockDigests digests, IntPredicate isNeeded, ObjIntConsumer<byte[]> consumer) {
    byte[] buffer = new byte[digests.getPieceBytes(0)];
    for (int index = 0; index < digests.getPieceCount(); index++) {
      int position = digests.getPiecePosition(index);
      int length = digests.getPieceBytes(index);
      if (isNeeded.test(index)
          && tryRead(position, ByteBuffer.wrap(buffer, 0, length))
          && digests.matchesBlocks(position, buffer, 0, length)) {
        consumer.accept(buffer, index);
      }
    }
  }

  @Override
  public void close() {
    file.close();
  }

  private boolean tryRead(int position, ByteBuffer target) {
    try {
      file.readForRecovery(position, target);
      return true;
    } catch (UncheckedIOException e) {
      onReadError.run();
      return false;
    }
  }
}
