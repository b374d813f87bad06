package io.gridcast.storage.blockfile;

import io.gridcast.base.Digest;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Assembles one file, of which only the digest is known, from untrusted directories and peers. Each
 * piece is hashed once, before it is written or counted. Rebuilds, backups and the upgrade all copy
 * files through this class. After {@link #recoverStoredPieces}, any threads may add pieces at once.
 */
public final class FileImport {
  private final FileCatalog catalog;
  private final Digest digest;

  /** Writes share it, and the end of the import excludes them. No read of a source holds it. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private volatile @Nullable BlockFile target;
  private volatile boolean hasEnded;
  private volatile boolean hasReadError;

  public FileImport(FileCatalog catalog, Digest digest) {
    this.catalog = catalog;
    this.digest = digest;
  }

  public String getFinalName() {
    return catalog.getFinalName(digest);
  }

  public Digest getDigest() {
    return digest;
  }

  /** Returns the file with the pieces so far, or null while its digest list is unknown. */
  public @Nullable BlockFile getPartialFile() {
    return target;
  }

  public boolean isComplete() {
    BlockFile file = target;
    return file != null && file.isComplete();
  }

  public boolean needsPieces() {
    return !hasEnded && !isComplete();
  }

  public boolean hasPiece(int pieceIndex) {
    BlockFile file = target;
    return file != null && file.getStoredPieceBytes(pieceIndex) > 0;
  }

  /** Returns the number of content pieces, or 0 while the digest list is unknown. */
  public int getPieceCount() {
    BlockFile file = target;
    return file == null ? 0 : file.getBlockDigests().getPieceCount();
  }

  /**
   * Verifies what the own directory holds: the whole file, which is used as it is, or the intact
   * pieces of a damaged one and of an interrupted import.
   */
  public void recoverStoredPieces() {
    String name = catalog.getFinalName(digest);
    BlockFile stored = verifyInPlace(name, tryOpenOwnFile(name));
    if (tryUseInPlace(stored)) {
      return;
    }
    for (String packName : catalog.getPacks().listRecoveredPacks(name, this::recordReadError)) {
      if (tryUseInPlace(verifyInPlace(name, tryOpenOwnMember(packName, name)))) {
        return;
      }
    }
    String partialName = catalog.getPartialName(digest);
    UntrustedFile partial = UntrustedFile.tryOpen(catalog.getDisk(), partialName);
    if (partial != null) {
      partial.close();
      DiskFile writable = catalog.getDisk().openFile(partialName);
      target = verifyInPlace(partialName, new UntrustedFile(writable, () -> {}));
    }
    if (stored != null) {
      copyFromFile(() -> tryOpenOwnFile(name), () -> {});
    }
  }

  /**
   * Uses a large file in the own directory after verifying only its digest list and its trailer. It
   * changes nothing if that fails, or if a repair of the file was interrupted.
   *
   * @param isHashedByHost whether the host has compared the file's blocks with that list
   */
  public void tryOpenUnverified(boolean isHashedByHost) {
    String name = catalog.getFinalName(digest);
    try (UntrustedFile partial =
        UntrustedFile.tryOpen(catalog.getDisk(), catalog.getPartialName(digest))) {
      UntrustedFile source =
          partial == null ? UntrustedFile.tryOpen(catalog.getDisk(), name) : null;
      if (source == null) {
        return;
      }
      BlockDigests digests = source.tryReadDigests(catalog.getOptions(), digest);
      BlockFile file =
          digests == null || digests.fitsOnePiece() ? null : wrapFile(name, source.file(), digests);
      if (file != null && tryLoadTrailer(file)) {
        file.deferVerification(isHashedByHost);
        target = file;
      } else {
        source.close();
      }
    }
  }

  private static boolean tryLoadTrailer(BlockFile file) {
    try {
      file.getTrailer();
      return true;
    } catch (DamagedStateException | UncheckedIOException e) {
      return false;
    }
  }

  /** Returns whether an I/O error may have hidden pieces in the own directory. */
  public boolean hasReadError() {
    return hasReadError;
  }

  /**
   * Copies the pieces that have become readable in the own directory, which {@code imports} share.
   * None of their files may be published meanwhile.
   */
  public static void rereadStoredPieces(List<FileImport> imports) {
    imports.get(0).catalog.getPacks().retryUnreadablePacks();
    imports.forEach(FileImport::copyStoredPieces);
  }

  private void copyStoredPieces() {
    hasReadError = false;
    String name = catalog.getFinalName(digest);
    copyFromFile(() -> tryOpenOwnFile(name), () -> {});
    for (String packName : catalog.getPacks().listRecoveredPacks(name, this::recordReadError)) {
      copyFromFile(() -> tryOpenOwnMember(packName, name), () -> {});
    }
  }

  /** Copies the missing pieces that {@code source} holds. Its I/O errors only mean absence. */
  public void copyFromDirectory(Disk source, Runnable onPieceCopied) {
    String name = catalog.getFinalName(digest);
    copyFromFile(() -> UntrustedFile.tryOpen(source, name), onPieceCopied);
    copyFromFile(
        () -> UntrustedFile.tryOpen(source, catalog.getPartialName(digest)), onPieceCopied);
    if (needsPieces() && getPieceCount() <= 1) {
      PackDirectory packs = new PackDirectory(source, catalog.getOptions());
      for (String packName : UntrustedFile.listReadablePacks(packs)) {
        copyFromFile(
            () -> UntrustedFile.tryOpen(() -> packs.tryOpenMember(packName, name), () -> {}),
            onPieceCopied);
      }
    }
  }

  /**
   * Verifies and writes the digest list or a whole small file, or a content piece once the list is
   * known. Returns false, with nothing changed, if the bytes are wrong.
   */
  public boolean addPiece(int pieceIndex, byte[] buffer, int offset, int length) {
    if (pieceIndex == BlockFile.DIGEST_LIST_INDEX) {
      if (!Digest.compute(buffer, offset, length).equals(digest)) {
        return addWholeFile(buffer, offset, length);
      }
      byte[] list = Arrays.copyOfRange(buffer, offset, offset + length);
      runUnlessEnded(() -> createTarget(new BlockDigests(catalog.getOptions(), list)));
      return true;
    }
    BlockFile file = Objects.requireNonNull(target, "the digest list is unknown");
    BlockDigests digests = file.getBlockDigests();
    if (length != digests.getPieceBytes(pieceIndex)
        || !digests.matchesBlocks(digests.getPiecePosition(pieceIndex), buffer, offset, length)) {
      return false;
    }
    writeUnlessStored(pieceIndex, buffer, offset);
    return true;
  }

  /** Ends a complete import, and returns the file to publish. */
  public BlockFile finishImport() {
    stopWrites();
    return Objects.requireNonNull(target);
  }

  /** Ends the import, and keeps its pieces for a later one. */
  public void closePartialFile() {
    stopWrites();
    BlockFile file = target;
    if (file != null) {
      file.close();
    }
  }

  /** Ends the import, and deletes what it has written. */
  public void discardImport() {
    closePartialFile();
    catalog.getDisk().deleteFile(catalog.getPartialName(digest));
  }

  /**
   * Verifies the file under its final name, and adds it to the catalog without any write or sync.
   *
   * @throws DamagedStateException if it is missing or does not match its digest
   */
  public void openStoredFile() {
    String name = catalog.getFinalName(digest);
    if (!tryUseInPlace(verifyInPlace(name, UntrustedFile.tryOpen(catalog.getDisk(), name)))) {
      throw new DamagedStateException("file=" + name + " is missing or does not match its digest");
    }
    catalog.addFile(finishImport());
  }

  private @Nullable UntrustedFile tryOpenOwnFile(String name) {
    return UntrustedFile.tryOpen(
        () -> catalog.getDisk().openImmutableFile(name), this::recordReadError);
  }

  private @Nullable UntrustedFile tryOpenOwnMember(String packName, String name) {
    return UntrustedFile.tryOpen(
        () -> catalog.getPacks().tryOpenMember(packName, name), this::recordReadError);
  }

  private void recordReadError() {
    hasReadError = true;
  }

  private boolean addWholeFile(byte[] buffer, int offset, int length) {
    int blockBytes = catalog.getOptions().blockBytes();
    int contentBytes = length / (blockBytes + Digest.BYTES) * blockBytes;
    byte[] list = Arrays.copyOfRange(buffer, offset + contentBytes, offset + length);
    if (!Digest.compute(list).equals(digest)) {
      return false;
    }
    BlockDigests digests = new BlockDigests(catalog.getOptions(), list);
    if (digests.getFileBytes() != length
        || !digests.fitsOnePiece()
        || !digests.matchesBlocks(0, buffer, offset, contentBytes)) {
      return false;
    }
    runUnlessEnded(() -> createTarget(digests));
    writeUnlessStored(0, buffer, offset);
    return true;
  }

  private void writeUnlessStored(int pieceIndex, byte[] buffer, int offset) {
    if (!hasPiece(pieceIndex)) {
      runUnlessEnded(() -> Objects.requireNonNull(target).writePiece(pieceIndex, buffer, offset));
    }
  }

  private void stopWrites() {
    lock.writeLock().lock();
    try {
      hasEnded = true;
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void runUnlessEnded(Runnable write) {
    lock.readLock().lock();
    try {
      if (!hasEnded) {
        write.run();
      }
    } finally {
      lock.readLock().unlock();
    }
  }

  /** The list is written first, so that an interrupted import can be verified without a peer. */
  private synchronized void createTarget(BlockDigests digests) {
    if (target == null) {
      String name = catalog.getPartialName(digest);
      DiskFile file = catalog.createEmptyFile(name);
      file.write(digests.getContentBytes(), digests.getBytes(), 0, digests.getBytes().length);
      target = wrapFile(name, file, digests);
    }
  }

  private BlockFile wrapFile(String name, DiskFile file, BlockDigests digests) {
    return new BlockFile(digest, name, file, digests, new PieceChecksums(), catalog);
  }

  /** Closes {@code stored} if it is incomplete. */
  private boolean tryUseInPlace(@Nullable BlockFile stored) {
    if (stored != null && stored.isComplete()) {
      tryLoadTrailer(stored); // The publication would read one file's after another.
      target = stored;
    } else if (stored != null) {
      stored.close();
    }
    return target != null;
  }

  private @Nullable BlockFile verifyInPlace(String name, @Nullable UntrustedFile source) {
    if (source == null) {
      return null;
    }
    BlockDigests digests = source.tryReadDigests(catalog.getOptions(), digest);
    if (digests == null) {
      source.close();
      return null;
    }
    BlockFile file = wrapFile(name, source.file(), digests);
    source.readIntactPieces(
        digests, index -> true, (piece, index) -> file.markPieceStored(index, piece, 0));
    return file;
  }

  private void copyFromFile(Supplier<@Nullable UntrustedFile> opener, Runnable onPieceCopied) {
    if (!needsPieces()) {
      return;
    }
    try (UntrustedFile source = opener.get()) {
      BlockDigests digests =
          source == null ? null : source.tryReadDigests(catalog.getOptions(), digest);
      if (source != null && digests != null) {
        runUnlessEnded(() -> createTarget(digests));
        source.readIntactPieces(
            digests,
            index -> !hasEnded && !hasPiece(index),
            (piece, index) -> {
              writeUnlessStored(index, piece, 0);
              onPieceCopied.run();
            });
      }
    }
  }
}
