package io.gridcast.wormhole.api;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The agreed instances of a shard's slots.
 *
 * @param successors for each slot, the joiner on its other endpoint that will replace its instance,
 *     or {@link Member#NONE}. The view that removes the instance moves it to {@code slots}.
 */
public record View(long number, List<Member> slots, List<Member> successors) implements Encodable {
  private static final List<Member> VACANT =
      Collections.nCopies(Thresholds.SLOT_COUNT, Member.NONE);

  public static final View INITIAL = new View(0, VACANT);

  // The flags share the state's byte, so views in the streams of release 0.1.0 still decode.
  private static final int STATE_MASK = 3;
  private static final int ENDPOINT_FLAG = 4;
  private static final int SUCCESSOR_FLAG = 8;

  public View {
    slots = List.copyOf(slots);
    successors = List.copyOf(successors);
  }

  /** Creates a view without successors. */
  public View(long number, List<Member> slots) {
    this(number, slots, VACANT);
  }

  public boolean isMember(int slot) {
    return slots.get(slot).state() == Member.State.MEMBER;
  }

  public boolean hasSuccessor(int slot) {
    return successors.get(slot).state() != Member.State.DOWN;
  }

  /** Returns whether {@code key} belongs to the member, joiner or successor in {@code slot}. */
  public boolean hasKey(int slot, VerificationKey key) {
    return slots.get(slot).hasKey(key) || successors.get(slot).hasKey(key);
  }

  /** Returns the instance of {@code slot} and then its successor, without those that are down. */
  public List<Member> listIncarnations(int slot) {
    return Stream.of(slots.get(slot), successors.get(slot))
        .filter(member -> member.state() != Member.State.DOWN)
        .toList();
  }

  /** Returns the joiners of all slots, successors included. */
  public List<Member> listJoiners() {
    return Stream.concat(slots.stream(), successors.stream())
        .filter(member -> member.state() == Member.State.JOINING)
        .toList();
  }

  /**
   * Returns the next view, in which {@code member} occupies {@code slot}. If it has the endpoint of
   * the slot's successor, the slot no longer has a successor.
   */
  public View replaceSlot(int slot, Member member) {
    boolean isPromotion = member.endpoint() == successors.get(slot).endpoint();
    return new View(
        number + 1,
        replaceElement(slots, slot, member),
        isPromotion ? replaceElement(successors, slot, Member.NONE) : successors);
  }

  /**
   * Returns the next view, with a joiner or {@link Member#NONE} as the successor in {@code slot}.
   */
  public View replaceSuccessor(int slot, Member successor) {
    return new View(number + 1, slots, replaceElement(successors, slot, successor));
  }

  public static View readFrom(Decoder decoder) {
    long number = decoder.getCounter();
    List<Member> slots = new ArrayList<>();
    List<Member> successors = new ArrayList<>();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      int flags = decoder.getByte();
      if ((flags & ~(ENDPOINT_FLAG | SUCCESSOR_FLAG)) >= Member.State.values().length) {
        throw new MalformedDataException("slot=" + slot + " has unknown flags=" + flags);
      }
      int endpoint = (flags & ENDPOINT_FLAG) == 0 ? 0 : 1;
      slots.add(readMember(decoder, Member.State.values()[flags & STATE_MASK], endpoint));
      successors.add(
          (flags & SUCCESSOR_FLAG) == 0
              ? Member.NONE
              : readMember(decoder, Member.State.JOINING, 1 - endpoint));
    }
    return new View(number, slots, successors);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(number);
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      Member member = slots.get(slot);
      int flags = member.endpoint() * ENDPOINT_FLAG | (hasSuccessor(slot) ? SUCCESSOR_FLAG : 0);
      encoder
          .putByte(member.state().ordinal() | flags)
          .putLong(member.incarnation())
          .put(member.key());
      if (hasSuccessor(slot)) {
        encoder.putLong(successors.get(slot).incarnation()).put(successors.get(slot).key());
      }
    }
  }

  private static Member readMember(Decoder decoder, Member.State state, int endpoint) {
    return new Member(state, decoder.getCounter(), VerificationKey.readFrom(decoder), endpoint);
  }

  private static List<Member> replaceElement(List<Member> members, int slot, Member member) {
    List<Member> result = new ArrayList<>(members);
    result.set(slot, member);
    return result;
  }
}
