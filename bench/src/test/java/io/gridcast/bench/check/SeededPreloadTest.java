package io.gridcast.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.bench.history.Call;
import io.gridcast.bench.history.HistoryEntry;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.history.RecordDigest;
import io.gridcast.bench.result.Violation;
import io.gridcast.bench.result.ViolationLog;
import io.gridcast.bench.workload.RecordLayout;
import io.gridcast.grid.message.RecordBatch;
import io.gridcast.grid.message.RecordInfo;
import io.gridcast.grid.message.RecordWrite;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeededPreloadTest {
  private static final RecordLayout RECORDS = new RecordLayout(1, List.of(0), 10, 200, true, 0);

  private final ViolationLog violations = new ViolationLog();
  private final GridModel model = new GridModel(RECORDS, violations, false);

  @Test
  void acceptsThePreloadedDataAndThenItsSuccessor() {
    readPreloadedData(3);
    RecordInfo info = overwriteRecord(2);
    applyCall(Invocation.Kind.RECORD_QUERY, new RecordDigest(info, 77).encode());
    assertViolations();
  }

  @Test
  void batchesCoverEachRecordOnce() {
    RecordLayout layout = new RecordLayout(1, List.of(4, 9, 14), 3 * 256 + 2, 200, true, 0);
    assertThat(layout.getBatchSize(14, 0)).isEqualTo(256);
    assertThat(layout.getBatchSize(14, 256)).isZero();
    RecordBatch lastBatch = (RecordBatch) layout.createPreloadUpdate(9, 256);
    assertThat(lastBatch.writes()).map(RecordWrite::recordNumber).containsExactly(256L);
    assertThat(lastBatch.writes().get(0).data()).isEqualTo(layout.createPreloadedData(9, 256));
  }

  @Test
  void catchesTheDataOfAnotherRecord() {
    readPreloadedData(4);
    assertViolations(Violation.Kind.READ_BACK);
  }

  @Test
  void catchesAMissingRecord() {
    applyCall(Invocation.Kind.RECORD_QUERY, new byte[0]);
    assertViolations(Violation.Kind.READ_BACK);
  }

  @Test
  void catchesAStaleRead() {
    overwriteRecord(2);
    readPreloadedData(3);
    assertViolations(Violation.Kind.READ_BACK);
  }

  @Test
  void catchesALostPreloadAtTheOverwrite() {
    overwriteRecord(1);
    assertViolations(Violation.Kind.WRONG_ANSWER, Violation.Kind.LOST_MESSAGE);
  }

  private void readPreloadedData(long recordNumber) {
    int checksum = HistoryEntry.computeChecksum(RECORDS.createPreloadedData(0, recordNumber));
    applyCall(
        Invocation.Kind.RECORD_QUERY,
        new RecordDigest(new RecordInfo(3, 1, 200, 5), checksum).encode());
  }

  private RecordInfo overwriteRecord(long version) {
    RecordInfo info = new RecordInfo(3, version, 200, 9);
    applyCall(Invocation.Kind.RECORD_OVERWRITE, info.encode());
    return info;
  }

  private void applyCall(Invocation.Kind kind, byte[] result) {
    Invocation invocation =
        new Invocation(
            1, kind, ClientId.ofSubstation(0), 0, 3, 200 + RecordWrite.OVERHEAD_BYTES, 77, 0, 0, 0);
    model.applyCall(new Call(0, invocation, Call.Status.APPLIED, 0, 1, 9, result));
  }

  private void assertViolations(Violation.Kind... expectedKinds) {
    assertThat(violations.listViolations())
        .map(Violation::kind)
        .containsExactlyInAnyOrder(expectedKinds);
  }
}
