package io.gridcast.bench.workload;

import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.RecordBatch;
import io.gridcast.grid.message.RecordWrite;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Spreads a group's preloaded state over its substations as records of equal size.
 *
 * @param isSeeded whether the preload is checked from the seed, since millions of small records
 *     would not fit into the history
 */
public record RecordLayout(
    long seed, List<Integer> substations, int recordCount, int recordBytes, boolean isSeeded) {
  public static final int DEFAULT_RECORD_BYTES = 8 * 1024;

  /** Two keys of 14 bytes, an index row of 29, and the 8 bytes that the state counts for a row. */
  static final int STORED_OVERHEAD_BYTES = 2 * (14 + 8) + 29;

  public static RecordLayout create(Workload workload, int group) {
    int declaredBytes =
        workload.states().stream()
            .filter(state -> state.groups().contains(group))
            .mapToInt(Workload.State::recordBytes)
            .findFirst()
            .orElse(0);
    boolean isSeeded = declaredBytes > 0;
    int countedBytes = isSeeded ? declaredBytes + STORED_OVERHEAD_BYTES : DEFAULT_RECORD_BYTES;
    return new RecordLayout(
        workload.seed(),
        workload.topology().listSubstations(group),
        Math.toIntExact((workload.getStateBytes(group) + countedBytes - 1) / countedBytes),
        isSeeded ? declaredBytes : DEFAULT_RECORD_BYTES,
        isSeeded);
  }

  /** Returns what one record counts toward the workload's {@code mib}. */
  public int getCountedBytes() {
    return recordBytes + (isSeeded ? STORED_OVERHEAD_BYTES : 0);
  }

  public int getSubstation(int recordIndex) {
    return substations.get(recordIndex % substations.size());
  }

  public long getRecordNumber(int recordIndex) {
    return recordIndex / substations.size();
  }

  /** Returns the most records that one message of the preload writes. The history needs 1. */
  private int getMaxBatchSize() {
    return isSeeded
        ? Math.min(RecordBatch.MAX_WRITE_COUNT, RecordBatch.MAX_DATA_BYTES / recordBytes)
        : 1;
  }

  /** Returns the number of records in the preload's message that starts at {@code recordNumber}. */
  public int getBatchSize(int substation, long recordNumber) {
    int ownCount = (recordCount - substations.indexOf(substation) - 1) / substations.size() + 1;
    return (int) Math.min(getMaxBatchSize(), ownCount - recordNumber);
  }

  /** Returns the preload's message that starts at {@code recordNumber}. */
  public GridUpdate<?> createPreloadUpdate(int substation, long recordNumber) {
    List<RecordWrite> writes =
        LongStream.range(recordNumber, recordNumber + getBatchSize(substation, recordNumber))
            .mapToObj(number -> new RecordWrite(number, createPreloadedData(substation, number)))
            .toList();
    return isSeeded ? new RecordBatch(writes) : writes.get(0);
  }

  public byte[] createPreloadedData(int substation, long recordNumber) {
    byte[] data = new byte[recordBytes];
    Seeds.createRandom(seed, Seeds.Purpose.PRELOAD, substation, recordNumber).nextBytes(data);
    return data;
  }
}
