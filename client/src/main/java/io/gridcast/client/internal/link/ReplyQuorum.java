package io.gridcast.client.internal.link;

import io.gridcast.protocol.Fingerprint;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The fingerprint of each slot's latest copy of one reply or event. It has a result once 3 slots
 * agree, and a whole copy with that fingerprint has arrived from any slot.
 */
public final class ReplyQuorum<T> {
  private record Copy<T>(Fingerprint fingerprint, @Nullable T value) {}

  private final List<@Nullable Copy<T>> copies =
      new ArrayList<>(Collections.nCopies(Thresholds.SLOT_COUNT, null));
  private @Nullable Fingerprint agreed;
  private @Nullable T result;

  /** Returns a quorum on {@code agreed}, of which the slots in {@code holderMask} claim a copy. */
  public static <T> ReplyQuorum<T> createIncomplete(Fingerprint agreed, int holderMask) {
    ReplyQuorum<T> quorum = new ReplyQuorum<>();
    quorum.agreed = agreed;
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      quorum.copies.set(slot, Slots.contains(holderMask, slot) ? new Copy<>(agreed, null) : null);
    }
    return quorum;
  }

  /** Replaces the vote of {@code slot}. {@code value} is null unless the copy was whole. */
  public void addVote(int slot, Fingerprint fingerprint, @Nullable T value) {
    copies.set(slot, new Copy<>(fingerprint, value));
    if (Integer.bitCount(getMatchingMask(fingerprint)) >= Thresholds.MATCHING_COPIES) {
      agreed = fingerprint;
    }
    for (int index = 0; index < copies.size() && agreed != null && result == null; index++) {
      Copy<T> copy = copies.get(index);
      result = copy != null && copy.fingerprint.equals(agreed) ? copy.value : null;
    }
  }

  public void discardVote(int slot) {
    copies.set(slot, null);
  }

  public @Nullable T getResult() {
    return result;
  }

  /** Returns whether 3 slots have agreed, and the whole copy is missing. */
  public boolean lacksWholeCopy() {
    return agreed != null && result == null;
  }

  public int getAgreedLength() {
    return Objects.requireNonNull(agreed).length();
  }

  /** Returns the slots that claim to have the agreed copy. */
  public int getHolderMask() {
    return getMatchingMask(Objects.requireNonNull(agreed));
  }

  public int getVoterMask() {
    int mask = 0;
    for (int slot = 0; slot < copies.size(); slot++) {
      mask |= copies.get(slot) != null ? 1 << slot : 0;
    }
    return mask;
  }

  private int getMatchingMask(Fingerprint fingerprint) {
    int mask = 0;
    for (int slot = 0; slot < copies.size(); slot++) {
      Copy<T> copy = copies.get(slot);
      mask |= copy != null && copy.fingerprint.equals(fingerprint) ? 1 << slot : 0;
    }
    return mask;
  }
}
