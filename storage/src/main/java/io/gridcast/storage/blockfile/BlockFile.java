package io.gridcast.storage.blockfile;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An open file of hashed blocks. Every read is checked, and throws {@link DamagedStateException} if
 * the disk returns other bytes than were stored. Thread-safe.
 */
public final class BlockFile implements AutoCloseable {
  /**
   * The piece index that stands for the file's {@link BlockDigests}. A file that is no larger than
   * a piece is sent whole instead, which saves a round trip.
   */
  public static final int DIGEST_LIST_INDEX = -1;

  private final Digest digest;
  private final String name;
  private final @Nullable DiskFile file;
  private final BlockDigests blockDigests;
  private final PieceChecksums checksums;
  private final FileCatalog catalog;

  /** Whether all pieces count as stored, although {@code checksums} may lack them. */
  private volatile boolean isVerificationDeferred;

  private volatile boolean isHashedByHost;
  private byte @Nullable [] trailer;
  private byte @Nullable [] unwrittenBytes;
  private volatile boolean isClosed;

  BlockFile(
      Digest digest,
      String name,
      @Nullable DiskFile file,
      BlockDigests blockDigests,
      PieceChecksums checksums,
      FileCatalog catalog) {
    this.digest = digest;
    this.name = name;
    this.file = file;
    this.blockDigests = blockDigests;
    this.checksums = checksums;
    this.catalog = catalog;
  }

  public Digest getDigest() {
    return digest;
  }

  public int getBlockBytes() {
    return blockDigests.getBlockBytes();
  }

  public int getContentBytes() {
    return blockDigests.getContentBytes();
  }

  public int getFileBytes() {
    return blockDigests.getFileBytes();
  }

  /** Returns the heap that the block digests and the trailer take. */
  public int getResidentBytes() {
    return blockDigests.getBytes().length + getTrailer().length;
  }

  /** Returns the trailer, which is in memory for every file of a {@link FileCatalog}. */
  public synchronized byte[] getTrailer() {
    if (trailer == null) {
      int endPosition = getContentBytes() - Integer.BYTES;
      int length =
          new Decoder(readRange(endPosition, Integer.BYTES))
              .getBoundedInt("trailerBytes", endPosition);
      trailer = readRange(endPosition - length, length);
    }
    return trailer;
  }

  /** Reads any range of the content, through the page cache. */
  public byte[] readRange(int position, int length) {
    checkRange(position, length);
    int skippedBytes = position % getBlockBytes();
    int blockCount = (skippedBytes + length + getBlockBytes() - 1) / getBlockBytes();
    byte[] blocks = new byte[blockCount * getBlockBytes()];
    readUnverified(position - skippedBytes, blocks);
    verifyBlocks(position - skippedBytes, blocks, blocks.length);
    return length == blocks.length
        ? blocks
        : Arrays.copyOfRange(blocks, skippedBytes, skippedBytes + length);
  }

  /**
   * Reads whole blocks from {@code position} until {@code buffer} is full or the content ends, and
   * returns their length. With {@code bypassesCache}, the kernel does not read ahead, which would
   * queue megabytes ahead of every sync on the device.
   */
  public int readSequentially(int position, byte[] buffer, boolean bypassesCache) {
    checkRange(position, getBlockBytes());
    int length = Math.min(buffer.length, getContentBytes() - position);
    try {
      if (!bypassesCache
          || !getDiskFile().readDirect(position, ByteBuffer.wrap(buffer, 0, length))) {
        getDiskFile().read(position, buffer, 0, length);
      }
    } catch (UncheckedIOException e) {
      throw reportReadError(e);
    }
    verifyBlocks(position, buffer, length);
    return length;
  }

  public int getPieceCount() {
    return blockDigests.getPieceCount();
  }

  /** Verifies what the device holds of a piece, and with the last piece the digest list. */
  public void scrubPiece(int pieceIndex) {
    byte[] buffer = new byte[blockDigests.getPieceBytes(0)];
    readSequentially(blockDigests.getPiecePosition(pieceIndex), buffer, true);
    if (pieceIndex < getPieceCount() - 1) {
      return;
    }
    byte[] storedDigests = new byte[blockDigests.getBytes().length];
    try {
      getDiskFile().readForRecovery(getContentBytes(), ByteBuffer.wrap(storedDigests));
    } catch (PackMember.DamagedIndexException e) {
      throw new DamagedStateException(e);
    }
    if (!Arrays.equals(storedDigests, blockDigests.getBytes())) {
      throw createDamageException(getContentBytes());
    }
  }

  /** Performs the deferred verification of what the device holds, and syncs the file. */
  public void verifyUnlessClosed() {
    byte[] buffer = new byte[blockDigests.getPieceBytes(0)];
    try {
      for (int index = 0; index < blockDigests.getPieceCount() && !isClosed; index++) {
        readSequentially(blockDigests.getPiecePosition(index), buffer, true);
        markPieceStored(index, buffer, 0);
      }
      if (!isClosed) {
        syncFile();
        isVerificationDeferred = false;
      }
    } catch (UncheckedIOException e) {
      if (!isClosed) {
        throw e;
      }
    }
  }

  /** Returns the length of a piece, or 0 if this file does not hold it. The index is untrusted. */
  public int getStoredPieceBytes(int pieceIndex) {
    if (pieceIndex == DIGEST_LIST_INDEX) {
      return blockDigests.fitsOnePiece() && isComplete()
          ? getFileBytes()
          : blockDigests.getBytes().length;
    }
    return pieceIndex >= 0
            && (isVerificationDeferred
                ? pieceIndex < blockDigests.getPieceCount()
                : checksums.hasPiece(pieceIndex))
        ? blockDigests.getPieceBytes(pieceIndex)
        : 0;
  }

  /**
   * Copies a piece, whose {@code length} is from {@link #getStoredPieceBytes}, and hashes it only
   * if it has never been verified. Returns false if the file was closed meanwhile.
   */
  public boolean tryExportPiece(int pieceIndex, byte[] target, int offset, int length) {
    if (pieceIndex == DIGEST_LIST_INDEX) {
      byte[] list = blockDigests.getBytes();
      System.arraycopy(list, 0, target, offset + length - list.length, list.length);
      return length == list.length || tryExportPiece(0, target, offset, getContentBytes());
    }
    int position = blockDigests.getPiecePosition(pieceIndex);
    try {
      getDiskFile().read(position, target, offset, length);
    } catch (UncheckedIOException e) {
      if (isClosed) {
        return false;
      }
      throw reportReadError(e);
    }
    boolean isIntact =
        checksums.hasPiece(pieceIndex)
            ? PieceChecksums.computeChecksum(target, offset, length)
                == checksums.getChecksum(pieceIndex)
            : blockDigests.matchesBlocks(position, target, offset, length);
    if (!isIntact) {
      throw createDamageException(position);
    }
    return true;
  }

  @Override
  public void close() {
    isClosed = true;
    if (file != null) {
      file.close();
    }
  }

  boolean hasFastReads() {
    return catalog.hasFastReads();
  }

  String getName() {
    return name;
  }

  /** Returns the pack that holds this file, or null. */
  @Nullable String getPackName() {
    return file instanceof PackMember member ? member.getPackName() : null;
  }

  /** Returns all of a small file that stays in memory until its publication, or null. */
  byte @Nullable [] getUnwrittenBytes() {
    return unwrittenBytes;
  }

  void setUnwrittenBytes(byte[] bytes) {
    unwrittenBytes = bytes;
  }

  BlockDigests getBlockDigests() {
    return blockDigests;
  }

  boolean isVerificationDeferred() {
    return isVerificationDeferred;
  }

  /** Returns whether nobody has compared all blocks on the device with their digests. */
  boolean isUnverified() {
    return isVerificationDeferred && !isHashedByHost;
  }

  void deferVerification(boolean isHashedByHost) {
    this.isHashedByHost = isHashedByHost;
    isVerificationDeferred = true;
  }

  boolean isComplete() {
    return isVerificationDeferred || checksums.getPieceCount() == blockDigests.getPieceCount();
  }

  /** Writes a verified piece of a file that is being imported. */
  void writePiece(int pieceIndex, byte[] buffer, int offset) {
    getDiskFile()
        .writeDirect(
            blockDigests.getPiecePosition(pieceIndex),
            List.of(ByteBuffer.wrap(buffer, offset, blockDigests.getPieceBytes(pieceIndex))));
    markPieceStored(pieceIndex, buffer, offset);
  }

  /** Records that the file holds the verified piece in {@code buffer}. */
  void markPieceStored(int pieceIndex, byte[] buffer, int offset) {
    checksums.addPiece(
        pieceIndex,
        PieceChecksums.computeChecksum(buffer, offset, blockDigests.getPieceBytes(pieceIndex)));
  }

  void syncFile() {
    getDiskFile().sync();
  }

  /** Returns this file under its new name. */
  synchronized BlockFile reopenAs(String newName, DiskFile newFile) {
    BlockFile reopened = new BlockFile(digest, newName, newFile, blockDigests, checksums, catalog);
    reopened.isVerificationDeferred = isVerificationDeferred;
    reopened.isHashedByHost = isHashedByHost;
    reopened.setTrailer(getTrailer());
    return reopened;
  }

  synchronized void setTrailer(byte[] knownTrailer) {
    trailer = knownTrailer;
  }

  private DiskFile getDiskFile() {
    return Objects.requireNonNull(file, "the file is not published");
  }

  void readUnverified(int position, byte[] target) {
    try {
      catalog.recordRead(target.length, getDiskFile().readThroughCache(position, target));
    } catch (UncheckedIOException e) {
      throw reportReadError(e);
    }
  }

  void checkRange(int position, int length) {
    if (position < 0 || length < 0 || length > getContentBytes() - position) {
      throw new MalformedDataException(
          "position=%d length=%d is outside contentBytes=%d"
              .formatted(position, length, getContentBytes()));
    }
  }

  void verifyBlocks(int position, byte[] buffer, int length) {
    if (!blockDigests.matchesBlocks(position, buffer, 0, length)) {
      throw createDamageException(position);
    }
  }

  private UncheckedIOException reportReadError(UncheckedIOException error) {
    if (!isClosed) {
      catalog.getPacks().reportDamage();
    }
    return error;
  }

  private DamagedStateException createDamageException(int position) {
    catalog.getPacks().reportDamage();
    return new DamagedStateException(
        "file=" + name + " is damaged at or after position=" + position);
  }
}
