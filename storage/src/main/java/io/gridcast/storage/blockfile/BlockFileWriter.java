package io.gridcast.storage.blockfile;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.LsmOptions;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Writes a new {@link BlockFile} from start to end, under a temporary name. */
public final class BlockFileWriter {
  /** With pieces of 512 KiB, a paced writer reaches about 12 MB/s on a slow disk. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** A vote's sync waits behind a burst in the device's queue, so even these stay short. */
  private static final int UNPACED_PIECES_PER_SYNC = 4;

  private final FileCatalog catalog;
  private final LsmOptions options;
  private final BooleanSupplier isPaced;
  private final String name;
  private final Encoder blockDigests = new Encoder(Digest.BYTES);
  private final PieceChecksums checksums = new PieceChecksums();
  private @Nullable DiskFile file;
  private byte[] piece;
  private int bufferedBytes;
  private int writtenBytes;

  /** While {@code isPaced} holds, the writer syncs each piece and then yields the device. */
  public BlockFileWriter(FileCatalog catalog, BooleanSupplier isPaced) {
    this.catalog = catalog;
    this.isPaced = isPaced;
    options = catalog.getOptions();
    name = catalog.createTemporaryName();
    piece = new byte[options.blockBytes()];
  }

  public int getPosition() {
    return writtenBytes + bufferedBytes;
  }

  public void appendBytes(byte[] bytes) {
    for (int offset = 0; offset < bytes.length; ) {
      if (bufferedBytes == options.pieceBytes()) {
        hashPiece();
        writePiece();
        syncBurst();
      } else if (bufferedBytes == piece.length) {
        piece = Arrays.copyOf(piece, Math.min(options.pieceBytes(), 4 * piece.length));
      }
      int length = Math.min(bytes.length - offset, piece.length - bufferedBytes);
      System.arraycopy(bytes, offset, piece, bufferedBytes, length);
      bufferedBytes += length;
      offset += length;
    }
  }

  public void padToBlockBoundary() {
    appendBytes(new byte[Math.floorMod(-getPosition(), options.blockBytes())]);
  }

  /** Returns the complete file, which a {@link Publication} makes durable. */
  public BlockFile finishFile(byte[] trailer) {
    int endPosition = getPosition() + trailer.length + Integer.BYTES;
    appendBytes(new byte[Math.floorMod(-endPosition, options.blockBytes())]);
    appendBytes(trailer);
    appendBytes(new Encoder(Integer.BYTES).putInt(trailer.length).toBytes());
    hashPiece();
    byte[] digestList = blockDigests.toBytes();
    BlockDigests digests = new BlockDigests(options, digestList);
    if (!digests.fitsOnePiece()) {
      writePiece();
      openFile().write(writtenBytes, digestList, 0, digestList.length);
    }
    BlockFile finished =
        new BlockFile(Digest.compute(digestList), name, file, digests, checksums, catalog);
    finished.setTrailer(trailer);
    if (file == null) {
      finished.setUnwrittenBytes(
          ByteBuffer.allocate(digests.getFileBytes())
              .put(piece, 0, bufferedBytes)
              .put(digestList)
              .array());
    }
    return finished;
  }

  /** Deletes the unfinished file. */
  public void discardFile() {
    if (file != null) {
      file.close();
      catalog.getDisk().deleteFile(name);
    }
  }

  private DiskFile openFile() {
    if (file == null) {
      file = catalog.createEmptyFile(name);
    }
    return file;
  }

  private void hashPiece() {
    for (int offset = 0; offset < bufferedBytes; offset += options.blockBytes()) {
      blockDigests.put(Digest.compute(piece, offset, options.blockBytes()));
    }
    checksums.addPiece(
        writtenBytes / options.pieceBytes(),
        PieceChecksums.computeChecksum(piece, 0, bufferedBytes));
  }

  private void writePiece() {
    openFile().write(writtenBytes, piece, 0, bufferedBytes);
    writtenBytes += bufferedBytes;
    bufferedBytes = 0;
  }

  private void syncBurst() {
    if (isPaced.getAsBoolean()) {
      openFile().syncAndYield(MAX_PAUSE_NANOS);
    } else if (checksums.getPieceCount() % UNPACED_PIECES_PER_SYNC == 0) {
      openFile().sync();
    }
  }
}
