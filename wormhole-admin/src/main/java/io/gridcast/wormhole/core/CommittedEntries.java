package io.gridcast.wormhole.core;

import io.gridcast.wormhole.api.LogEntry;
import java.util.Optional;

/** Reads the entries of a core in the caller's process, such as a simulated one. */
public final class CommittedEntries {
  private CommittedEntries() {}

  /** Returns a committed entry, if it is retained. */
  public static Optional<LogEntry> findEntry(WormholeCore core, int shard, long index) {
    EntryHistory history = core.state.getShard(shard).history;
    return index >= history.getFirstIndex() && index <= history.getLastIndex()
        ? Optional.of(history.getEntry(index))
        : Optional.empty();
  }
}
