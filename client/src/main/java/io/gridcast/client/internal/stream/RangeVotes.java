package io.gridcast.client.internal.stream;

import io.gridcast.client.internal.link.Slots;
import io.gridcast.protocol.Limits;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.TreeMap;

/** The ranges of sequence numbers for which each member has said that it sends no event. */
final class RangeVotes {
  private final long[] ends = new long[Thresholds.SLOT_COUNT];

  /** For each first sequence number after the stream's position, each slot's end of that range. */
  private final TreeMap<Long, long[]> laterEnds = new TreeMap<>();

  void addRange(int slot, long firstSequence, long endSequence, long position) {
    mergeRanges(position); // Bounds laterEnds by the window.
    if (firstSequence < position + Limits.SUBSCRIPTION_WINDOW) {
      long[] slotEnds =
          firstSequence <= position
              ? ends
              : laterEnds.computeIfAbsent(firstSequence, unused -> new long[ends.length]);
      slotEnds[slot] = Math.max(slotEnds[slot], endSequence);
    }
  }

  void discardSlot(int slot) {
    ends[slot] = 0;
    laterEnds.values().forEach(slotEnds -> slotEnds[slot] = 0);
  }

  /** Returns a number up to which a correct member's range covers those from {@code position}. */
  long findAgreedEnd(long position) {
    mergeRanges(position);
    return Slots.getThirdHighest(ends);
  }

  private void mergeRanges(long position) {
    while (!laterEnds.isEmpty() && laterEnds.firstKey() <= position) {
      long[] slotEnds = laterEnds.pollFirstEntry().getValue();
      Arrays.setAll(ends, slot -> Math.max(ends[slot], slotEnds[slot]));
    }
  }
}
