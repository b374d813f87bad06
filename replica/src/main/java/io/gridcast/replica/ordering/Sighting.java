package io.gridcast.replica.ordering;

import io.gridcast.wormhole.api.View;

/** What this replica has seen of one request that it knows to be authentic. */
final class Sighting {
  final long firstSeenNanos;

  /** When the request was answered, or {@code Long.MAX_VALUE}. */
  long answeredNanos = Long.MAX_VALUE;

  /** Whether this replica has left it to the direct votes. */
  boolean isDirect;

  boolean hasCommittedDirectly;

  /** Whether its client has been charged for it. */
  boolean isCharged;

  /** When this replica last voted for it in a new lane. */
  long votedNanos = Long.MIN_VALUE;

  private long viewNumber;
  private int laneMask;

  Sighting(long firstSeenNanos) {
    this.firstSeenNanos = firstSeenNanos;
  }

  /**
   * Returns a bit for each lane in which this replica has voted for the request in {@code view}.
   */
  int getVotedLanes(View view) {
    return viewNumber == view.number() ? laneMask : 0;
  }

  /**
   * Returns whether a lane is welcome to carry it. One that overtook its predecessor has committed
   * without effect.
   */
  boolean needsLane() {
    return !isDirect || (hasCommittedDirectly && answeredNanos == Long.MAX_VALUE);
  }

  void recordVote(View view, int lane, long nowNanos) {
    votedNanos = (getVotedLanes(view) & 1 << lane) == 0 ? nowNanos : votedNanos;
    laneMask = getVotedLanes(view) | 1 << lane;
    viewNumber = view.number();
  }
}
