package io.gridcast.replica.peers;

import io.gridcast.base.TokenBucket;

/**
 * Limits the fetches that this replica sends to one peer, so that it never exceeds the peer's waste
 * budget. The peer charges every fetch but the first that it serves for a committed batch. So each
 * fetch takes a token, and each supplied batch returns one.
 */
final class FetchWindow {
  /** Below the 625 frames of {@link Peer#WASTE_BURST_MICROS}. */
  private static final int CAPACITY = 512;

  /** Resent proposals may take half of the 125 frames of {@link Peer#WASTE_MICROS_PER_SECOND}. */
  private static final int TOKENS_PER_SECOND = 50;

  /**
   * An eighth of the credit that the peer grants, so a slow peer's queue of fetches stays short.
   */
  private static final double TOKENS_PER_COMMIT = 0.25;

  /** The peer serves 3,200 small batches a second and 200 in a burst, and refuses further ones. */
  private static final int FETCHES_PER_SECOND = 3000;

  private static final int MAX_BURST_COUNT = 160;

  /** Reserved for the oldest missing batch, which blocks the application of all others. */
  private static final int RESERVED_TOKENS = 32;

  private final TokenBucket tokens;
  private final TokenBucket pacer;

  /** The repeated fetches that may still cause a second copy, which the peer has charged. */
  private int repeatCount;

  FetchWindow(long nowNanos) {
    tokens = new TokenBucket(TOKENS_PER_SECOND, CAPACITY, nowNanos);
    pacer = new TokenBucket(FETCHES_PER_SECOND, MAX_BURST_COUNT, nowNanos);
  }

  boolean isFull(boolean isOldest, long nowNanos) {
    return tokens.getWaitNanos(isOldest ? 1 : RESERVED_TOKENS, nowNanos) > 0
        || pacer.getWaitNanos(1, nowNanos) > 0;
  }

  void onFetchSent(boolean isRepeat, long nowNanos) {
    tokens.take(1, nowNanos);
    pacer.take(1, nowNanos);
    repeatCount = Math.min(CAPACITY, repeatCount + (isRepeat ? 1 : 0));
  }

  void onBatchSupplied(boolean wasMissing) {
    if (wasMissing || repeatCount == 0) {
      tokens.returnTokens(1);
    } else {
      repeatCount--;
    }
  }

  void onBatchCommitted() {
    tokens.returnTokens(TOKENS_PER_COMMIT);
  }
}
