package io.gridcast.replica.execution.snapshot;

import io.gridcast.protocol.GroupOrigin;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.View;

/** Translates the positions of a shard's log to those that a group's users see. */
public final class GroupPositions {
  private GroupPositions() {}

  public static LogEntry translateEntry(LogEntry entry, GroupOrigin origin) {
    long index = entry.index() + origin.indexOffset();
    long micros = entry.timestampMicros();
    if (entry instanceof LogEntry.BatchCommitted batch) {
      return new LogEntry.BatchCommitted(index, micros, batch.digest());
    } else if (entry instanceof LogEntry.ViewCommitted change) {
      View view = change.view();
      return new LogEntry.ViewCommitted(
          index,
          micros,
          origin.getGroupEpochMicros(change.epochMicros()),
          new View(view.number() + origin.viewOffset(), view.slots(), view.successors()),
          change.joinerSettings(),
          change.truncatedAtMicros());
    } else if (entry instanceof LogEntry.ApplicationActivated activation) {
      return new LogEntry.ApplicationActivated(index, micros, activation.version());
    }
    throw new IllegalArgumentException("no group applies entry=" + entry);
  }
}
