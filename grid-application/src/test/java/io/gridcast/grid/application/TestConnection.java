package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.GatewayLeaseState;
import java.util.List;

/** Appends to the log of one connection, as a gateway does. */
final class TestConnection {
  private final InMemoryGroup group;
  private final ClientId substation;
  final GatewayLeaseState lease;
  long nextIndex;

  TestConnection(InMemoryGroup group, ClientId substation, GatewayLeaseState lease) {
    this.group = group;
    this.substation = substation;
    this.lease = lease;
  }

  ConnectionRecord createHeartbeat() {
    return new ConnectionRecord.Heartbeat(group.advanceTime(0));
  }

  ConnectionAppend createAppend(long firstIndex, ConnectionRecord... records) {
    return new ConnectionAppend(
        lease.leaseId(),
        lease.connectionId(),
        Math.min(nextIndex, firstIndex),
        firstIndex,
        List.of(records));
  }

  ConnectionAppend.Receipt submitAppend(ConnectionAppend append) {
    ConnectionAppend.Receipt receipt = group.applyUpdate(substation, append);
    nextIndex = Math.max(nextIndex, receipt.nextIndex());
    return receipt;
  }

  ConnectionAppend.Receipt appendRecords(ConnectionRecord... records) {
    return submitAppend(createAppend(nextIndex, records));
  }

  void appendHeartbeats(int count) {
    for (int index = 0; index < count; index++) {
      appendRecords(createHeartbeat());
    }
  }

  void appendEnd(boolean isClean) {
    appendRecords(new ConnectionRecord.End(isClean, DisconnectCause.OUTSTATION_LOST));
  }
}
