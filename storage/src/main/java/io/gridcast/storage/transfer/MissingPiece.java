package io.gridcast.storage.transfer;

import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileImport;
import io.gridcast.wormhole.api.Thresholds;
import java.util.concurrent.TimeUnit;

/**
 * A piece or the digest list of a file that is being imported, and what each source has been asked
 * and has answered about it.
 */
final class MissingPiece {
  /** A source that lacks a piece may be a joiner that gets it soon, so it is asked again. */
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final FileImport file;
  private final int pieceIndex;
  private final Runnable onStored;
  private boolean isStored;
  private int requestedSlotMask;

  /** The requested slots whose answers wait for verification or for the disk. */
  private int answeredSlotMask;

  private int lackingSlotMask;
  private long lastRequestNanos;

  /**
   * The slots that were asked since every source last had its turn. Each restarts the hedge delay
   * only once: otherwise two silent ones that reconnect alternately would withhold the piece for
   * ever.
   */
  private int askedSlotMask;

  private long hedgeStartNanos;
  private long firstLackingNanos;
  private boolean unsupplied;

  MissingPiece(FileImport file, int pieceIndex, Runnable onStored) {
    this.file = file;
    this.pieceIndex = pieceIndex;
    this.onStored = onStored;
  }

  FileImport getFile() {
    return file;
  }

  boolean isDigestList() {
    return pieceIndex == BlockFile.DIGEST_LIST_INDEX;
  }

  byte[] encodeRequest(int requestId) {
    return new PieceRequest(requestId, file.getDigest(), pieceIndex).encode();
  }

  /** Runs on a worker. Returns false, with nothing written, if the source sent wrong bytes. */
  boolean verifyAndStore(byte[] frame, int pieceBytes) {
    return file.addPiece(pieceIndex, frame, PieceResponse.HEADER_BYTES, pieceBytes);
  }

  /** Records a verified answer, and returns the number of new bytes. */
  int completeRequest(int pieceBytes) {
    int newBytes = isStored ? 0 : pieceBytes; // Another source may have been first.
    isStored = true;
    onStored.run();
    return newBytes;
  }

  /** Returns whether {@code slot} can be asked, and no other source is being waited for. */
  boolean isUnrequested(int slot) {
    return requestedSlotMask == 0 && (lackingSlotMask & 1 << slot) == 0;
  }

  /**
   * Returns whether {@code slot} can be asked, and no source asked by {@code cutoffNanos} has
   * answered.
   */
  boolean isOverdue(int slot, long cutoffNanos) {
    return ((requestedSlotMask | lackingSlotMask) & 1 << slot) == 0
        && answeredSlotMask == 0
        && cutoffNanos - hedgeStartNanos >= 0;
  }

  boolean wasRequestedBefore(MissingPiece other) {
    return lastRequestNanos < other.lastRequestNanos;
  }

  /** Returns whether the peers have lacked it, and no answer awaits verification. */
  boolean isUnsupplied() {
    return unsupplied && answeredSlotMask == 0;
  }

  void markRequested(int slot, long nowNanos) {
    requestedSlotMask |= 1 << slot;
    lastRequestNanos = nowNanos;
    if ((askedSlotMask & 1 << slot) == 0) {
      askedSlotMask |= 1 << slot;
      hedgeStartNanos = nowNanos;
    }
  }

  void markAnswered(int slot) {
    answeredSlotMask |= 1 << slot;
  }

  /** Records that the request to {@code slot} ended without an answer. */
  void markCancelled(int slot) {
    requestedSlotMask &= ~(1 << slot);
    answeredSlotMask &= ~(1 << slot);
  }

  void markLacking(int slot, long nowNanos) {
    markCancelled(slot);
    if (lackingSlotMask == 0) {
      firstLackingNanos = nowNanos;
    }
    lackingSlotMask |= 1 << slot;
  }

  /**
   * Allows sources that lacked the piece to be asked again once every connected source has had its
   * turn, so that hostile ones cannot pass the piece between them for ever.
   */
  void retrySources(int connectedSlotMask, long nowNanos) {
    if (lackingSlotMask == 0) {
      return;
    }
    boolean allAsked = (connectedSlotMask & ~(lackingSlotMask | requestedSlotMask)) == 0;
    if (allAsked) {
      askedSlotMask = 0;
    }
    if (allAsked || nowNanos - firstLackingNanos >= MAX_RETRY_NANOS) {
      unsupplied |= allAsked || Integer.bitCount(lackingSlotMask) >= Thresholds.MATCHING_COPIES;
      lackingSlotMask = 0;
    }
  }
}
