package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.log.CellLog;
import io.gridcast.wormhole.log.LogFormatter;
import io.gridcast.wormhole.log.TestLogs;
import org.junit.jupiter.api.Test;

class LogFormatterTest {
  @Test
  void refusesToInitializeExistingLog() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);

    assertThatThrownBy(
            () -> LogFormatter.initializeStorage(cell.hosts.get(0).storage, cell.cellId, 0, null))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void writesTheLogThatSimulatedHostsStartFrom() {
    MemoryStorage expected = new MemoryStorage();
    TestLogs.writeEmptyLog(expected, new CellId(1), 3);
    MemoryStorage actual = new MemoryStorage();

    LogFormatter.initializeStorage(actual, new CellId(1), 3, null);

    assertThat(actual.read("segment-0")).isNotEmpty();
    for (String name : CellLog.FILE_NAMES) {
      assertThat(actual.read(name)).isEqualTo(expected.read(name));
    }
  }
}
