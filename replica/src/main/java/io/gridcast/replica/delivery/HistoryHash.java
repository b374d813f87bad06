package io.gridcast.replica.delivery;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.LogEntry;

/**
 * A hash chain over the applied entries. Each link covers a block of entries, since one call of the
 * hasher costs more than hashing an entry. A block ends at a size limit or at a checkpoint, so its
 * boundaries depend on the log alone.
 */
final class HistoryHash {
  private static final int BLOCK_BYTES = 2048;

  /** The previous block's digest, and the entries since. */
  private final Encoder block = new Encoder(2 * BLOCK_BYTES);

  private Digest previousDigest = Digest.ZERO;

  HistoryHash() {
    block.put(previousDigest);
  }

  void addEntry(LogEntry entry) {
    if (block.put(entry).getSize() >= BLOCK_BYTES) {
      finishBlock();
    }
  }

  /** Returns the digest of all entries. It changes no later result. */
  Digest computeDigest() {
    return block.getSize() == Digest.BYTES ? previousDigest : block.computeDigest();
  }

  /** Returns the digest from which {@link #resumeFrom} continues this chain. */
  Digest finishBlock() {
    resumeFrom(computeDigest());
    return previousDigest;
  }

  void resumeFrom(Digest digest) {
    previousDigest = digest;
    block.clear().put(digest);
  }
}
