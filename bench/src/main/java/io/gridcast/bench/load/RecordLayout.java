package io.gridcast.bench.load;

import io.gridcast.bench.workload.Workload;
import java.util.List;

/** Spreads a group's preloaded state over its substations as records of equal size. */
record RecordLayout(List<Integer> substations, int recordCount) {
  static final int RECORD_BYTES = 8 * 1024;

  static RecordLayout create(Workload workload, int group) {
    long recordCount = (workload.getStateBytes(group) + RECORD_BYTES - 1) / RECORD_BYTES;
    return new RecordLayout(
        workload.topology().listSubstations(group), Math.toIntExact(recordCount));
  }

  int getSubstation(int recordIndex) {
    return substations.get(recordIndex % substations.size());
  }

  long getRecordNumber(int recordIndex) {
    return recordIndex / substations.size();
  }
}
