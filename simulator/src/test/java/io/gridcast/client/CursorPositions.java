package io.gridcast.client;

import io.gridcast.client.internal.ClientCore;

/** Builds the cursor that a subscription passes on after a gap, which a test cannot time. */
public final class CursorPositions {
  private CursorPositions() {}

  public static BranchPosition getCommittedEntry(ClientCore core) {
    return core.getLease().getCommittedEntry();
  }

  public static StreamCursor withLastEntry(StreamCursor cursor, BranchPosition position) {
    return cursor.withLastEntry(position);
  }
}
