package io.gridcast.gateway;

import io.gridcast.grid.message.GridEvent;
import java.io.IOException;
import java.util.List;

/** The gateway's durable state. Each change is on disk when its method returns. */
public interface SpoolPort {
  /** Makes sure that one more log and further commands can be stored. */
  void reserveSpace() throws IOException;

  /** Returns all logs, and throws if one is damaged. */
  List<SpooledLog> readLogs() throws IOException;

  void writeLog(SpooledLog log) throws IOException;

  /** Deletes the log of {@code leaseId}, if there is one. */
  void deleteLog(long leaseId) throws IOException;

  /** Returns whether a command with the number, expiry and checksum of this one was recorded. */
  boolean containsCommand(GridEvent.CommandIssued issued) throws IOException;

  void recordCommand(GridEvent.CommandIssued issued) throws IOException;
}
