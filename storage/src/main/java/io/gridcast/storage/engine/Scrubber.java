package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;

/** Verifies a group's files in turn, so that damage is found before a peer or a read needs them. */
public final class Scrubber {
  /**
   * With one share every 10 s, each file is read at least once a day. A pass needs no cursor that
   * outlives the incarnation, since every start verifies all files.
   */
  private static final int SHARE_COUNT = 8640;

  private static final long MIN_SHARE_BYTES = 1 << 20;
  private static final long MAX_SHARE_BYTES = 16 << 20;

  private final FileCatalog catalog;
  private final Queue<Digest> remainingFiles = new ArrayDeque<>();

  /** In the first of {@code remainingFiles}, since a table can be 16 times as large as a share. */
  private int position;

  public Scrubber(FileCatalog catalog) {
    this.catalog = catalog;
  }

  /** Runs on one worker at a time. */
  public void scrubNextShare() {
    if (remainingFiles.isEmpty()) {
      remainingFiles.addAll(catalog.listDigests());
    }
    long remainingBytes =
        Math.max(
            MIN_SHARE_BYTES, Math.min(MAX_SHARE_BYTES, catalog.getStoredBytes() / SHARE_COUNT));
    while (remainingBytes > 0 && !remainingFiles.isEmpty()) {
      BlockFile file = catalog.findFile(remainingFiles.element());
      if (file != null) {
        int endPosition = scrubPieceUnlessDeleted(file);
        remainingBytes -= endPosition - position;
        position = endPosition;
      }
      if (file == null || position == file.getFileBytes()) {
        remainingFiles.remove();
        position = 0;
      }
    }
  }

  private int scrubPieceUnlessDeleted(BlockFile file) {
    try {
      return file.scrubPiece(position);
    } catch (UncheckedIOException e) {
      if (file.equals(catalog.findFile(file.getDigest()))) {
        throw e;
      }
      return file.getFileBytes();
    }
  }
}
