package io.gridcast.replica.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.View;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new group's rows do not depend on which views its replica applied while it was absent. */
class FirstViewTest {
  private static final long FIRST_EPOCH_MICROS = 100;
  private static final long SECOND_EPOCH_MICROS = 200;

  private final ExecutorFixture fixture = new ExecutorFixture();

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void rowsAreEqualForEachRestoredCheckpoint(boolean isFounder, boolean isVerified) {
    assertThat(computeRows(1, isFounder, isVerified))
        .isNotEmpty()
        .isEqualTo(computeRows(2, isFounder, isVerified));
  }

  /** Entry 2 is the view of a new epoch, and entry 3 the placement record. */
  private List<String> computeRows(long restoredIndex, boolean isFounder, boolean isVerified) {
    InMemoryStateStore store = new InMemoryStateStore();
    Executor executor = new Executor(store, isVerified ? null : fixture, 0);
    long epochMicros = restoredIndex == 1 ? FIRST_EPOCH_MICROS : SECOND_EPOCH_MICROS;
    executor.resumeFrom(restoredIndex, epochMicros, View.INITIAL, GroupLimits.DEFAULT, false);
    if (restoredIndex == 1) {
      executor.setMayEndReplay(false);
      executor.applyEntry(
          new LogEntry.ViewCommitted(2, 300, SECOND_EPOCH_MICROS, View.INITIAL, 0),
          List.of(),
          fixture);
    }
    LogEntry placement = new LogEntry.BatchCommitted(3, 400, Digest.ZERO);
    if (isFounder) {
      executor.getOwnership().foundGroup();
    } else {
      executor.applyAssignment(
          placement, new GroupAssignment(0, 2, 0, 0, GroupAssignment.Phase.COMPLETE), 0);
    }
    executor.applyFirstView(placement, fixture);
    executor.sealCheckpoint();
    HexFormat hex = HexFormat.of();
    return store.entries.entrySet().stream()
        .map(row -> hex.formatHex(row.getKey()) + "=" + hex.formatHex(row.getValue()))
        .toList();
  }
}
