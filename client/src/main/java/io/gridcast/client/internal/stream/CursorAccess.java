package io.gridcast.client.internal.stream;

import io.gridcast.client.BranchPosition;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.StreamStart;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.HistoryId;
import java.lang.invoke.MethodHandles;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives the library the members of {@link StreamCursor} and {@link StreamStart} with which a
 * program could build a position that detects no restore. They are not public for that reason.
 */
public abstract class CursorAccess {
  private static volatile @Nullable CursorAccess instance;

  /** The initializer of {@link StreamCursor} calls it. */
  public static void install(CursorAccess value) {
    instance = value;
  }

  public static CursorAccess get() {
    if (instance == null) {
      try {
        MethodHandles.lookup().ensureInitialized(StreamCursor.class);
      } catch (IllegalAccessException e) {
        throw new IllegalStateException("StreamCursor is not accessible", e);
      }
    }
    return Objects.requireNonNull(instance);
  }

  /** The result detects no restore until it has a timestamp and a log entry. */
  public abstract StreamCursor createCursor(
      GroupAccess access, HistoryId historyId, StreamId stream, long nextSequence);

  public abstract StreamCursor withLastEntry(StreamCursor cursor, BranchPosition entry);

  /** Returns {@code cursor} as one that was read in the history of {@code end}. */
  public abstract StreamCursor withHistoryOf(StreamCursor cursor, StreamCursor end);

  public abstract StreamCursor withProgress(StreamCursor cursor, @Nullable StreamProgress progress);

  public abstract @Nullable StreamCursor findCursor(StreamStart start);

  /** Returns 0 for {@link StreamStart#OLDEST} and {@link StreamStart#NOW}. */
  public abstract long getNextSequence(StreamStart start);
}
