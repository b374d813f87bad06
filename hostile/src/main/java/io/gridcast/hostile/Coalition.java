package io.gridcast.hostile;

import io.gridcast.protocol.ProposerOrder;
import io.gridcast.protocol.Request;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.util.function.IntPredicate;

/** The hostile slots of a shard. Accomplices reach the same choices from the view and the seed. */
record Coalition(int slotMask, long seed) {
  /** This many accusers are one too few for an exclusion. */
  private static final int MAX_VICTIMS = Thresholds.QUORUM - 1;

  static Coalition fromOrder(AttackOrder order, int ownSlot) {
    int slotMask = 1 << ownSlot;
    for (int slot : order.accompliceSlots()) {
      slotMask |= 1 << slot;
    }
    return new Coalition(slotMask, order.seed());
  }

  boolean contains(int slot) {
    return (slotMask & 1 << slot) != 0;
  }

  /**
   * Returns whether {@code slot} is the lowest hostile one. Accomplices split their roles by it.
   */
  boolean isFirst(int slot) {
    return Integer.numberOfTrailingZeros(slotMask) == slot;
  }

  /** Returns whether {@code slot} is among the first quorum of the proposers of {@code request}. */
  static boolean isInFirstQuorum(int slot, Request request, View view) {
    int earlierCount = 0;
    for (int rank = 0; ProposerOrder.getSlot(request, rank) != slot; rank++) {
      earlierCount += view.isMember(ProposerOrder.getSlot(request, rank)) ? 1 : 0;
    }
    return earlierCount < Thresholds.QUORUM;
  }

  /**
   * Returns the fewest correct members whose votes make a quorum with those of the hostile members.
   */
  int selectBareQuorum(View view) {
    int voterCount = 0;
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      voterCount += contains(slot) && view.isMember(slot) ? 1 : 0;
    }
    return selectCorrectSlots(Thresholds.QUORUM - voterCount, getSeedSlot(), 1, view::isMember);
  }

  /** Returns as many correct slots as may see proof of an attack without excluding the attacker. */
  int selectVictims() {
    return selectCorrectSlots(MAX_VICTIMS, getSeedSlot() - 1, -1, slot -> true);
  }

  /**
   * Returns the first {@code count} eligible correct slots from {@code firstSlot}, in steps of
   * {@code step}.
   */
  int selectCorrectSlots(int count, int firstSlot, int step, IntPredicate isEligible) {
    int selectedMask = 0;
    for (int offset = 0;
        offset < Thresholds.SLOT_COUNT && Integer.bitCount(selectedMask) < count;
        offset++) {
      int slot = Math.floorMod(firstSlot + offset * step, Thresholds.SLOT_COUNT);
      selectedMask |= !contains(slot) && isEligible.test(slot) ? 1 << slot : 0;
    }
    return selectedMask;
  }

  private int getSeedSlot() {
    return Math.floorMod(seed, Thresholds.SLOT_COUNT);
  }
}
