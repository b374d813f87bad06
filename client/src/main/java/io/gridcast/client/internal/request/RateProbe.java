package io.gridcast.client.internal.request;

import io.gridcast.client.internal.link.LinkEstimate;
import io.gridcast.client.internal.link.Slots;
import io.gridcast.wormhole.api.Thresholds;

/**
 * Measures the link with one large request. Two members that do not get the request are each sent a
 * small frame before it and one after it. Whatever the link's queueing discipline, at least one
 * full packet of the request lies between the two, so the spacing of their answers bounds that
 * packet's time, whatever the distance. If the primary is hostile, one of the two is correct.
 */
final class RateProbe {
  final int slotMask;
  private final long[] firstAnswerNanos = new long[Thresholds.SLOT_COUNT];
  private int answeredMask;

  /** Selects the members of {@code activeMask} that follow {@code primarySlot}. */
  RateProbe(int activeMask, int primarySlot) {
    slotMask =
        Slots.selectSlots(activeMask & ~(1 << primarySlot), primarySlot, Thresholds.MAX_HOSTILE);
  }

  /** Returns how long {@code byteCount} takes at most, or {@code Long.MAX_VALUE} if unknown. */
  long addAnswer(int slot, long byteCount, long nowNanos) {
    if (Slots.contains(answeredMask, slot)) {
      return (nowNanos - firstAnswerNanos[slot]) * byteCount / LinkEstimate.FULL_PACKET_BYTES;
    }
    answeredMask |= slotMask & (1 << slot);
    firstAnswerNanos[slot] = nowNanos;
    return Long.MAX_VALUE;
  }
}
