package io.gridcast.client.internal.stream;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The gaps and skips that a follower has passed and not yet reported. A gap names no log entry, so
 * it waits until the client has seen a later one, by which a cursor after it detects a restore.
 * That is the next event's, or else an ordered read's, so no event waits for the read.
 */
final class PendingRanges {
  private static final int MAX_RANGE_COUNT = 256;

  record Range(long firstSequence, long nextSequence, boolean isSkip) {}

  private final ArrayDeque<Range> ranges = new ArrayDeque<>();

  /** The client has seen a log entry at or after those of all events below it. */
  private long coveredSequence;

  /** What the answer to the outstanding read covers. */
  private long readSequence;

  PendingRanges(long coveredSequence) {
    this.coveredSequence = coveredSequence;
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  boolean isFull() {
    return ranges.size() >= MAX_RANGE_COUNT;
  }

  void addRange(Range range) {
    ranges.addLast(range);
  }

  /** Removes and returns the first range, unless that is a gap which has to wait. */
  @Nullable Range takeRange() {
    return needsRead() ? null : ranges.pollFirst();
  }

  /** Records that the client has seen the log entry of the event with {@code sequence}. */
  void coverEvent(long sequence) {
    coveredSequence = Math.max(coveredSequence, sequence + 1);
  }

  boolean needsRead() {
    Range first = ranges.peekFirst();
    return first != null && !first.isSkip() && first.nextSequence() > coveredSequence;
  }

  /** A correct member has applied each range, so a read that is submitted now follows them all. */
  void beginRead() {
    readSequence = ranges.getLast().nextSequence();
  }

  void finishRead() {
    coveredSequence = Math.max(coveredSequence, readSequence);
  }

  /** The stream may be restored, so the answer to the outstanding read may be of another branch. */
  void discardRanges() {
    ranges.clear();
    readSequence = 0;
  }
}
