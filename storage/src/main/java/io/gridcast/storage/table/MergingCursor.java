package io.gridcast.storage.table;

import io.gridcast.storage.blockfile.RangeReader;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Walks the keys of several runs in ascending order, for a scan or a merge. */
public final class MergingCursor {
  /**
   * The cursors that have a row, by key and then by age. Most rows come from the oldest run, which
   * then stays first at the cost of one comparison.
   */
  private final RunCursor[] cursors;

  private final byte @Nullable [] toKey;
  private int cursorCount;
  private int versionCount;

  /** Covers {@code fromKey <= key < toKey}. A null {@code toKey} sets no limit. */
  public MergingCursor(
      List<SortedRun> runsNewestFirst,
      Function<SortedRun, RangeReader> readers,
      byte[] fromKey,
      byte @Nullable [] toKey) {
    this.toKey = toKey;
    cursors = new RunCursor[runsNewestFirst.size()];
    cursorCount = cursors.length;
    for (int age = cursors.length - 1; age >= 0; age--) {
      SortedRun run = runsNewestFirst.get(age);
      cursors[age] = new RunCursor(run, age, readers.apply(run), fromKey);
      restoreOrder(age);
    }
    countVersions();
  }

  /** Returns the number of runs that have the current key, which is 0 at the end. */
  public int getVersionCount() {
    return versionCount;
  }

  /** Returns a row of the current key. Index 0 is the newest. */
  public Row getVersion(int index) {
    return cursors[index].getRow();
  }

  public void skipKey() {
    for (int index = versionCount - 1; index >= 0; index--) {
      cursors[index].skipRow();
      restoreOrder(index);
    }
    countVersions();
  }

  /** Returns whether the current row starts a table in whose range no other run has a key. */
  public boolean isAtDisjointTable() {
    return cursors[0].isAtTableStart()
        && (cursorCount == 1
            || getVersion(1).compareKey(getVersion(0).table().getInfo().lastKey()) > 0);
  }

  /** Skips the table for which {@link #isAtDisjointTable} holds. */
  public void skipTable() {
    cursors[0].skipTable();
    restoreOrder(0);
    countVersions();
  }

  /** Moves the cursor at {@code index} into the sorted ones after it, or removes it at its end. */
  private void restoreOrder(int index) {
    RunCursor cursor = cursors[index];
    for (; index + 1 < cursorCount && isAfter(cursor, cursors[index + 1]); index++) {
      cursors[index] = cursors[index + 1];
    }
    cursors[index] = cursor;
    cursorCount -= cursor.hasRow() ? 0 : 1;
  }

  private static boolean isAfter(RunCursor cursor, RunCursor other) {
    int order = cursor.hasRow() ? cursor.getRow().compareKey(other.getRow()) : 1;
    return order > 0 || (order == 0 && cursor.age > other.age);
  }

  /** A run is read only once its lower bound is the smallest key. */
  private void countVersions() {
    versionCount = 0;
    while (versionCount < cursorCount && isAtCurrentKey(versionCount)) {
      if (cursors[versionCount].isRowRead()) {
        versionCount++;
      } else {
        cursors[versionCount].readFirstRow();
        restoreOrder(versionCount);
      }
    }
  }

  private boolean isAtCurrentKey(int index) {
    return index == 0
        ? toKey == null || getVersion(0).compareKey(toKey) < 0
        : getVersion(index).compareKey(getVersion(0)) == 0;
  }
}
