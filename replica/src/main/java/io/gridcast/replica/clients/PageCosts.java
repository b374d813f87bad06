package io.gridcast.replica.clients;

import java.util.Arrays;

/**
 * What the events of a page take of a subscriber's window. It is apart from the page, so that a
 * subscriber which stops reading holds no event.
 */
final class PageCosts {
  private final long firstSequence;

  /** For each position from {@code firstSequence}, the cost of the page's earlier events. */
  private int[] sums = new int[2];

  private int eventCount;

  PageCosts(long firstSequence) {
    this.firstSequence = firstSequence;
  }

  void addEvent(int costBytes) {
    if (eventCount + 1 == sums.length) {
      sums = Arrays.copyOf(sums, 2 * sums.length);
    }
    sums[eventCount + 1] = sums[eventCount] + costBytes;
    eventCount++;
  }

  int getEventCount() {
    return eventCount;
  }

  long getEndSequence() {
    return firstSequence + eventCount;
  }

  int sumBytesBefore(long sequence) {
    return sums[(int) Math.max(0, Math.min(eventCount, sequence - firstSequence))];
  }
}
