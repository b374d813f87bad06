package io.gridcast.client.internal.stream;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.client.internal.link.ReplyQuorum;
import io.gridcast.client.internal.link.Slots;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.PageMode;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the members have said about one stream. It keeps copies only within the subscription window,
 * and one body for each large event: the primary's, until 3 members agree on one.
 */
public final class EventTally {
  /** The votes on one event, and the last whole copy, which spares equal ones their decoding. */
  private static final class Copies {
    final ReplyQuorum<Event> quorum = new ReplyQuorum<>();
    @Nullable WholeCopy lastCopy;
  }

  private record WholeCopy(byte[] frame, Fingerprint fingerprint, Event event) {}

  private final Map<Long, Copies> quorums = new HashMap<>();
  private final Map<Long, Event> matched = new HashMap<>();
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
    Copies copies = findOpenCopies(slot, sequence);
    if (copies != null) {
      addVote(copies, slot, sequence, fingerprint.get(), event, primarySlot);
    }
  }

  /**
   * Adds the encoded {@link ReplicaFrame.Delivery} of a page.
   *
   * @throws MalformedDataException if it is needed and cannot be decoded
   */
  void addEncodedCopy(int slot, long sequence, byte[] frame, int primarySlot) {
    Copies copies = findOpenCopies(slot, sequence);
    if (copies == null) {
      return;
    }
    WholeCopy copy = copies.lastCopy;
    if (copy == null || !Arrays.equals(copy.frame(), frame)) {
      Event event = ((ReplicaFrame.Delivery) Decoder.decode(frame, ReplicaFrame::readFrom)).event();
      copy = new WholeCopy(frame, Fingerprint.compute(frame), event);
      copies.lastCopy = frame.length < PageMode.MAX_EVENT_BYTES ? copy : null;
    }
    addVote(copies, slot, sequence, copy.fingerprint(), copy.event(), primarySlot);
  }

  /** Returns null if the event is agreed, or outside the window. */
  private @Nullable Copies findOpenCopies(int slot, long sequence) {
    streamEnds[slot] = Math.max(streamEnds[slot], sequence + 1);
    if (sequence < nextSequence
        || sequence >= nextSequence + Limits.SUBSCRIPTION_WINDOW
        || matched.containsKey(sequence)) {
      return null;
    }
    return quorums.computeIfAbsent(sequence, unused -> new Copies());
  }

  private void addVote(
      Copies copies,
      int slot,
      long sequence,
      Fingerprint fingerprint,
      @Nullable Event event,
      int primarySlot) {
    copies.quorum.addVote(slot, fingerprint, event);
    Event result = copies.quorum.getResult();
    if (result != null) {
      quorums.remove(sequence);
      matched.put(sequence, result);
    } else if (event != null && fingerprint.length() >= PageMode.MAX_EVENT_BYTES) {
      copies.quorum.discardLargeValuesExcept(primarySlot);
    }
  }

  /** Returns the position up to which {@code slot} claims to have sent the stream. */
  long getSentSequence(int slot) {
    return streamEnds[slot];
  }

  /**
   * Returns the quorum of the next event, if 3 members agree on it and its whole copy is missing.
   */
  @Nullable ReplyQuorum<Event> findIncompleteQuorum() {
    Copies copies = quorums.isEmpty() ? null : quorums.get(nextSequence);
    return copies != null && copies.quorum.lacksWholeCopy() ? copies.quorum : null;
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
    quorums.values().forEach(copies -> copies.quorum.discardVote(slot));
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
    long windowEndSequence = nextSequence + Limits.SUBSCRIPTION_WINDOW;
    while (nextSequence < endSequence && !matched.containsKey(nextSequence)) {
      quorums.remove(nextSequence);
      nextSequence = nextSequence + 1 < windowEndSequence ? nextSequence + 1 : endSequence;
    }
    return true;
  }
}
