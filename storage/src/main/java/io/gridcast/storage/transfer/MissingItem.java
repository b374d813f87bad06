package io.gridcast.storage.transfer;

import io.gridcast.wormhole.api.Thresholds;
import java.util.concurrent.TimeUnit;

/** Data that a replica lacks, and what each source has been asked and has answered about it. */
abstract class MissingItem {
  /** A source that lacks an item may be a joiner that gets it soon, so it is asked again. */
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private int requestedSlotMask;

  /** The requested slots whose answers wait for verification or for the disk. */
  private int answeredSlotMask;

  private int lackingSlotMask;
  private long lastActivityNanos;
  private long firstLackingNanos;
  private boolean unsupplied;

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

  /** Returns whether the peers have ever lacked it. */
  boolean wasUnsupplied() {
    return unsupplied;
  }

  boolean wasRequestedBefore(MissingItem other) {
    return lastActivityNanos < other.lastActivityNanos;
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
   * Allows sources that lacked the item to be asked again once every connected source has had its
   * turn, so that hostile ones cannot pass the item between them for ever.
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
