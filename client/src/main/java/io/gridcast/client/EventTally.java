package io.gridcast.client;

import io.gridcast.protocol.Event;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.Limits;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the members have said about one stream. It keeps copies only within the subscription window,
 * and one body for each event: the primary's, until 3 members agree on one.
 */
final class EventTally {
  private final Map<Long, Ballot<Event>> ballots = new HashMap<>();
  private final TreeMap<Long, Event> matched = new TreeMap<>();
  private final long[] gapEnds = new long[Thresholds.SLOT_COUNT];

  /** For each first missing sequence number after the next one, each slot's end of that gap. */
  private final TreeMap<Long, long[]> laterGapEnds = new TreeMap<>();

  private final long[] streamEnds = new long[Thresholds.SLOT_COUNT];
  private int deniedMask;
  private long nextSequence;

  EventTally(long nextSequence) {
    this.nextSequence = nextSequence;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** {@code event} is null if the slot sent only the fingerprint. */
  void addCopy(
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
    Ballot<Event> ballot = ballots.computeIfAbsent(sequence, unused -> new Ballot<>());
    ballot.addVote(slot, fingerprint.get(), event);
    Event result = ballot.getResult();
    if (result != null) {
      ballots.remove(sequence);
      matched.put(sequence, result);
    } else if (event != null) {
      ballot.discardValuesExcept(primarySlot);
    }
  }

  /**
   * Returns the ballot of the next event, if 3 members agree on it and its whole copy is missing.
   */
  @Nullable Ballot<Event> findIncompleteBallot() {
    Ballot<Event> ballot = ballots.isEmpty() ? null : ballots.get(nextSequence);
    return ballot != null && ballot.lacksWholeCopy() ? ballot : null;
  }

  void addGap(int slot, long firstMissing, long endSequence) {
    streamEnds[slot] = Math.max(streamEnds[slot], endSequence);
    if (firstMissing < nextSequence + Limits.SUBSCRIPTION_WINDOW) {
      long[] ends =
          firstMissing <= nextSequence
              ? gapEnds
              : laterGapEnds.computeIfAbsent(firstMissing, unused -> new long[gapEnds.length]);
      ends[slot] = Math.max(ends[slot], endSequence);
    }
  }

  void addDenial(int slot) {
    deniedMask |= 1 << slot;
  }

  void discardSlot(int slot) {
    ballots.values().forEach(ballot -> ballot.discardVote(slot));
    gapEnds[slot] = 0;
    laterGapEnds.values().forEach(ends -> ends[slot] = 0);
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
  @Nullable Event takeEvent() {
    Event event = matched.remove(nextSequence);
    if (event != null) {
      nextSequence++;
    }
    return event;
  }

  /** Skips the events that a correct member has dropped, and returns whether there were any. */
  boolean skipGap() {
    while (!laterGapEnds.isEmpty() && laterGapEnds.firstKey() <= nextSequence) {
      long[] ends = laterGapEnds.pollFirstEntry().getValue();
      Arrays.setAll(gapEnds, slot -> Math.max(gapEnds[slot], ends[slot]));
    }
    long gapEnd = Slots.getThirdHighest(gapEnds);
    if (gapEnd <= nextSequence) {
      return false;
    }
    nextSequence = matched.isEmpty() ? gapEnd : Math.min(gapEnd, matched.firstKey());
    ballots.keySet().removeIf(sequence -> sequence < nextSequence);
    return true;
  }
}
