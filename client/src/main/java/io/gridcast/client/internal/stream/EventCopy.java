package io.gridcast.client.internal.stream;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.client.internal.link.ReplyQuorum;
import io.gridcast.client.internal.link.Slots;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Fingerprint;
import io.gridcast.protocol.PageMode;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One content that members have sent for a sequence number, in a list with the differing ones. It
 * is small, since the digests of a whole window may wait for their bodies.
 */
final class EventCopy {
  private final Fingerprint fingerprint;
  private int slotMask;
  private boolean isAgreed;
  private byte @Nullable [] frame;
  private @Nullable Event event;
  private @Nullable EventCopy next;

  private EventCopy(Fingerprint fingerprint, @Nullable EventCopy next) {
    this.fingerprint = fingerprint;
    this.next = next;
  }

  /**
   * Replaces the vote of {@code slot} in the list from {@code first}, and returns the new first
   * element. That is the agreed copy, if there is one.
   *
   * @param frame the encoded {@link ReplicaFrame.Delivery}, unless it is decoded or missing
   */
  static EventCopy addVote(
      @Nullable EventCopy first,
      int slot,
      Fingerprint fingerprint,
      byte @Nullable [] frame,
      @Nullable Event event,
      int primarySlot) {
    if (first != null && first.isAgreed && !first.fingerprint.equals(fingerprint)) {
      first.slotMask &= ~(1 << slot);
      return first;
    }
    EventCopy voted = null;
    EventCopy others = null;
    for (EventCopy copy = first, following; copy != null; copy = following) {
      following = copy.next;
      copy.slotMask &= ~(1 << slot);
      if (copy.fingerprint.equals(fingerprint)) {
        voted = copy;
      } else if (copy.slotMask != 0) {
        copy.limitBody(primarySlot);
        copy.next = others;
        others = copy;
      }
    }
    voted = voted == null ? new EventCopy(fingerprint, null) : voted;
    voted.slotMask |= 1 << slot;
    voted.isAgreed |= Integer.bitCount(voted.slotMask) >= Thresholds.MATCHING_COPIES;
    voted.next = voted.isAgreed ? null : others;
    voted.frame = voted.frame == null ? frame : voted.frame;
    voted.event = voted.event == null ? event : voted.event;
    voted.limitBody(primarySlot);
    return voted;
  }

  /** Returns the fingerprint of {@code frame}, without hashing it if the list has an equal one. */
  static Fingerprint getFingerprint(@Nullable EventCopy first, byte[] frame) {
    for (EventCopy copy = first; copy != null; copy = copy.next) {
      if (Arrays.equals(copy.frame, frame)) {
        return copy.fingerprint;
      }
    }
    return Fingerprint.compute(frame);
  }

  boolean isComplete() {
    return isAgreed && (frame != null || event != null);
  }

  /** Returns the event if 3 members agree on it, and its body has arrived. */
  @Nullable Event findEvent() {
    byte[] encoded = frame;
    if (isAgreed && event == null && encoded != null) {
      frame = null;
      try {
        event = ((ReplicaFrame.Delivery) Decoder.decode(encoded, ReplicaFrame::readFrom)).event();
      } catch (MalformedDataException e) {
        return null; // It takes 3 hostile members, and must not stop the thread's other clients.
      }
    }
    return isAgreed ? event : null;
  }

  /** Returns the votes for it if they agree and the body is missing. */
  @Nullable ReplyQuorum<Event> findIncompleteQuorum() {
    return isAgreed && !isComplete() ? ReplyQuorum.createIncomplete(fingerprint, slotMask) : null;
  }

  /** Removes the votes of {@code slot} from the list. An agreement stays. */
  void discardVotes(int slot) {
    for (EventCopy copy = this; copy != null; copy = copy.next) {
      copy.slotMask &= ~(1 << slot);
    }
  }

  /** Until there is an agreement, only the primary's large body is kept. */
  private void limitBody(int primarySlot) {
    if (!isAgreed
        && fingerprint.length() >= PageMode.MAX_EVENT_BYTES
        && !Slots.contains(slotMask, primarySlot)) {
      frame = null;
      event = null;
    }
  }
}
