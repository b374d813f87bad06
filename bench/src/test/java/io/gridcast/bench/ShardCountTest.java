package io.gridcast.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.bench.workload.Workload;
import io.gridcast.bench.workload.WorkloadReader;
import org.junit.jupiter.api.Test;

class ShardCountTest {
  @Test
  void groupsWithFaultsInTheSameSlotsShareAShardAndItsChoice() {
    Workload workload =
        placeWorkload(
            """
        {kind = "lie", at_s = 1, replicas = "worst:2", groups = [0]},
        {kind = "slow", at_s = 2, replicas = "worst:1", groups = [3]},
        {kind = "rebuild", at_s = 3, replicas = [6]},
        """);

    assertThat(workload.shards().listGroups(0)).containsExactly(0, 1, 2, 3);
    assertThat(workload.findChoiceOwner(workload.faults().get(1), 0)).isZero();
    assertThat(workload.getShardRate(0)).isEqualTo(100);
  }

  @Test
  void addsShardsUntilFaultsInDifferentSlotsAreApart() {
    Workload workload =
        placeWorkload(
            """
        {kind = "lie", at_s = 1, replicas = [0, 1], groups = [0]},
        {kind = "pause", at_s = 2, replicas = [2], groups = [3]},
        """);

    assertThat(workload.shards().getShardCount()).isEqualTo(2);
    assertThat(workload.listShards(workload.faults().get(1))).containsExactly(1);
  }

  @Test
  void faultsThatDoNotOverlapNeedNoFurtherShard() {
    Workload workload =
        placeWorkload(
            """
        {kind = "pause", at_s = 1, for_s = 2, replicas = [0, 1], groups = [0]},
        {kind = "pause", at_s = 5, replicas = [2], groups = [3]},
        """);

    assertThat(workload.shards().getShardCount()).isEqualTo(1);
  }

  private static Workload placeWorkload(String faults) {
    String text =
        """
        duration_s = 30
        groups = 4
        shards = 1
        substations = 4
        consoles = 1
        rate_per_s = 100
        fault = [%s]
        """
            .formatted(faults);
    Workload workload = WorkloadReader.parse("test.toml", text, WorkloadReader.Overrides.NONE);
    return workload.withShards(Inventories.createForLoopback(workload, 7400).listShards());
  }
}
