package io.gridcast.grid.application;

import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.RecordBatch;
import io.gridcast.grid.message.RecordInfo;
import io.gridcast.grid.message.RecordWrite;
import io.gridcast.grid.message.StoredRecord;
import io.gridcast.protocol.OverwritingTransaction;
import org.jspecify.annotations.Nullable;

/** Stores records. The index is apart from the data, so that no write or listing reads old data. */
final class Records {
  private Records() {}

  static RecordInfo writeRecord(
      int substation, long timestampMicros, RecordWrite write, Transaction transaction) {
    RecordInfo previous = readInfo(substation, write.recordNumber(), transaction);
    RecordInfo info = storeRecord(substation, timestampMicros, write, previous, transaction);
    chargeQuota(substation, getChargedBytes(info) - getChargedBytes(previous), transaction);
    return info;
  }

  /** Returns the number of records that {@code batch} has created. */
  static int writeRecords(
      int substation, long timestampMicros, RecordBatch batch, Transaction transaction) {
    SubstationAccount account = new SubstationAccount(transaction, substation);
    int createdCount = 0;
    for (RecordWrite write : batch.writes()) {
      RecordInfo previous = readInfo(substation, write.recordNumber(), transaction);
      RecordInfo info = storeRecord(substation, timestampMicros, write, previous, transaction);
      account.addRecordBytes(getChargedBytes(info) - getChargedBytes(previous));
      createdCount += previous == null ? 1 : 0;
    }
    account.save();
    return createdCount;
  }

  private static RecordInfo storeRecord(
      int substation,
      long timestampMicros,
      RecordWrite write,
      @Nullable RecordInfo previous,
      Transaction transaction) {
    long recordNumber = write.recordNumber();
    long version = previous == null ? 1 : previous.version() + 1;
    RecordInfo info = new RecordInfo(recordNumber, version, write.data().length, timestampMicros);

    transaction.put(Table.RECORD_INDEX.createKey(substation, recordNumber), info.encode());
    OverwritingTransaction.overwriteRow(
        transaction,
        Table.RECORD_DATA.createKey(substation, recordNumber),
        write.data(),
        previous == null ? OverwritingTransaction.NO_ROW : previous.byteCount());
    return info;
  }

  /** Returns the encoded {@link RecordInfo} of the deleted record, or null if there was none. */
  static byte @Nullable [] deleteRecord(
      int substation, long recordNumber, Transaction transaction) {
    RecordInfo info = readInfo(substation, recordNumber, transaction);
    if (info == null) {
      return null;
    }
    chargeQuota(substation, -getChargedBytes(info), transaction);
    transaction.delete(Table.RECORD_INDEX.createKey(substation, recordNumber));
    transaction.delete(Table.RECORD_DATA.createKey(substation, recordNumber));
    return info.encode();
  }

  /** Returns the encoded {@link StoredRecord}, or null if there is none. */
  static byte @Nullable [] readRecord(int substation, long recordNumber, StateReader state) {
    RecordInfo info = readInfo(substation, recordNumber, state);
    byte[] data = state.get(Table.RECORD_DATA.createKey(substation, recordNumber));
    return info == null || data == null ? null : new StoredRecord(info, data).encode();
  }

  private static @Nullable RecordInfo readInfo(
      int substation, long recordNumber, StateReader state) {
    byte[] stored = state.get(Table.RECORD_INDEX.createKey(substation, recordNumber));
    return stored == null ? null : GridFormat.decode(stored, RecordInfo::readFrom);
  }

  private static long getChargedBytes(@Nullable RecordInfo info) {
    return info == null ? 0 : (long) info.byteCount() + Quotas.RECORD_OVERHEAD_BYTES;
  }

  private static void chargeQuota(int substation, long deltaBytes, Transaction transaction) {
    if (deltaBytes != 0) {
      SubstationAccount account = new SubstationAccount(transaction, substation);
      account.addRecordBytes(deltaBytes);
      account.save();
    }
  }
}
