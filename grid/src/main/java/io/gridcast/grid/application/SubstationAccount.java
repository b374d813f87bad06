package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.HistoryEntry;

/** The counters of one substation, read from the state and written back by {@link #save}. */
final class SubstationAccount {
  private final Transaction transaction;
  private final int substation;
  private final boolean stored;
  private int pointCount;
  private long recordBytes;
  private long commandCount;
  private long historyCount;

  SubstationAccount(Transaction transaction, int substation) {
    this.transaction = transaction;
    this.substation = substation;
    byte[] value = transaction.get(Table.SUBSTATIONS.createKey(substation));
    stored = value != null;
    if (value != null) {
      Decoder decoder = GridFormat.checkVersion(new Decoder(value));
      pointCount = decoder.getInt();
      recordBytes = decoder.getCounter();
      commandCount = decoder.getCounter();
      historyCount = decoder.getCounter();
    }
  }

  boolean isStored() {
    return stored;
  }

  void addPoint() {
    checkQuota("pointCount", ++pointCount, Quotas.MAX_POINTS_PER_SUBSTATION);
  }

  boolean tryAddPoint() {
    boolean hasRoom = pointCount < Quotas.MAX_POINTS_PER_SUBSTATION;
    if (hasRoom) {
      addPoint();
    }
    return hasRoom;
  }

  void addRecordBytes(long deltaBytes) {
    recordBytes += deltaBytes;
    checkQuota("recordBytes", recordBytes, Quotas.MAX_RECORD_BYTES_PER_SUBSTATION);
  }

  long allocateCommandNumber() {
    return ++commandCount;
  }

  /** Appends {@code event}, which has no attachment, and drops the oldest entry when full. */
  void appendHistory(long timestampMicros, GridEvent event) {
    historyCount++;
    byte[] row = new HistoryEntry(historyCount, timestampMicros, event).encode();
    byte[] evicted =
        Table.HISTORY.putRetained(
            transaction, substation, historyCount, row, Quotas.RETAINED_HISTORY_PER_SUBSTATION);
    if (evicted != null) {
      ClientId writer =
          GridFormat.decode(evicted, HistoryEntry::readFrom).event()
                  instanceof GridEvent.CommandIssued issued
              ? ClientId.ofConsole(issued.console())
              : ClientId.ofSubstation(substation);
      transaction.creditUsage(writer, evicted.length);
    }
  }

  /** Stores a new command, and drops the oldest when full. */
  void appendCommand(CommandState command) {
    byte[] evicted =
        Table.COMMANDS.putRetained(
            transaction,
            substation,
            command.issued().commandNumber(),
            command.encode(),
            Quotas.RETAINED_COMMANDS_PER_SUBSTATION);
    if (evicted != null) {
      GridEvent.CommandIssued issued = GridFormat.decode(evicted, CommandState::readFrom).issued();
      int issuedBytes = new CommandState(issued, false, null).encode().length;
      transaction.creditUsage(ClientId.ofConsole(issued.console()), issuedBytes);
      if (evicted.length > issuedBytes) { // The substation has added its result.
        transaction.creditUsage(ClientId.ofSubstation(substation), evicted.length - issuedBytes);
      }
    }
  }

  void save() {
    Encoder encoder = GridFormat.putVersion(new Encoder(32)).putInt(pointCount);
    encoder.putLong(recordBytes).putLong(commandCount).putLong(historyCount);
    transaction.put(Table.SUBSTATIONS.createKey(substation), encoder.toBytes());
  }

  private void checkQuota(String name, long value, long max) {
    if (value > max) {
      throw new RejectedMessageException(
          name + "=" + value + " of substation-" + substation + " exceeds its quota of " + max);
    }
  }
}
