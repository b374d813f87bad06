package io.gridcast.client;

import io.gridcast.client.internal.stream.CursorAccess;
import io.gridcast.client.internal.stream.StreamProgress;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.HistoryId;
import org.jspecify.annotations.Nullable;

/** Forwards to the members that only this package can call. */
final class CursorInternals extends CursorAccess {
  @Override
  public StreamCursor createCursor(
      GroupAccess access, HistoryId historyId, StreamId stream, long nextSequence) {
    return StreamCursor.create(access, historyId, stream, nextSequence);
  }

  @Override
  public StreamCursor withLastEntry(StreamCursor cursor, BranchPosition entry) {
    return cursor.withLastEntry(entry);
  }

  @Override
  public StreamCursor withHistoryOf(StreamCursor cursor, StreamCursor end) {
    return cursor.withHistoryOf(end);
  }

  @Override
  public StreamCursor withProgress(StreamCursor cursor, @Nullable StreamProgress progress) {
    return cursor.withProgress(progress);
  }

  @Override
  public @Nullable StreamCursor findCursor(StreamStart start) {
    return start.cursor;
  }

  @Override
  public long getNextSequence(StreamStart start) {
    return start.nextSequence;
  }
}
