package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.LogEntry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The members of an idle shard tell the clients that watch it whether it can commit. */
class ProgressScenarioTest {
  private final Scenario scenario = new Scenario();
  private final List<SimulatedClient> clients = scenario.workload.getClients();

  @Test
  void idleShardCommitsTwoHeartbeatsASecondOnlyWhileItIsWatched() {
    assertThat(countBatchesDuring(5 * Nanos.SECOND)).isZero();

    clients.forEach(SimulatedClient::watchProgress);
    assertThat(countBatchesDuring(10 * Nanos.SECOND)).isBetween(18L, 21L);

    clients.forEach(SimulatedClient::restartProcess);
    scenario.cell.runFor(2 * Nanos.SECOND);
    assertThat(countBatchesDuring(5 * Nanos.SECOND)).isZero();
  }

  @Test
  void rebuildsAndThreePausedReplicasAreNoStall() {
    clients.forEach(SimulatedClient::watchProgress);
    scenario.faults.orderRebuild(6, 0, 6);
    assertThat(scenario.cell.runUntil(this::isAnyStalled, 20 * Nanos.SECOND)).isFalse();

    List<Fault> pauses =
        IntStream.range(0, 3).mapToObj(slot -> scenario.faults.pauseReplica(0, slot)).toList();
    assertThat(scenario.cell.runUntil(this::isAnyStalled, 20 * Nanos.SECOND)).isFalse();

    pauses.forEach(Fault::end);
    scenario.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(strings = {"replicas", "wormholes", "power"})
  void reportsOutageWithin3SecondsAndThenItsEnd(String kind) {
    clients.forEach(SimulatedClient::watchProgress);
    scenario.cell.runFor(5 * Nanos.SECOND);

    List<Fault> faults =
        Faults.ALL_HOSTS.stream()
            .limit(kind.equals("power") ? 7 : 4)
            .map(
                host ->
                    switch (kind) {
                      case "replicas" -> scenario.faults.pauseReplica(0, host);
                      case "wormholes" -> scenario.faults.pauseWormhole(host);
                      default -> scenario.faults.cutPower(host, 0);
                    })
            .toList();
    scenario.cell.runFor(3 * Nanos.SECOND);
    assertThat(clients).allMatch(SimulatedClient::isStalled);
    SimulatedClient first = clients.get(0);
    long outageNanos = first.getProcess().getMonotonicNanos();
    assertThat(scenario.cell.runUntil(() -> !first.isStalled(), 5 * Nanos.SECOND)).isFalse();

    faults.forEach(Fault::end);
    scenario.waitUntil(
        "progress",
        () -> !isAnyStalled() && first.getCore().getProgress().commitNanos() > outageNanos);
  }

  private boolean isAnyStalled() {
    return clients.stream().anyMatch(SimulatedClient::isStalled);
  }

  private long countBatchesDuring(long durationNanos) {
    int firstIndex = scenario.shard.getLog().getEntries().size();
    scenario.cell.runFor(durationNanos);
    return scenario.shard.getLog().getEntries().stream()
        .skip(firstIndex)
        .filter(LogEntry.BatchCommitted.class::isInstance)
        .count();
  }
}
