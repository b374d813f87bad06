package io.gridcast.storage.transfer;

import io.gridcast.storage.tree.NodeRef;
import io.gridcast.wormhole.api.Thresholds;
import java.util.concurrent.TimeUnit;

/** A node that a restore lacks, and what each source has been asked and has answered about it. */
final class MissingNode {
  /** A source that lacks a node may be a joiner that gets it soon, so it is asked again. */
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  final NodeRef ref;

  private int requestedSlotMask;

  /** The requested slots whose answers wait for verification or for the disk. */
  private int answeredSlotMask;

  private int lackingSlotMask;
  private long lastActivityNanos;
  private long firstLackingNanos;
  private boolean unsupplied;
  private boolean requestedFromPredecessor;

  MissingNode(NodeRef ref) {
    this.ref = ref;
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
        && cutoffNanos - lastActivityNanos >= 0;
  }

  /** Returns whether the predecessor should be asked. That happens once. */
  boolean needsPredecessor(boolean peersSilent) {
    return !requestedFromPredecessor && (unsupplied || peersSilent);
  }

  /** Returns whether the peers have lacked it, and no answer awaits verification. */
  boolean isUnsupplied() {
    return unsupplied && answeredSlotMask == 0;
  }

  void markRequested(int slot, long nowNanos) {
    requestedSlotMask |= 1 << slot;
    lastActivityNanos = nowNanos;
  }

  void markAnswered(int slot) {
    answeredSlotMask |= 1 << slot;
  }

  void markRequestedFromPredecessor() {
    requestedFromPredecessor = true;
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
   * Allows sources that lacked the node to be asked again once every connected source has had its
   * turn, so that hostile ones cannot pass the node between them for ever.
   */
  void retrySources(int connectedSlotMask, long nowNanos) {
    if (lackingSlotMask == 0) {
      return;
    }
    boolean allAsked = (connectedSlotMask & ~(lackingSlotMask | requestedSlotMask)) == 0;
    if (allAsked || nowNanos - firstLackingNanos >= MAX_RETRY_NANOS) {
      unsupplied |= allAsked || Integer.bitCount(lackingSlotMask) >= Thresholds.MATCHING_COPIES;
      lackingSlotMask = 0;
    }
  }
}
