package io.gridcast.gateway;

import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.PointUpdate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The uncommitted records of one connection, and what the group has said about its lease. */
final class ConnectionLog {
  private final long leaseId;
  private final long connectionId;
  private final List<ConnectionRecord> records = new ArrayList<>();
  private long committedCount;
  private long extendedAtNanos = Long.MIN_VALUE;
  private @Nullable String failure;

  ConnectionLog(long leaseId, long connectionId) {
    this.leaseId = leaseId;
    this.connectionId = connectionId;
  }

  ConnectionLog(SpooledLog spooled) {
    this(spooled.leaseId(), spooled.connectionId());
    committedCount = spooled.firstIndex();
    records.addAll(spooled.records());
  }

  long getLeaseId() {
    return leaseId;
  }

  long getCommittedCount() {
    return committedCount;
  }

  long getNextIndex() {
    return committedCount + records.size();
  }

  void appendRecord(ConnectionRecord record) {
    records.add(record);
  }

  ConnectionRecord getRecord(long index) {
    return records.get((int) (index - committedCount));
  }

  boolean isCommitted() {
    return records.isEmpty();
  }

  /** Discards the records below the group's cursor. */
  void recordCommit(long cursor) {
    int count = (int) Math.max(0, Math.min(records.size(), cursor - committedCount));
    records.subList(0, count).clear();
    committedCount += count;
  }

  ConnectionAppend createAppend(long firstIndex, List<ConnectionRecord> batch) {
    return new ConnectionAppend(leaseId, connectionId, committedCount, firstIndex, batch);
  }

  SpooledLog createSpooledLog() {
    return new SpooledLog(leaseId, connectionId, committedCount, records);
  }

  List<PointUpdate> listUncommittedValues() {
    List<PointUpdate> updates = new ArrayList<>();
    for (ConnectionRecord record : records) {
      if (record instanceof ConnectionRecord.Values values) {
        updates.addAll(values.objects());
      }
    }
    return updates;
  }

  /** Records that a message which was submitted at that time has extended the lease. */
  void recordExtension(long submittedAtNanos) {
    extendedAtNanos = Math.max(extendedAtNanos, submittedAtNanos);
  }

  long getExtendedAtNanos() {
    return extendedAtNanos;
  }

  /** Records why the connection must end. */
  void recordFailure(String reason) {
    failure = reason;
  }

  @Nullable String getFailure() {
    return failure;
  }
}
