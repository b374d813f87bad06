package io.gridcast.provisioning.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryPlanTest {
  private static final RecoverySpec SPEC =
      RecoverySpec.DEFAULT.withInterval(180).withStateMib(4096);

  @Test
  void computesBoundAndBandwidthOfSixtyShards() {
    RecoveryPlan plan = computePlan(SPEC, 60);
    assertThat(plan.violations()).isEmpty();
    assertThat(plan.deadlineSeconds()).isEqualTo(60);
    assertThat(plan.exposureBoundSeconds()).isEqualTo(7 * 180 + 60 + 10);
    // 60 groups x 34,360 Mbit, every 180 s, over 7 hosts.
    assertThat(plan.plannedMbitPerSecond()).isCloseTo(1636.2, within(0.1));
  }

  @Test
  void admitsOnlyTheTransfersThatTheMeasuredRateCarriesInTime() {
    RecoveryPlan plan = computePlan(SPEC, 20, 500_000_000);
    assertThat(plan.concurrentTransfers()).isEqualTo(2);
    assertThat(plan.violations()).isEmpty();
    assertThat(computePlan(SPEC, 1, 70_000_000).violations())
        .singleElement()
        .asString()
        .contains("62.9 s", "560 Mbit/s");
  }

  @Test
  void boundsReactiveRebuildsByTheExclusionBudgetAndByTheHost() {
    RecoveryPlan small = computePlan(SPEC, 6);
    assertThat(small.reactiveMbitPerSecond())
        .isCloseTo(7 * small.plannedMbitPerSecond(), within(0.1));
    // 6 groups x 4 GiB, every 1,260 s.
    assertThat(RecoveryPlan.computeDailyBytes(small.plannedMbitPerSecond()))
        .isCloseTo(1.767e12, within(1e9));
    RecoveryPlan full = computePlan(SPEC, 60);
    assertThat(full.plannedMbitPerSecond() + full.reactiveMbitPerSecond())
        .isBetween(7000.0, 8000.0);
  }

  @Test
  void refusesStateThatCannotCrossTheLinkBeforeTheDeadline() {
    RecoveryPlan plan =
        computePlan(new RecoverySpec(180, 4096, 32, 600, 500, 4, List.of(), List.of()), 1);
    assertThatThrownBy(plan::checkFeasible)
        .hasMessageContainingAll("87.4 s", "state_mib=4096", "link_mbit_s=500", "60.0 s");
  }

  @Test
  void refusesScheduleThatLeavesNoBandwidthForSuspects() {
    assertThat(computePlan(SPEC, 200).violations())
        .singleElement()
        .asString()
        .contains("5454 Mbit/s");
  }

  @Test
  void refusesScheduleThatExceedsTheTransferLimit() {
    RecoverySpec spec = RecoverySpec.DEFAULT.withStateMib(0).withInterval(6);
    assertThat(computePlan(spec, 111).violations()).isEmpty();
    assertThat(computePlan(spec, 113).violations())
        .singleElement()
        .asString()
        .contains("transfers_per_host=8");
  }

  @Test
  void keepsDeadlineButHasNoBoundWithoutSchedule() {
    RecoveryPlan plan = computePlan(RecoverySpec.DEFAULT.withInterval(0), 1);
    assertThat(plan.deadlineSeconds()).isEqualTo(60);
    assertThat(plan.exposureBoundSeconds()).isZero();
    assertThat(plan.isFeasible()).isTrue();
  }

  private static RecoveryPlan computePlan(RecoverySpec spec, int groupCount) {
    return computePlan(
        spec, groupCount, RecoveryPlan.computeUsableRate(spec.getLinkBytesPerSecond()));
  }

  /** Returns the plan for one group in each shard. */
  private static RecoveryPlan computePlan(RecoverySpec spec, int groupCount, long bytesPerSecond) {
    Inventory inventory = Inventory.createLocal(groupCount, 9000).withShardsPerCell(groupCount);
    return RecoveryPlan.compute(spec, inventory.getCellShards(0), bytesPerSecond);
  }
}
