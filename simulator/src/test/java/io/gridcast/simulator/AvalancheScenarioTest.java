package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.SendOptions;
import io.gridcast.protocol.Operation;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.runtime.Nanos;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One group gets messages three times as fast as its members can apply them, in simulated time. */
class AvalancheScenarioTest {
  private static final int SUBSTATION_COUNT = 60;
  private static final int STEP_COUNT = 30;
  private static final int MESSAGES_PER_STEP = 25;
  private static final long STEP_NANOS = 10 * Nanos.MILLISECOND;

  private final Scenario scenario =
      new Scenario(CellSettings.DEFAULT, 1, Environment::useIoThreads);

  @Test
  void commandsAndClaimsOvertakeTheBacklog() {
    List<SimulatedClient> substations =
        IntStream.range(0, SUBSTATION_COUNT)
            .mapToObj(index -> createClient(ClientId.ofSubstation(10 + index)))
            .toList();
    List<SimulatedClient> urgentSenders =
        List.of(createClient(ClientId.ofConsole(7)), createClient(ClientId.ofSubstation(9)));
    scenario.cell.runFor(Nanos.SECOND);
    scenario.cell.limitCpu(4, 0.5);
    LongSummaryStatistics ordinaryNanos = new LongSummaryStatistics();
    LongSummaryStatistics urgentNanos = new LongSummaryStatistics();
    substations.forEach(client -> client.setLatencyListener(ordinaryNanos));
    urgentSenders.forEach(client -> client.setLatencyListener(urgentNanos));

    for (int step = 0; step < 3 * STEP_COUNT; step++) {
      for (int count = 0; step < STEP_COUNT && count < MESSAGES_PER_STEP; count++) {
        substations.forEach(client -> submitUpdate(client, SendOptions.DEFAULT));
      }
      if (step % 4 == 0) {
        urgentSenders.forEach(client -> submitUpdate(client, SendOptions.DEFAULT.withUrgent(true)));
      }
      scenario.cell.runFor(STEP_NANOS);
    }
    scenario.waitUntil(
        "outcomes",
        () ->
            substations.stream().allMatch(SimulatedClient::isIdle)
                && urgentSenders.stream().allMatch(SimulatedClient::isIdle));

    assertThat(substations).allMatch(client -> client.getFailureCount() == 0);
    assertThat(ordinaryNanos.getMax()).isGreaterThan(2 * Scenario.DEADLINE_NANOS);
    assertThat(urgentNanos.getMax()).isLessThan(Scenario.DEADLINE_NANOS);
  }

  private SimulatedClient createClient(ClientId id) {
    return new SimulatedClient(scenario.environment, scenario.group, id);
  }

  private static void submitUpdate(SimulatedClient client, SendOptions options) {
    client.submitMessage(Operation.Kind.UPDATE, TestMessage.Action.PUT, 1, new byte[20], options);
  }
}
