package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.SendOptions;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.runtime.Nanos;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A cell whose hosts have too few cores for its telemetry, in simulated time. */
class SaturationScenarioTest {
  private static final int GROUP_COUNT = 8;
  private static final int MESSAGES_PER_SECOND = 50 * GROUP_COUNT;

  private final Scenario scenario = new Scenario(CellSettings.DEFAULT.withShardCount(GROUP_COUNT));
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<SimulatedClient> substations = new ArrayList<>();
  private final List<SimulatedClient> consoles = new ArrayList<>();

  @Test
  void stalledMemberOfASaturatedCellIsNotAccused() {
    for (SimulatedShard shard : scenario.cell.getShards()) {
      for (int index = 10; index < 18; index++) {
        substations.add(
            new SimulatedClient(
                scenario.environment, shard.getFirstGroup(), ClientId.ofSubstation(index)));
      }
      consoles.add(
          new SimulatedClient(scenario.environment, shard.getFirstGroup(), ClientId.ofConsole(7)));
    }
    sendMessages(1);
    scenario.cell.limitCpu(1, 0.88);

    sendMessages(6);
    scenario.getReplica(3).getProcess().pause(); // On an idle cell, it would be accused.
    sendMessages(7);
    scenario.getReplica(3).getProcess().resume();
    sendMessages(4);

    assertThat(scenario.sumCounter(ReplicaCounter.ACCUSATIONS)).isZero();

    scenario.cell.limitCpu(1, 0);
    sendMessages(1);
    assertThat(substations).allMatch(client -> client.getFailureCount() == 0);
  }

  /** Sends at Poisson times without awaiting results. One message in 20 is an urgent command. */
  private void sendMessages(int durationSeconds) {
    for (int count = 0; count < durationSeconds * MESSAGES_PER_SECOND; count++) {
      boolean isCommand = random.nextInt(20) == 0;
      List<SimulatedClient> senders = isCommand ? consoles : substations;
      senders
          .get(random.nextInt(senders.size()))
          .submitMessage(
              Operation.Kind.UPDATE,
              TestMessage.Action.PUT,
              random.nextInt(TestMessage.KEY_COUNT),
              new byte[100],
              SendOptions.DEFAULT.withUrgent(isCommand));
      scenario.cell.runFor((long) (random.nextExponential() * Nanos.SECOND / MESSAGES_PER_SECOND));
    }
  }
}
