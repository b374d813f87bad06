package io.gridcast.client.internal.stream;

import io.gridcast.client.internal.link.ReplyQuorum;
import io.gridcast.client.internal.link.Slots;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.Limits;
import io.gridcast.wormhole.api.Thresholds;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the members have said about one stream. It keeps copies only within the subscription window,
 * and one body for each event: the primary's, until 3 members agree on one.
 */
public final class EventTally {
  private final Map<Long, ReplyQuorum<Event>> quorums = new HashMap<>();
  private final TreeMap<Long, Event> matched = new TreeMap<>();
  private final RangeVotes gaps = new RangeVotes();
  private final RangeVotes skips = new RangeVotes();
  private final long[] streamEnds = new long[Thresholds.SLOT_COUNT];
  private int deniedMask;
  private long nextSequence;

  public EventTally(long nextSequence) {
    this.nextSequence = nextSequence;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  /** {@code event} is null if the slot sent only the fingerprint. */
  public void addCopy(
      int slot,
      long sequence,
      Supplier<Fingerprint> fingerprint,
      @Nullable Event event,
      int primarySlot) {
    streamEnds[slot] = Math.max(streamEnds[slot], sequence + 1);
    if (sequence < nextSequence
        || sequence >= nextSequence + Limits.SUBSCRIPTION_WINDOW
        || matched.containsKey(sequence)) {
      return;
    }
    ReplyQuorum<Event> quorum = quorums.computeIfAbsent(sequence, unused -> new ReplyQuorum<>());
    quorum.addVote(slot, fingerprint.get(), event);
    Event result = quorum.getResult();
    if (result != null) {
      quorums.remove(sequence);
      matched.put(sequence, result);
    } else if (event != null) {
      quorum.discardValuesExcept(primarySlot);
    }
  }

  /**
   * Returns the quorum of the next event, if 3 members agree on it and its whole copy is missing.
   */
  @Nullable ReplyQuorum<Event> findIncompleteQuorum() {
    ReplyQuorum<Event> quorum = quorums.isEmpty() ? null : quorums.get(nextSequence);
    return quorum != null && quorum.lacksWholeCopy() ? quorum : null;
  }

  public void addGap(int slot, long firstMissing, long endSequence) {
    streamEnds[slot] = Math.max(streamEnds[slot], endSequence);
    gaps.addRange(slot, firstMissing, endSequence, nextSequence);
  }

  void addSkip(int slot, long firstSkipped, long endSequence) {
    streamEnds[slot] = Math.max(streamEnds[slot], endSequence);
    skips.addRange(slot, firstSkipped, endSequence, nextSequence);
  }

  void addDenial(int slot) {
    deniedMask |= 1 << slot;
  }

  void discardSlot(int slot) {
    quorums.values().forEach(quorum -> quorum.discardVote(slot));
    gaps.discardSlot(slot);
    skips.discardSlot(slot);
    streamEnds[slot] = 0;
    deniedMask &= ~(1 << slot);
  }

  boolean isDenied() {
    return Integer.bitCount(deniedMask) >= Thresholds.MATCHING_COPIES;
  }

  /** Returns a position that a correct member has reached. */
  long getReachedSequence() {
    return Slots.getThirdHighest(streamEnds);
  }

  /** Returns the next event, if 3 members agree on it. */
  @Nullable Event peekEvent() {
    return matched.get(nextSequence);
  }

  /** Removes and returns the next event, if 3 members agree on it. */
  public @Nullable Event takeEvent() {
    Event event = matched.remove(nextSequence);
    if (event != null) {
      nextSequence++;
    }
    return event;
  }

  /** Skips the events that a correct member has dropped, and returns whether there were any. */
  public boolean skipGap() {
    return skipRange(gaps);
  }

  /** Like {@link #skipGap}, for the events that a correct member's filter has excluded. */
  boolean skipExcluded() {
    return skipRange(skips);
  }

  private boolean skipRange(RangeVotes votes) {
    long endSequence = votes.findAgreedEnd(nextSequence);
    if (endSequence <= nextSequence) {
      return false;
    }
    nextSequence = matched.isEmpty() ? endSequence : Math.min(endSequence, matched.firstKey());
    quorums.keySet().removeIf(sequence -> sequence < nextSequence);
    return true;
  }
}
