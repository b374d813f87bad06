package io.gridcast.client.internal.stream;

import io.gridcast.client.internal.link.ReplyQuorum;
import io.gridcast.client.internal.link.Slots;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.wormhole.api.Thresholds;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the members have said about one stream. It keeps copies only within the subscription window,
 * and one body for each large event: the primary's, until 3 members agree on one.
 */
public final class EventTally {
  /**
   * The copies from {@code nextSequence} on, by sequence number modulo the length, a power of 2.
   */
  private @Nullable EventCopy[] copies = new EventCopy[4];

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
    if (needsCopy(slot, sequence)) {
      int index = getIndex(sequence);
      copies[index] =
          EventCopy.addVote(copies[index], slot, fingerprint.get(), null, event, primarySlot);
    }
  }

  /** Adds the encoded {@link ReplicaFrame.Delivery} of a page. Only the agreed one is decoded. */
  void addEncodedCopy(int slot, long sequence, byte[] frame, int primarySlot) {
    if (needsCopy(slot, sequence)) {
      int index = getIndex(sequence);
      Fingerprint fingerprint = EventCopy.getFingerprint(copies[index], frame);
      copies[index] = EventCopy.addVote(copies[index], slot, fingerprint, frame, null, primarySlot);
    }
  }

  /** Returns false if the event is complete or outside the window, and otherwise makes room. */
  private boolean needsCopy(int slot, long sequence) {
    streamEnds[slot] = Math.max(streamEnds[slot], sequence + 1);
    if (sequence < nextSequence || sequence >= nextSequence + Limits.SUBSCRIPTION_WINDOW) {
      return false;
    }
    if (sequence - nextSequence >= copies.length) {
      @Nullable EventCopy[] old = copies;
      copies = new EventCopy[2 * Integer.highestOneBit((int) (sequence - nextSequence))];
      for (long held = nextSequence; held < nextSequence + old.length; held++) {
        copies[getIndex(held)] = old[(int) held & (old.length - 1)];
      }
    }
    return !isComplete(sequence);
  }

  private int getIndex(long sequence) {
    return (int) sequence & (copies.length - 1);
  }

  private boolean isComplete(long sequence) {
    EventCopy first = copies[getIndex(sequence)];
    return first != null && first.isComplete();
  }

  /** Returns the position up to which {@code slot} claims to have sent the stream. */
  long getSentSequence(int slot) {
    return streamEnds[slot];
  }

  /**
   * Returns the quorum of the next event, if 3 members agree on it and its whole copy is missing.
   */
  @Nullable ReplyQuorum<Event> findIncompleteQuorum() {
    EventCopy first = copies[getIndex(nextSequence)];
    return first == null ? null : first.findIncompleteQuorum();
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
    for (EventCopy first : copies) {
      if (first != null) {
        first.discardVotes(slot);
      }
    }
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
    EventCopy first = copies[getIndex(nextSequence)];
    return first == null ? null : first.findEvent();
  }

  /** Removes and returns the next event, if 3 members agree on it. */
  public @Nullable Event takeEvent() {
    Event event = peekEvent();
    if (event != null) {
      copies[getIndex(nextSequence++)] = null;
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
    long heldEndSequence = nextSequence + copies.length;
    while (nextSequence < endSequence && !isComplete(nextSequence)) {
      copies[getIndex(nextSequence)] = null;
      nextSequence = nextSequence + 1 < heldEndSequence ? nextSequence + 1 : endSequence;
    }
    return true;
  }
}
