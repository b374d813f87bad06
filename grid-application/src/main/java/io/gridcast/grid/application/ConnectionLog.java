package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.ConnectionStatus;
import io.gridcast.grid.message.DisconnectCause;

/** Applies each record of a connection's log once and in order. It refuses none. */
final class ConnectionLog {
  private ConnectionLog() {}

  static ConnectionAppend.Receipt applyAppend(
      int substation, Message message, ConnectionAppend append, Transaction transaction) {
    long connectionId = append.connectionId();
    GatewayLease lease = new GatewayLease(transaction, substation, message);
    ConnectionRow connection = ConnectionRow.readRow(transaction, substation, connectionId);
    boolean isRetained = true;
    if (connection == null || connection.getLeaseId() != append.leaseId()) {
      // It was evicted, or belongs to the history before a format or a restore.
      connection = ConnectionRow.createRow(connectionId, append.leaseId(), false);
      isRetained = false;
    }
    Alarms alarms = new Alarms(transaction, substation, message, append.mayGrowState());
    lease.endExpiredLease(transaction, alarms);
    boolean wasCurrent = lease.isHeldBy(connection);
    if (append.confirmedCount() > connection.getNextIndex()) {
      connection.skipRecords(append.confirmedCount());
      if (wasCurrent) { // Its points lack the skipped changes.
        lease.releaseLease(DisconnectCause.GROUP_LOST, transaction, alarms);
      }
    }
    ValuePublisher publisher =
        new ValuePublisher(transaction, message, lease, alarms, isRetained, append.mayGrowState());
    long index = append.firstIndex();
    for (ConnectionRecord record : append.records()) {
      if (index++ != connection.getNextIndex()) {
        continue;
      }
      boolean isLate = !lease.isHeldBy(connection);
      if (!isLate) {
        lease.applyRecord(connection, record, transaction, alarms);
      }
      if (record instanceof ConnectionRecord.Values values) {
        publisher.publishValues(values, connection, isLate);
      }
      connection.advancePast(record);
    }
    boolean isCurrent = lease.isHeldBy(connection);
    if (isCurrent) {
      lease.extendLease();
    }
    if (isRetained) {
      transaction.put(Table.CONNECTIONS.createKey(substation, connectionId), connection.encode());
    }
    lease.save(transaction);
    alarms.saveAccount();
    transaction.setStreamPayload(createStatus(connection, lease, wasCurrent).encode());
    StalePoints stalePoints = new StalePoints(transaction, substation, lease);
    if (append.mayGrowState()) {
      stalePoints.publishPage(transaction);
    }
    return new ConnectionAppend.Receipt(
        connection.getNextIndex(),
        isCurrent,
        message.timestampMicros(),
        stalePoints.hasStalePoints(),
        publisher.getNotices());
  }

  private static ConnectionStatus createStatus(
      ConnectionRow connection, GatewayLease lease, boolean wasCurrent) {
    ConnectionStatus.LeaseEffect effect = ConnectionStatus.LeaseEffect.NONE;
    if (lease.isHeldBy(connection)) {
      effect = ConnectionStatus.LeaseEffect.RENEW;
    } else if (wasCurrent) {
      effect = ConnectionStatus.LeaseEffect.RELEASE;
    }
    return new ConnectionStatus(connection.getConnectionId(), effect, lease.getTopicalMillis());
  }
}
