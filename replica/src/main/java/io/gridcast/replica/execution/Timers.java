package io.gridcast.replica.execution;

import io.gridcast.storage.RowStore;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One group's pending timers, in the order in which they fire. The time of a {@code TIMER} record's
 * entry decides which are due, so no vote can make one fire early.
 */
public final class Timers {
  public static final long NONE_DUE = Long.MAX_VALUE;

  /** Bounds the calls that one record puts before the group's next request. */
  private static final int MAX_TIMERS_PER_RECORD = 256;

  private final TreeSet<PendingTimer> schedule =
      new TreeSet<>(
          Comparator.comparingLong(PendingTimer::dueMicros)
              .thenComparing(PendingTimer::key, Arrays::compareUnsigned));
  private final TimerRows rows;
  private long subject;

  Timers(RowStore store) {
    rows = new TimerRows(store);
  }

  void restoreState() {
    schedule.clear();
    schedule.addAll(rows.listTimers());
    subject = rows.readSubject();
  }

  void replaceTimer(byte[] key, @Nullable PendingTimer timer) {
    PendingTimer previous = rows.replaceTimer(key, timer);
    if (previous != null) {
      schedule.remove(previous);
    }
    if (timer != null) {
      schedule.add(timer);
    }
  }

  long getNextDueMicros() {
    return schedule.isEmpty() ? NONE_DUE : schedule.first().dueMicros();
  }

  /**
   * Returns the subject of the next record. It is a time rather than a count, so that a restored
   * group does not repeat the digest of a record that its shard has already committed.
   */
  long getSubject(long epochMicros) {
    return Math.max(subject, epochMicros);
  }

  /**
   * Consumes {@code usedSubject}, and returns the due timers. Each stays until its call applies.
   */
  List<PendingTimer> applyRecord(long usedSubject, long timestampMicros) {
    subject = Math.max(usedSubject + 1, timestampMicros);
    rows.writeSubject(subject);
    return schedule.stream()
        .limit(MAX_TIMERS_PER_RECORD)
        .takeWhile(timer -> timer.dueMicros() <= timestampMicros)
        .toList();
  }
}
