package io.gridcast.provisioning.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.protocol.Placement;
import io.gridcast.wormhole.tools.CoreSettingsRules;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardLayoutTest {
  @ParameterizedTest
  @CsvSource({
    "3, 5120, 120, 3",
    "60, 5120, 120, 5",
    "60, 5120, 60, 9",
    "100, 5120, 120, 8",
    "500, 0, 120, 5",
    "9, 100000, 120, 9"
  })
  void addsShardsUntilOneTransfersInTwoThirdsOfTheDeadline(
      int groupCount, int stateMib, int deadlineSeconds, int expectedCount) {
    Inventory inventory =
        Inventory.createLocal(groupCount, 9000)
            .withRecovery(
                RecoverySpec.DEFAULT.withStateMib(stateMib).withDeadline(deadlineSeconds));

    assertThat(inventory.listShards())
        .hasSize(expectedCount)
        .flatExtracting(Placement.Shard::groups)
        .isEqualTo(inventory.getCellGroups(0));
  }

  @Test
  void givesEachShardConsecutiveGroupsAndTheirPorts() {
    assertThat(ShardLayout.divideGroups(RecoverySpec.DEFAULT, List.of(1, 3, 5, 7, 9), 2))
        .containsExactly(
            new Placement.Shard(1, List.of(1, 3), List.of(1, 3)),
            new Placement.Shard(3, List.of(5, 7, 9), List.of(5, 7, 9)));
  }

  @Test
  void defaultScheduleCarriesTwelveFullGroupsWithinTheExposureBound() {
    Inventory inventory = Inventory.createLocal(60, 9000).withRecovery(RecoverySpec.DEFAULT);
    RecoveryPlan plan = RecoveryPlan.compute(inventory);

    assertThat(plan.groupsPerShard()).isEqualTo(12);
    assertThat(plan.violations()).isEmpty();
    assertThat(plan.exposureBoundSeconds())
        .isLessThanOrEqualTo(1330)
        .isEqualTo(
            (double)
                CoreSettingsRules.getExposureBound(
                        inventory.getCoreSettings(inventory.hosts().get(0)))
                    .toSeconds());
    assertThatThrownBy(RecoveryPlan.compute(inventory.withShardsPerCell(2))::checkFeasible)
        .hasMessageContainingAll("30 x state_mib=5120", "more `shards`");
  }

  @Test
  void refusesDeadlineAboveTheInterval() {
    assertThatThrownBy(RecoverySpec.DEFAULT.withDeadline(171)::getRebuildDeadline)
        .hasMessage("rebuild_deadline_s=171.0 exceeds rebuild_interval_s=170.0");
  }
}
