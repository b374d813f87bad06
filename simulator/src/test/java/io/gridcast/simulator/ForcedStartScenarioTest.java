package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.LogEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The replicas tell a forced start from a power failure, so no command's number repeats. */
class ForcedStartScenarioTest {
  private final Scenario scenario = new Scenario();

  @Test
  void forcedStartCommitsAViewAtTheTimeOfItsEpoch() {
    List<Fault> outages =
        Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
    int entryCount = scenario.shard.getLog().getEntries().size();
    List.of(3, 4, 5, 6).forEach(host -> scenario.faults.loseHostDisk(host, false));
    outages.forEach(Fault::end);
    scenario.cell.runFor(5 * Nanos.SECOND);

    scenario.faults.forceColdStart(0);
    scenario.cell.runFor(Nanos.SECOND);

    assertThat(scenario.shard.getLog().getEntries().get(entryCount))
        .isInstanceOfSatisfying(
            LogEntry.ViewCommitted.class,
            change -> assertThat(change.followsTruncation()).isTrue());
  }
}
