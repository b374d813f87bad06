package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import java.io.UncheckedIOException;

/**
 * Verifies a group's files in shares, so that damage is found before a peer or a read needs them.
 * The host's clock numbers the shares, and a file's digest assigns its pieces to them. So a pass
 * continues through rebuilds without a cursor, which a hostile predecessor could set.
 */
public final class Scrubber {
  /**
   * With one share every 10 s, each piece is read at least once a day. A smaller state has a
   * divisor of this count, so no change of size postpones a piece beyond that.
   */
  private static final int MAX_SHARE_COUNT = 8192;

  /** A share is smaller only in a state that is smaller. */
  private static final long MIN_SHARE_BYTES = 1 << 20;

  /** A pass also reads the shares of a restart's or a slow disk's last minute. */
  private static final int MAX_DUE_SHARE_COUNT = 6;

  private final FileCatalog catalog;
  private long nextShareNumber = Long.MIN_VALUE;

  public Scrubber(FileCatalog catalog) {
    this.catalog = catalog;
  }

  /** Verifies the shares up to {@code lastShareNumber}. Runs on one worker at a time. */
  public void scrubDueShares(long lastShareNumber) {
    long storedBytes = catalog.getStoredBytes();
    if (storedBytes == 0) {
      return;
    }
    int shareCount =
        (int)
            Long.highestOneBit(
                Math.max(1, Math.min(MAX_SHARE_COUNT, storedBytes / MIN_SHARE_BYTES)));
    long firstShareNumber =
        Math.max(
            Math.min(nextShareNumber, lastShareNumber),
            lastShareNumber + 1 - Math.min(shareCount, MAX_DUE_SHARE_COUNT));
    nextShareNumber = lastShareNumber + 1;
    for (Digest digest : catalog.listDigests()) {
      BlockFile file = catalog.findFile(digest);
      for (long number = firstShareNumber; file != null && number <= lastShareNumber; number++) {
        scrubUnlessDeleted(file, Math.floorMod(number - digest.word0(), shareCount), shareCount);
      }
    }
  }

  private void scrubUnlessDeleted(BlockFile file, int firstPieceIndex, int shareCount) {
    try {
      for (int index = firstPieceIndex; index < file.getPieceCount(); index += shareCount) {
        file.scrubPiece(index);
      }
    } catch (UncheckedIOException e) {
      if (file.equals(catalog.findFile(file.getDigest()))) {
        throw e;
      }
    }
  }
}
