package io.gridcast.grid.application;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateReader;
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
  private final History history;
  private int pointCount;
  private long recordBytes;
  private long commandCount;
  private long historyCount;
  private int tagCount;

  SubstationAccount(Transaction transaction, int substation) {
    this.transaction = transaction;
    this.substation = substation;
    history = new History(transaction, substation);
    byte[] value = transaction.get(Table.SUBSTATIONS.createKey(substation));
    stored = value != null;
    if (value != null) {
      Decoder decoder = GridFormat.checkVersion(new Decoder(value));
      pointCount = decoder.getInt();
      recordBytes = decoder.getCounter();
      commandCount = decoder.getCounter();
      historyCount = decoder.getCounter();
      if (decoder.getRemaining() > 0) {
        tagCount = decoder.getInt();
        history.readCounters(decoder);
      }
    }
  }

  static long readCommandCount(StateReader state, int substation) {
    byte[] value = state.get(Table.SUBSTATIONS.createKey(substation));
    if (value == null) {
      return 0;
    }
    Decoder decoder = GridFormat.checkVersion(new Decoder(value));
    decoder.getFixedBytes(Integer.BYTES + Long.BYTES); // pointCount and recordBytes
    return decoder.getCounter();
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

  void addTags(int deltaCount) {
    tagCount += deltaCount;
    checkQuota("tagCount", tagCount, Quotas.MAX_TAGS_PER_SUBSTATION);
  }

  long getNextHistorySequence() {
    return Numbering.createNumber(historyCount + 1, transaction);
  }

  long allocateCommandNumber() {
    return Numbering.createNumber(++commandCount, transaction);
  }

  /** Appends {@code event}, which has no attachment, and drops the entries that it displaces. */
  void appendHistory(long timestampMicros, GridEvent event) {
    HistoryEntry entry = new HistoryEntry(getNextHistorySequence(), timestampMicros, event);
    history.appendEntry(++historyCount, entry);
  }

  /** Stores the command with the last allocated number, and drops the oldest when full. */
  void appendCommand(CommandState command) {
    byte[] evicted =
        Table.COMMANDS.putRetained(
            transaction,
            substation,
            commandCount,
            command.encode(),
            Quotas.RETAINED_COMMANDS_PER_SUBSTATION);
    if (evicted != null) {
      GridEvent.CommandIssued issued = GridFormat.decode(evicted, CommandState::readFrom).issued();
      int issuedBytes = new CommandState(issued, false, null).encode().length;
      transaction.creditUsage(CommandIssuers.getWriter(issued), issuedBytes);
      if (evicted.length > issuedBytes) { // The substation has added its result.
        transaction.creditUsage(ClientId.ofSubstation(substation), evicted.length - issuedBytes);
      }
    }
  }

  void save() {
    Encoder encoder = GridFormat.putVersion(new Encoder(72)).putInt(pointCount);
    encoder.putLong(recordBytes).putLong(commandCount).putLong(historyCount);
    if (history.hasActions()) { // Setting a tag is one.
      encoder.putInt(tagCount).put(history);
    }
    transaction.put(Table.SUBSTATIONS.createKey(substation), encoder.toBytes());
  }

  private void checkQuota(String name, long value, long max) {
    if (value > max) {
      throw new RejectedMessageException(
          name + "=" + value + " of substation-" + substation + " exceeds its quota of " + max);
    }
  }
}
