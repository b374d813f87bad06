package io.gridcast.client;

import static io.gridcast.protocol.ReplicaFrame.LoadReport.OVERLOAD_LEVEL;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadScheduleTest {
  private static final long MILLISECOND = 1_000_000;

  private final OverloadSchedule schedule = new OverloadSchedule(0);

  @Test
  void beginsOnlyWhenAQuorumReportsAnOverload() {
    setLevels(7, OVERLOAD_LEVEL - 1);
    setLevels(3, OVERLOAD_LEVEL);
    assertThat(getDelayMillis(1)).isZero();

    setLevels(4, OVERLOAD_LEVEL);
    assertThat(getDelayMillis(1)).isEqualTo(599);
    assertThat(getDelayMillis(1100)).isEqualTo(100);
  }

  @Test
  void followsTheQuorumDownAndThenRequiresANewOverload() {
    setLevels(7, OVERLOAD_LEVEL);
    setLevels(3, 0);
    assertThat(getDelayMillis(1)).isEqualTo(599);

    setLevels(7, 2);
    assertThat(getDelayMillis(1)).isEqualTo(299);

    setLevels(7, 0);
    setLevels(7, OVERLOAD_LEVEL - 1);
    assertThat(getDelayMillis(1)).isZero();
  }

  @Test
  void doesNotDelayACallerThatAwaitsEachResult() {
    setLevels(7, OVERLOAD_LEVEL);
    schedule.recordOverlap(0);

    assertThat(schedule.getSendNanos(6001 * MILLISECOND, new CellClock())).isNegative();
  }

  private void setLevels(int slotCount, int level) {
    for (int slot = 0; slot < slotCount; slot++) {
      schedule.setLevel(slot, level);
    }
  }

  private long getDelayMillis(long cellMillis) {
    CellClock clock = new CellClock();
    clock.addSample(1000 * cellMillis, 0, 0);
    schedule.recordOverlap(0);
    return Math.max(0, schedule.getSendNanos(0, clock)) / MILLISECOND;
  }
}
