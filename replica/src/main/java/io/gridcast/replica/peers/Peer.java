package io.gridcast.replica.peers;

import io.gridcast.base.TokenBucket;
import io.gridcast.protocol.link.Link;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import org.jspecify.annotations.Nullable;

/** The link to one incarnation of another slot, and what this replica holds against it. */
final class Peer {
  /** The processing time that a peer may waste per second before its link is throttled. */
  static final int WASTE_MICROS_PER_SECOND = 5_000;

  static final int WASTE_BURST_MICROS = 25_000;
  private static final int FETCH_BYTES_PER_SECOND = 32 << 20;
  private static final int FETCH_BURST_BYTES = 2 << 20;

  /** Covers the repeated and the refused fetches of a member that was cut off. */
  static final int MAX_FETCH_CREDIT = 4096;

  final int slot;
  final Member member;
  final TokenBucket wasteBudget;
  final TokenBucket fetchBudget;
  final FetchWindow fetchWindow;

  /** A successor may fetch batches, and nothing else. */
  boolean isSuccessor;

  @Nullable Link link;
  boolean isOpen;
  boolean isThrottled;
  boolean awaitsFetchBudget;
  long nextDialNanos = Long.MIN_VALUE;
  int failedDialCount;

  /** The fetches that the commits so far can explain. A member's further ones are waste. */
  int fetchCredit = MAX_FETCH_CREDIT / 4;

  long pingToken;

  /** When the unanswered ping was sent, or {@code Long.MAX_VALUE}. */
  long pingSentNanos = Long.MAX_VALUE;

  /** Consecutive ticks without a pong, without a prompt pong, and with throttling. */
  int silentTickCount;

  int slowTickCount;
  int floodTickCount;

  /** Consecutive ticks in which {@code roundTripNanos} was far above that of most peers. */
  int laggingTickCount;

  long roundTripNanos;

  boolean wasThrottledInTick;

  /** For how many more ticks its host is restricted, since its key opened a link in vain. */
  int restrictedTickCount;

  /**
   * The timeout of a peer that is new or has answered late. Each prompt pong shortens it by one
   * tick.
   */
  int extendedTimeoutTicks;

  /** Set once it has done what no correct replica does. */
  @Nullable AccusationReason faultReason;

  Peer(int slot, Member member, long nowNanos) {
    this.slot = slot;
    this.member = member;
    this.wasteBudget = new TokenBucket(WASTE_MICROS_PER_SECOND, WASTE_BURST_MICROS, nowNanos);
    this.fetchBudget = new TokenBucket(FETCH_BYTES_PER_SECOND, FETCH_BURST_BYTES, nowNanos);
    this.fetchWindow = new FetchWindow(nowNanos);
  }

  /** Returns the slot, plus the slot count for a successor. */
  int getId() {
    return isSuccessor ? slot + Thresholds.SLOT_COUNT : slot;
  }

  boolean isMemberOf(View view) {
    return !isSuccessor && view.isMember(slot);
  }

  void updateReading() {
    if (link != null) {
      link.setReading(!isThrottled && !awaitsFetchBudget);
    }
  }

  void closeLink() {
    if (link != null) {
      link.close();
    }
    link = null;
    isOpen = false;
    isThrottled = false;
    awaitsFetchBudget = false;
    pingSentNanos = Long.MAX_VALUE;
  }
}
