package io.gridcast.bench.workload;

import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.RecordBatch;
import io.gridcast.grid.message.RecordWrite;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Spreads a group's preloaded state over its substations as records of equal size.
 *
 * @param isComputed whether the preload is checked from the seed, since millions of small records
 *     would not fit into the history
 * @param seededOwnerCount 0 unless the state is seeded. Then only this many substations own
 *     records, which all groups have, so that their states are equal.
 */
public record RecordLayout(
    long seed,
    List<Integer> substations,
    int recordCount,
    int recordBytes,
    boolean isComputed,
    int seededOwnerCount) {
  public static final int DEFAULT_RECORD_BYTES = 8 * 1024;

  /** Two keys of 14 bytes, an index row of 29, and the 8 bytes that the state counts for a row. */
  static final int STORED_OVERHEAD_BYTES = 2 * (14 + 8) + 29;

  public static RecordLayout create(Workload workload, int group) {
    Workload.State state =
        workload.states().stream()
            .filter(candidate -> candidate.groups().contains(group))
            .findFirst()
            .orElse(new Workload.State(List.of(), 0, 0, false));
    int recordBytes = state.recordBytes() > 0 ? state.recordBytes() : DEFAULT_RECORD_BYTES;
    boolean isComputed = state.recordBytes() > 0 || state.isSeeded();
    int countedBytes = recordBytes + (isComputed ? STORED_OVERHEAD_BYTES : 0);
    Topology topology = workload.topology();
    return new RecordLayout(
        workload.seed(),
        topology.listSubstations(group),
        Math.toIntExact((workload.getStateBytes(group) + countedBytes - 1) / countedBytes),
        recordBytes,
        isComputed,
        state.isSeeded() ? topology.substationCount() / topology.groupCount() : 0);
  }

  /** Returns whether the records are written before the hosts start. */
  public boolean isSeeded() {
    return seededOwnerCount > 0;
  }

  /** Returns how many of the substations, from the first on, own records. */
  public int getOwnerCount() {
    return isSeeded() ? seededOwnerCount : substations.size();
  }

  /** Returns what one record counts toward the workload's {@code mib}. */
  public int getCountedBytes() {
    return recordBytes + (isComputed ? STORED_OVERHEAD_BYTES : 0);
  }

  public int getSubstation(int recordIndex) {
    return substations.get(recordIndex % getOwnerCount());
  }

  public long getRecordNumber(int recordIndex) {
    return recordIndex / getOwnerCount();
  }

  /** Returns the number of records that {@code substation}, an owner, has. */
  public int countRecords(int substation) {
    return Math.floorDiv(recordCount - substations.indexOf(substation) - 1, getOwnerCount()) + 1;
  }

  /** Returns the most records that one message of the preload writes. The history needs 1. */
  private int getMaxBatchSize() {
    return isComputed
        ? Math.min(RecordBatch.MAX_WRITE_COUNT, RecordBatch.MAX_DATA_BYTES / recordBytes)
        : 1;
  }

  /** Returns the number of records in the preload's message that starts at {@code recordNumber}. */
  public int getBatchSize(int substation, long recordNumber) {
    return (int) Math.min(getMaxBatchSize(), countRecords(substation) - recordNumber);
  }

  /** Returns the preload's message that starts at {@code recordNumber}. */
  public GridUpdate<?> createPreloadUpdate(int substation, long recordNumber) {
    List<RecordWrite> writes =
        LongStream.range(recordNumber, recordNumber + getBatchSize(substation, recordNumber))
            .mapToObj(number -> new RecordWrite(number, createPreloadedData(substation, number)))
            .toList();
    return isComputed ? new RecordBatch(writes) : writes.get(0);
  }

  public byte[] createPreloadedData(int substation, long recordNumber) {
    byte[] data = new byte[recordBytes];
    int owner = isSeeded() ? substations.indexOf(substation) : substation;
    Seeds.createRandom(seed, Seeds.Purpose.PRELOAD, owner, recordNumber).nextBytes(data);
    return data;
  }
}
