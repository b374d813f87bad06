package io.gridcast.client.internal.link;

import io.gridcast.wormhole.api.Thresholds;

/** Bit masks of slots, and values that are kept per slot. */
public final class Slots {
  private Slots() {}

  /**
   * Returns at most {@code count} slots of {@code slotMask}, in rotation from {@code firstSlot}.
   */
  public static int selectSlots(int slotMask, int firstSlot, int count) {
    int selectedMask = 0;
    for (int rank = 0;
        rank < Thresholds.SLOT_COUNT && Integer.bitCount(selectedMask) < count;
        rank++) {
      selectedMask |= slotMask & (1 << ((firstSlot + rank) % Thresholds.SLOT_COUNT));
    }
    return selectedMask;
  }

  public static boolean contains(int slotMask, int slot) {
    return (slotMask & (1 << slot)) != 0;
  }

  /** Returns the highest value that 3 slots reach, and therefore at least one correct slot. */
  public static long getThirdHighest(long[] values) {
    long first = Long.MIN_VALUE;
    long second = Long.MIN_VALUE;
    long third = Long.MIN_VALUE;
    for (long value : values) {
      third = Math.max(third, Math.min(second, value));
      second = Math.max(second, Math.min(first, value));
      first = Math.max(first, value);
    }
    return third;
  }
}
