package io.gridcast.wormhole.api;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The agreed occupants of a group's slots. */
public record View(long number, List<Member> slots) implements Encodable {
  public static final View INITIAL =
      new View(
          0,
          Collections.nCopies(
              Thresholds.SLOT_COUNT, new Member(Member.State.DOWN, 0, VerificationKey.NONE)));

  public View {
    slots = List.copyOf(slots);
  }

  public boolean isMember(int slot) {
    return slots.get(slot).state() == Member.State.MEMBER;
  }

  /** Returns whether {@code key} belongs to the member or joiner in {@code slot}. */
  public boolean hasKey(int slot, VerificationKey key) {
    Member member = slots.get(slot);
    return member.state() != Member.State.DOWN && member.key().equals(key);
  }

  /** Returns the next view, in which {@code member} occupies {@code slot}. */
  public View replaceSlot(int slot, Member member) {
    List<Member> nextSlots = new ArrayList<>(slots);
    nextSlots.set(slot, member);
    return new View(number + 1, nextSlots);
  }

  public static View readFrom(Decoder decoder) {
    long number = decoder.getCounter();
    List<Member> slots = new ArrayList<>();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      slots.add(Member.readFrom(decoder));
    }
    return new View(number, slots);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(number);
    slots.forEach(encoder::put);
  }
}
