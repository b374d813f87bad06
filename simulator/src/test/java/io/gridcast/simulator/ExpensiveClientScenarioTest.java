package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.testing.ExpectedFailure;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A planned rebuild with a deadline of 5 s, on hosts that leave the group 3% of a core. */
class ExpensiveClientScenarioTest {
  private static final int TICKS_PER_SECOND = 100;
  private static final int WINDOW = 4;

  private final Scenario scenario =
      new Scenario(CellSettings.DEFAULT.withRebuildIntervalMillis(15_000));

  @Test
  void rebuildsInTimeBesideOrdinaryClients() {
    runLoad(0);

    assertThat(scenario.getCoverage("OVERDUE")).isZero();
    assertThat(
            IntStream.range(0, Thresholds.SLOT_COUNT)
                .map(scenario.shard.getMembership()::getFinishedRebuildCount)
                .sum())
        .isPositive();
  }

  @Test
  @ExpectedFailure("overdue-beside-expensive-clients")
  void rebuildsInTimeBesideExpensiveClients() {
    runLoad(3);

    assertThat(scenario.getCoverage("OVERDUE")).isZero();
  }

  /** Each expensive client keeps a window of large updates in flight, and adds one each second. */
  private void runLoad(int expensiveClientCount) {
    scenario.cell.limitCpu(1, 0.97);
    List<RawClient> clients =
        IntStream.range(0, expensiveClientCount)
            .mapToObj(index -> scenario.createHostileClient(ClientId.ofSubstation(100 + index)))
            .toList();
    long[] sentCounts = new long[expensiveClientCount];
    scenario.workload.setRate(20);
    for (int tick = 0; tick < 25 * TICKS_PER_SECOND; tick++) {
      for (int index = 0; index < expensiveClientCount; index++) {
        RawClient client = clients.get(index);
        int answeredCount = client.getReplies().size() / Thresholds.SLOT_COUNT;
        if (sentCounts[index] < answeredCount + WINDOW + tick / TICKS_PER_SECOND) {
          client.sendRequest(
              Faults.ALL_HOSTS, scenario.signUpdate(client, ++sentCounts[index], 60_000));
        }
      }
      scenario.cell.runFor(Nanos.SECOND / TICKS_PER_SECOND);
    }
  }
}
