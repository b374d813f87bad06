package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A member whose host is overloaded, so that it answers late and sometimes stalls. */
class OverloadScenarioTest {
  private static final int OVERLOADED_SLOT = 3;

  private final Scenario scenario = new Scenario();
  private final SimulatedReplica overloaded = scenario.getReplica(OVERLOADED_SLOT);

  @Test
  void memberThatAnswersLateIsNotExcludedEvenWithTwoFalseAccusers() {
    List<SimulatedReplica> hostiles =
        List.of(scenario.compromiseReplica(5), scenario.compromiseReplica(6));
    scenario.workload.setRate(20);

    for (int stallSeconds : new int[] {2, 2, 2, 2, 6, 2, 6, 2}) {
      hostiles.forEach(
          hostile ->
              hostile.injectCall(
                  new WormholeCall.Accusation(
                      OVERLOADED_SLOT, overloaded.getIncarnation(), AccusationReason.SLOW)));
      stallMember(stallSeconds);
    }

    scenario.workload.setRate(0);
    scenario.cell.runFor(5 * Nanos.SECOND);
    assertThat(scenario.shard.isMember(overloaded)).isTrue();
    assertThat(scenario.getReplica(0).getCounter(ReplicaCounter.ACCUSATIONS)).isZero();
  }

  @Test
  void newMemberThatStallsAtOnceIsNotExcluded() {
    scenario.rebuildSlot(OVERLOADED_SLOT);
    SimulatedReplica successor = scenario.getReplica(OVERLOADED_SLOT);

    stallMember(10);

    scenario.cell.runFor(5 * Nanos.SECOND);
    assertThat(scenario.shard.isMember(successor)).isTrue();
  }

  @Test
  void memberThatAnswersLateAndThenStopsIsExcluded() {
    stallMember(2);

    scenario.faults.pauseReplica(0, OVERLOADED_SLOT);

    scenario.waitUntil("the suspicion", () -> findSuspicion().isPresent());
    assertThat(findSuspicion()).contains("SLOW");
    scenario.waitForSuccessor(overloaded);
  }

  private Optional<String> findSuspicion() {
    return Optional.of(
            scenario
                .cell
                .getHost(0)
                .getWormhole()
                .orElseThrow()
                .sampleStatus()
                .shards()
                .get(0)
                .slots()
                .get(OVERLOADED_SLOT)
                .suspicion())
        .filter(reason -> !reason.isEmpty());
  }

  private void stallMember(int seconds) {
    Fault pause = Faults.pauseProcess(scenario.getReplica(OVERLOADED_SLOT).getProcess());
    scenario.cell.runFor(seconds * Nanos.SECOND);
    pause.end();
    scenario.cell.runFor(5 * Nanos.MILLISECOND);
  }
}
