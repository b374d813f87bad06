package io.gridcast.grid.application;

import io.gridcast.api.DueTimer;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Deletes the rows of a replaced list or an abandoned import. Each scattered row costs a seek, so a
 * timer does that after an import. The next import deletes what is left, as after a lost timer.
 */
final class PointListDeletion {
  private static final int DELETED_ROWS_PER_CALL = 1024;
  private static final long INTERVAL_MICROS = 200_000;

  private PointListDeletion() {}

  static boolean ownsTimer(DueTimer timer) {
    return timer.key().length == 1 + Integer.BYTES && timer.key()[0] == Table.POINT_LISTS.ordinal();
  }

  static void scheduleDeletion(
      int substation, PointListRow header, long nowMicros, Transaction transaction) {
    if (header.isDeleting()) {
      transaction.setTimer(Table.POINT_LISTS.createKey(substation), nowMicros + INTERVAL_MICROS);
    }
  }

  static void applyTimer(DueTimer timer, Transaction transaction) {
    Decoder key = new Decoder(timer.key());
    key.getByte();
    int substation = key.getInt();
    PointListRow header = new PointListRow(transaction, substation);
    if (header.isDeleting()) {
      transaction.markEssential();
      deleteRows(substation, header, transaction);
      transaction.put(Table.POINT_LISTS.createKey(substation), header.encode());
      scheduleDeletion(substation, header, timer.timestampMicros(), transaction);
    }
  }

  /** Does nothing unless the spare generation is obsolete. */
  static void deleteRows(int substation, PointListRow header, Transaction transaction) {
    PointListRow.Generation generation = header.spare;
    if (generation == null || !header.isDeleting()) {
      return;
    }
    ListedPoints list = new ListedPoints(transaction, substation, generation);
    List<Map.Entry<byte[], byte[]>> rows =
        new ArrayList<>(list.scanDefinitions(header.deletionAddress, DELETED_ROWS_PER_CALL));
    if (rows.size() == DELETED_ROWS_PER_CALL) {
      header.deletionAddress = PointLists.decodeDefinition(rows.get(rows.size() - 1)).address();
    } else {
      int bucketCount = ListedPoints.NAME_BUCKET_COUNT;
      rows.addAll(
          transaction.scan(list.createNameKey(0), list.createNameKey(bucketCount), bucketCount));
      header.spare = null;
      header.deletionAddress = PointListRow.NOT_DELETING;
    }
    int byteCount = 0;
    for (Map.Entry<byte[], byte[]> row : rows) {
      transaction.delete(row.getKey());
      byteCount += row.getKey().length + row.getValue().length;
    }
    transaction.creditUsage(generation.writer(), byteCount);
  }
}
