package io.gridcast.replica.execution.timer;

import io.gridcast.storage.RowStore;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One group's pending timers, in the order in which they fire. The time of a {@code TIMER} record's
 * entry decides which are due, so no vote can make one fire early.
 */
public final class Timers {
  public static final long NONE_DUE = Long.MAX_VALUE;

  /** Bounds the calls that one record puts before the group's next request. */
  public static final int MAX_TIMERS_PER_RECORD = 256;

  private final TreeSet<PendingTimer> schedule =
      new TreeSet<>(
          Comparator.comparingLong(PendingTimer::orderMicros)
              .thenComparing(PendingTimer::key, Arrays::compareUnsigned));
  private final TimerRows rows;
  private long subject;

  public Timers(RowStore store) {
    rows = new TimerRows(store);
  }

  public void restoreState() {
    schedule.clear();
    schedule.addAll(rows.listTimers());
    subject = rows.readSubject();
  }

  public void replaceTimer(byte[] key, @Nullable PendingTimer timer) {
    PendingTimer previous = rows.replaceTimer(key, timer);
    if (previous != null) {
      schedule.remove(previous);
    }
    if (timer != null) {
      schedule.add(timer);
    }
  }

  /**
   * {@code firingMicros} returns when a timer may fire, which is at least its {@code orderMicros}.
   */
  public long getNextDueMicros(ToLongFunction<PendingTimer> firingMicros) {
    long nextMicros = NONE_DUE;
    for (PendingTimer timer : schedule) {
      if (timer.orderMicros() >= nextMicros) {
        break;
      }
      nextMicros = Math.min(nextMicros, firingMicros.applyAsLong(timer));
    }
    return nextMicros;
  }

  /**
   * Returns the subject of the next record. It is a time rather than a count, so that a restored
   * group does not repeat the digest of a record that its shard has already committed.
   */
  public long getSubject(long epochMicros) {
    return Math.max(subject, epochMicros);
  }

  /**
   * Consumes {@code usedSubject}, and returns the due timers. Each stays until its call applies.
   */
  public List<PendingTimer> applyRecord(
      long usedSubject, long timestampMicros, ToLongFunction<PendingTimer> firingMicros) {
    subject = Math.max(usedSubject + 1, timestampMicros);
    rows.writeSubject(subject);
    return listDueTimers(timestampMicros, firingMicros);
  }

  public List<PendingTimer> listDueTimers(
      long timestampMicros, ToLongFunction<PendingTimer> firingMicros) {
    return schedule.stream()
        .takeWhile(timer -> timer.orderMicros() <= timestampMicros)
        .filter(timer -> firingMicros.applyAsLong(timer) <= timestampMicros)
        .limit(MAX_TIMERS_PER_RECORD)
        .toList();
  }
}
