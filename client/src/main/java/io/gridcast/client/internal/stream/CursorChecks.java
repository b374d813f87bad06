package io.gridcast.client.internal.stream;

import io.gridcast.client.BranchPosition;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.internal.lease.BranchTable;
import io.gridcast.client.internal.lease.ReleasedPositions;
import io.gridcast.protocol.GroupOrigin.EarlierHistory;
import io.gridcast.wormhole.api.Fork;
import org.jspecify.annotations.Nullable;

/** Says why a cursor is no position of a stream. */
public final class CursorChecks {
  private CursorChecks() {}

  /** Returns why {@code end} is a position of another stream, in any history, or null. */
  public static @Nullable String findStreamMismatch(StreamCursor cursor, StreamCursor end) {
    if (!cursor.deployment().equals(end.deployment())) {
      return describeMismatch("deployment", cursor.deployment(), end.deployment());
    }
    if (cursor.group() != end.group()) {
      return describeMismatch("group", cursor.group(), end.group());
    }
    if (cursor.stream() != end.stream()) {
      return describeMismatch("stream", cursor.stream(), end.stream());
    }
    boolean isSameStream =
        switch (cursor.stream()) {
          case OUTBOX -> cursor.client().equals(end.client());
          case ROLE -> cursor.client().role() == end.client().role();
          case GROUP -> true;
        };
    return isSameStream ? null : describeMismatch("client", cursor.client(), end.client());
  }

  /** Returns why {@code cursor} is no position of the stream that ends at {@code end}, or null. */
  public static @Nullable String findMismatch(
      StreamCursor cursor, StreamCursor end, BranchTable branches) {
    BranchPosition entry = cursor.lastEntry();
    EarlierHistory earlier = branches.findEarlierHistory(entry);
    boolean isInherited =
        earlier != null
            && earlier.historyId().equals(cursor.historyId())
            && entry.logIndex() > 0
            && entry.logIndex() <= earlier.end().lastIndex();
    String restore = describeRestore(cursor, branches, isInherited);
    String streamMismatch = findStreamMismatch(cursor, end);
    if (streamMismatch != null) {
      return restore == null || cursor.deployment().equals(end.deployment())
          ? streamMismatch
          : streamMismatch + ": the keys are new, and " + restore;
    }
    if (!cursor.historyId().equals(end.historyId()) && !isInherited) {
      return describeMismatch("history", cursor.historyId(), end.historyId())
          + ": "
          + (restore == null ? "a format or a forced cold start has replaced its stream" : restore);
    }
    if (!branches.containsPosition(entry)
        || ReleasedPositions.isAhead(entry, branches.forks(), end.lastEntry())
        || (earlier != null && !isInherited)) {
      return "the cursor follows logIndex="
          + entry.logIndex()
          + ", which a restore from backups or a replay has withdrawn"
          + (branches.isFull()
              ? ", or which precedes the group's last " + Fork.MAX_COUNT + " cold starts"
              : "");
    }
    return cursor.nextSequence() <= end.nextSequence()
        ? null
        : "sequence=%s is past the end of stream=%s, whose next sequence is %s"
            .formatted(cursor.nextSequence(), cursor.stream(), end.nextSequence());
  }

  /** Tells the owner of {@code cursor} of a restore from its history, or returns null. */
  private static @Nullable String describeRestore(
      StreamCursor cursor, BranchTable branches, boolean isInherited) {
    return branches.earlierHistories().stream()
        .filter(history -> history.historyId().equals(cursor.historyId()))
        .findFirst()
        .map(
            history ->
                "the group was restored from a backup that ends at logIndex="
                    + history.end().lastIndex()
                    + (isInherited ? " and holds" : " and may lack")
                    + " the cursor's last event")
        .orElse(null);
  }

  private static String describeMismatch(String name, Object actual, Object expected) {
    return "the cursor has " + name + "=" + actual + ", expected " + expected;
  }
}
