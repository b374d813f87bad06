package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.NetworkConditions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member that gets no requests from the clients fetches a long backlog within its budgets. */
class LaggingMemberScenarioTest {
  private static final int SLOT = 4;
  private static final int RATE_PER_SECOND = 5000;

  private final AttackedGroup group =
      new AttackedGroup(
          CellSettings.DEFAULT.withMaxDirectRequestsPerSecond(2 * RATE_PER_SECOND), 100, 1);
  private final Scenario scenario = group.scenario;
  private final NetworkConditions conditions = scenario.environment.getLinks().getConditions();
  private final SimulatedReplica member = scenario.getReplica(SLOT);

  @Test
  void memberWhoseRoundTripExceedsTheRetryTimeoutIsNotThrottled() {
    blockClients();
    Faults.delayTraffic(conditions, SLOT, 400 * Nanos.MILLISECOND);

    group.measureBurst(RATE_PER_SECOND, 2 * Nanos.SECOND);

    assertCatchUpWithoutThrottling();
  }

  @Test
  void memberThatReconnectsAfterTheLastCommitIsNotThrottled() {
    blockClients();
    Fault block =
        Faults.blockTraffic(
            conditions, Faults.exclude(Faults.ALL_HOSTS, List.of(SLOT)), List.of(SLOT));
    group.measureBurst(RATE_PER_SECOND, 5 * Nanos.SECOND / 2);

    block.end();

    assertCatchUpWithoutThrottling();
  }

  @Test
  void memberWithABacklogCatchesUpUnderLoadBesideSilentMembers() {
    blockClients();
    Faults.delayTraffic(conditions, SLOT, 400 * Nanos.MILLISECOND);
    group.measureBurst(RATE_PER_SECOND, 3 * Nanos.SECOND / 2);

    group.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.SILENT));
    group.measureBurst(RATE_PER_SECOND / 5, 6 * Nanos.SECOND);

    assertThat(scenario.shard.isMember(member)).as("isMember").isTrue();
    assertThat(member.getCounter(ReplicaCounter.APPLIED_MESSAGES))
        .as("appliedMessages, at most 3 s behind")
        .isGreaterThan(
            scenario.getReplica(SLOT + 1).getCounter(ReplicaCounter.APPLIED_MESSAGES)
                - 3 * RATE_PER_SECOND / 5);
  }

  private void blockClients() {
    Faults.blockTraffic(
        conditions, Faults.exclude(Faults.ALL_MACHINES, Faults.ALL_HOSTS), List.of(SLOT));
  }

  private void assertCatchUpWithoutThrottling() {
    scenario.cell.runFor(10 * Nanos.SECOND);

    assertThat(scenario.shard.isMember(member)).as("isMember").isTrue();
    assertThat(scenario.sumCounter(ReplicaCounter.ACCUSATIONS)).as("accusations").isZero();
    assertThat(scenario.sumCounter(ReplicaCounter.REJECTED_OVER_BUDGET)).as("throttles").isZero();
    assertThat(member.getCounter(ReplicaCounter.FETCHED_BATCHES))
        .isGreaterThan(3 * RATE_PER_SECOND / 2);
    assertThat(member.getCounter(ReplicaCounter.APPLIED_MESSAGES))
        .isEqualTo(scenario.getReplica(SLOT + 1).getCounter(ReplicaCounter.APPLIED_MESSAGES));
  }
}
