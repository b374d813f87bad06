package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** A burst on disks whose syncs take 12 ms. Times are simulated. */
class BurstScenarioTest {
  private static final int MESSAGES_PER_SECOND = 700;

  private final AttackedGroup group = new AttackedGroup(CellSettings.DEFAULT, 14);

  @Test
  void burstUnderSlowCensorsStaysTimelyAndCommandsGoFirst() {
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      group.scenario.faults.slowDisk(host, 12 * Nanos.MILLISECOND);
    }
    group.startAttack(
        AttackedGroup.HOSTILE_SLOTS,
        Attack.createDefault(AttackKind.SLOW),
        Attack.createDefault(AttackKind.CENSOR));
    group.measureBurst(MESSAGES_PER_SECOND / 10, 2 * Nanos.SECOND);

    AttackedGroup.BurstLatencies burst =
        group.measureBurst(MESSAGES_PER_SECOND, 1500 * Nanos.MILLISECOND);

    assertThat(Arrays.stream(burst.updateNanos()).max().orElseThrow())
        .isLessThan(Scenario.DEADLINE_NANOS);
    assertThat(burst.commandNanos()).hasSizeGreaterThan(30);
    assertThat(getMedian(burst.commandNanos())).isLessThan(getMedian(burst.updateNanos()) * 2 / 3);
  }

  private static long getMedian(long[] sortedValues) {
    return sortedValues[sortedValues.length / 2];
  }
}
