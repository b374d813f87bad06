package io.gridcast.grid.application;

import io.gridcast.api.StateReader;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.GridFormat;
import org.jspecify.annotations.Nullable;

/** The group's position in the log of one connection between a gateway and its outstation. */
final class ConnectionRow {
  /** After an orderly close, an outstation replays at once. */
  private static final int CLEAN_HEARTBEAT_COUNT = 5;

  /** Otherwise it may replay only when its t3 and t1, 35 s by default, end the old connection. */
  private static final int UNCLEAN_HEARTBEAT_COUNT = 40;

  private final long connectionId;
  private final long leaseId;
  private long nextIndex;
  private int missingHeartbeatCount;
  private int dataLossCount;
  private boolean hasInterrogationEnded;
  private boolean hasEndedCleanly;

  private ConnectionRow(long connectionId, long leaseId) {
    this.connectionId = connectionId;
    this.leaseId = leaseId;
  }

  static ConnectionRow createRow(long connectionId, long leaseId, boolean isPredecessorClean) {
    ConnectionRow row = new ConnectionRow(connectionId, leaseId);
    row.missingHeartbeatCount =
        isPredecessorClean ? CLEAN_HEARTBEAT_COUNT : UNCLEAN_HEARTBEAT_COUNT;
    return row;
  }

  /** Returns null if the connection is not retained. */
  static @Nullable ConnectionRow readRow(StateReader state, int substation, long connectionId) {
    byte[] stored = state.get(Table.CONNECTIONS.createKey(substation, connectionId));
    if (stored == null) {
      return null;
    }
    Decoder decoder = GridFormat.checkVersion(new Decoder(stored));
    ConnectionRow row = new ConnectionRow(connectionId, decoder.getCounter());
    row.nextIndex = decoder.getCounter();
    row.missingHeartbeatCount = decoder.getByte();
    row.dataLossCount = decoder.getInt();
    row.hasInterrogationEnded = decoder.getBoolean();
    row.hasEndedCleanly = decoder.getBoolean();
    return row;
  }

  long getConnectionId() {
    return connectionId;
  }

  long getLeaseId() {
    return leaseId;
  }

  long getNextIndex() {
    return nextIndex;
  }

  int getMissingHeartbeatCount() {
    return missingHeartbeatCount;
  }

  int getDataLossCount() {
    return dataLossCount;
  }

  /** Returns whether the outstation is taken to have replayed all of its earlier connections. */
  boolean isSettled() {
    return missingHeartbeatCount == 0;
  }

  boolean hasInterrogationEnded() {
    return hasInterrogationEnded;
  }

  boolean hasEndedCleanly() {
    return hasEndedCleanly;
  }

  /** Moves the cursor forward, past records that this history of the group does not have. */
  void skipRecords(long newNextIndex) {
    nextIndex = newNextIndex;
    dataLossCount++;
  }

  /** Moves the cursor past {@code record}. */
  void advancePast(ConnectionRecord record) {
    if (record instanceof ConnectionRecord.Heartbeat) {
      missingHeartbeatCount = Math.max(0, missingHeartbeatCount - 1);
    } else if (record instanceof ConnectionRecord.InterrogationEnd) {
      hasInterrogationEnded = true;
    } else if (record instanceof ConnectionRecord.DataLoss) {
      dataLossCount++;
    } else if (record instanceof ConnectionRecord.End end) {
      // An attempt that has received nothing leaves the outstation as its predecessor did.
      boolean inheritsCleanEnd = nextIndex == 0 && missingHeartbeatCount == CLEAN_HEARTBEAT_COUNT;
      hasEndedCleanly = end.isClean() && (isSettled() || inheritsCleanEnd);
    }
    nextIndex++;
  }

  byte[] encode() {
    Encoder encoder = GridFormat.putVersion(new Encoder(24)).putLong(leaseId).putLong(nextIndex);
    encoder.putByte(missingHeartbeatCount).putInt(dataLossCount);
    return encoder.putBoolean(hasInterrogationEnded).putBoolean(hasEndedCleanly).toBytes();
  }
}
