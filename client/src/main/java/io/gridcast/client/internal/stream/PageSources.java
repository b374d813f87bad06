package io.gridcast.client.internal.stream;

import io.gridcast.client.internal.link.Slots;
import io.gridcast.protocol.PageMode;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The 4 members that send a stream's pages whole, while the others send digests. Beside 2 hostile
 * members and a failed one, one of them is correct, so only a slow correct one causes a wait. In an
 * avalanche only the main source does. See journal/avalanche-fan-out.md.
 */
final class PageSources {
  private static final int SOURCE_COUNT = Thresholds.MAX_HOSTILE + 2;
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A replacement repeats a window, which does not help a client that is itself too slow. */
  private static final long MAX_TIMEOUT_NANOS = 16 * MIN_TIMEOUT_NANOS;

  /** How far each slot had sent when the timeout started. */
  private final long[] startSequences = new long[Thresholds.SLOT_COUNT];

  private int sourceMask;
  private int mainSlot;
  private long timeoutNanos = MIN_TIMEOUT_NANOS;
  private long resetNanos = Long.MIN_VALUE;
  private long awaitedSequence;
  private long dueNanos = Long.MAX_VALUE;

  PageSources(int firstSlot) {
    for (int index = 0; index < SOURCE_COUNT; index++) {
      mainSlot = (firstSlot + index) % Thresholds.SLOT_COUNT;
      sourceMask |= 1 << mainSlot;
    }
  }

  PageMode getMode(int slot) {
    if (slot == mainSlot) {
      return PageMode.WHOLE;
    }
    return Slots.contains(sourceMask, slot) ? PageMode.SPARE : PageMode.DIGESTS;
  }

  /** Returns when to call {@link #pollSource} again, if the next event still lacks a whole copy. */
  long getDeadlineNanos() {
    return dueNanos;
  }

  /**
   * Call it while the next event of {@code tally} lacks the whole copy that the slots in {@code
   * holderMask} claim to have. It times all events that have digests, so a source cannot lag by
   * sending each one just in time.
   *
   * @return the slot that has become the main source, and must send the events again, or -1
   */
  int pollSource(EventTally tally, int holderMask, long nowNanos) {
    if (tally.getNextSequence() >= awaitedSequence) {
      timeoutNanos = nowNanos >= resetNanos ? MIN_TIMEOUT_NANOS : timeoutNanos;
      startTimeout(tally, nowNanos);
    }
    if (nowNanos < dueNanos) {
      return -1;
    }
    // If a correct source is among those that send, the client or its link is the bottleneck. A
    // sole source may be hostile, so it gets only one further timeout.
    boolean hasSoleSource = (holderMask & sourceMask & ~(1 << mainSlot)) != 0;
    boolean isSaturated =
        hasSoleSource
            ? hasAdvanced(tally, mainSlot) && timeoutNanos == MIN_TIMEOUT_NANOS
            : streamSources().filter(slot -> hasAdvanced(tally, slot)).count()
                > Thresholds.MAX_HOSTILE;
    timeoutNanos = Math.min(MAX_TIMEOUT_NANOS, 2 * timeoutNanos);
    resetNanos = nowNanos + 2 * MAX_TIMEOUT_NANOS;
    startTimeout(tally, nowNanos);
    if (isSaturated || holderMask == 0) {
      return -1;
    }
    do { // The holders take turns, and one of any 3 is correct.
      mainSlot = (mainSlot + 1) % Thresholds.SLOT_COUNT;
    } while (!Slots.contains(holderMask, mainSlot));
    if (!Slots.contains(sourceMask, mainSlot)) {
      sourceMask ^= 1 << findLastSource(tally) | 1 << mainSlot;
    }
    return mainSlot;
  }

  /** Forgets the events that are being timed, since the wait for them says nothing of a source. */
  void endRun() {
    awaitedSequence = 0;
  }

  private void startTimeout(EventTally tally, long nowNanos) {
    awaitedSequence = Math.max(tally.getReachedSequence(), tally.getNextSequence() + 1);
    dueNanos = nowNanos + timeoutNanos;
    Arrays.setAll(startSequences, tally::getSentSequence);
  }

  private boolean hasAdvanced(EventTally tally, int slot) {
    return tally.getSentSequence(slot) > startSequences[slot];
  }

  private int findLastSource(EventTally tally) {
    return streamSources()
        .boxed()
        .min(Comparator.comparingLong(tally::getSentSequence))
        .orElseThrow();
  }

  private IntStream streamSources() {
    return IntStream.range(0, Thresholds.SLOT_COUNT)
        .filter(slot -> Slots.contains(sourceMask, slot));
  }
}
