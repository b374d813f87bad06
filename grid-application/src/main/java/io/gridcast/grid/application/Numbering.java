package io.gridcast.grid.application;

import io.gridcast.api.StateReader;
import io.gridcast.grid.message.HistoryEntry;

/**
 * Numbers commands, history entries, tags and occurrences. A restore or a truncation resets their
 * counters, so each number adds a base: 0, or the whole seconds of {@link
 * StateReader#getRollbackMicros} in microseconds. No counter grows by 1 each microsecond, so the
 * base exceeds every withdrawn number, and a double still holds the sum.
 */
final class Numbering {
  private static final long BASE_STEP = HistoryEntry.SEQUENCE_BASE_STEP;

  private Numbering() {}

  static long createNumber(long count, StateReader state) {
    return readBase(state) + count;
  }

  /** Returns the successor of {@code lastNumber}, for a counter that is stored as its number. */
  static long createNextNumber(long lastNumber, StateReader state) {
    long base = readBase(state);
    return (lastNumber >= base ? lastNumber : base + lastNumber % BASE_STEP) + 1;
  }

  /**
   * Returns the key of a command's row. The keys hold the counts, which have no gaps, so the row
   * may be that of a command with another base.
   */
  static byte[] createCommandKey(int substation, long commandNumber, StateReader state) {
    long count = commandNumber;
    if (commandNumber >= BASE_STEP) {
      long lastCount = SubstationAccount.readCommandCount(state, substation);
      count = lastCount - Math.floorMod(lastCount - commandNumber, BASE_STEP);
    }
    return Table.COMMANDS.createKey(substation, count);
  }

  private static long readBase(StateReader state) {
    return state.getRollbackMicros() / BASE_STEP * BASE_STEP;
  }
}
