package io.gridcast.gateway;

import io.gridcast.grid.message.ConnectionRecord;
import java.util.List;

/**
 * The uncommitted records of a connection that has ended.
 *
 * @param firstIndex the index of the first record; the group has confirmed all earlier ones
 */
public record SpooledLog(
    long leaseId, long connectionId, long firstIndex, List<ConnectionRecord> records) {
  public SpooledLog {
    records = List.copyOf(records);
  }
}
