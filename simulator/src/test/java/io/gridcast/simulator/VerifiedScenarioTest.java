package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.SendOptions;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.simulator.attack.VoteEcho;
import io.gridcast.simulator.check.CallFault;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A verified application misbehaves. The checkers follow every decision, reply and event. */
class VerifiedScenarioTest {
  private static final long CALL_TIMEOUT_NANOS = 2 * Nanos.SECOND;

  private final Scenario scenario = new Scenario(CellSettings.DEFAULT, 1, true);
  private final SimulatedClient sender = scenario.workload.getClients().get(2);
  private final SimulatedClient bystander = scenario.workload.getClients().get(0);
  private final List<String> alarms = new ArrayList<>();

  VerifiedScenarioTest() {
    scenario.group.setCallListener(
        (replica, call) -> {
          if (call instanceof WormholeCall.FailureReport report) {
            alarms.add(report.location());
          }
        });
  }

  @AfterEach
  void endWorkers() {
    scenario.environment.close();
  }

  @ParameterizedTest
  @CsvSource({"HANG, timeout", "RANDOM_VALUE, mismatch", "CRASH, exit"})
  void rejectsOnlyTheFaultyCallOfABatchAndRaisesTheAlarm(CallFault fault, String cause) {
    submitUpdates(sender, 5);
    sender.submitFault(fault);
    submitUpdates(sender, 5);
    submitUpdates(bystander, 5);

    scenario.waitForConvergence();

    assertThat(sender.getResultCount() + bystander.getResultCount()).isEqualTo(15);
    assertThat(sender.getRefusalCount()).isOne();
    assertThat(scenario.workload.getMaxLatencyNanos()).isLessThan(2 * CALL_TIMEOUT_NANOS);
    assertThat(alarms)
        .hasSize(Thresholds.SLOT_COUNT)
        .allMatch(alarm -> alarm.matches("index=\\d+ sender=console-0 cause=" + cause));
  }

  @Test
  void abortedCallIsRejectedWithoutATimeout() {
    submitUpdates(sender, 1);
    sender.submitFault(CallFault.ABORT);
    submitUpdates(bystander, 5);

    scenario.waitForConvergence();

    assertThat(sender.getResultCount() + bystander.getResultCount()).isEqualTo(6);
    assertThat(scenario.workload.getFailureCount()).isZero();
    assertThat(scenario.workload.getMaxLatencyNanos()).isLessThan(Nanos.SECOND);
  }

  @Test
  void acceptedRandomResultsSurviveRebuildsAndAPowerFailure() {
    List.of(0, 1).forEach(scenario::compromiseReplica);
    VoteEcho.install(scenario.environment, scenario.group);
    for (int count = 0; count < 20; count++) {
      sender.submitFault(CallFault.RANDOM_BIT);
      scenario.sendMessages(2);
    }
    assertThat(sender.getRefusalCount()).as("3 of 5 correct members always agree").isZero();

    List.of(0, 1).forEach(scenario::rebuildSlot);
    sender.submitFault(CallFault.RANDOM_BIT);
    scenario.sendMessages(2);
    long executionCount = scenario.getCoverage("CALL_RANDOM_BIT");
    cyclePower();
    scenario.sendMessages(20);
    scenario.waitForConvergence();

    assertThat(scenario.getCoverage("CALL_RANDOM_BIT")).isEqualTo(executionCount);
    assertThat(scenario.getCoverage("HISTORY_CHANGE")).isZero();
  }

  @Test
  void hungCallIsRejectedAcrossARebuildAndAPowerFailure() {
    RawClient client = scenario.createHostileClient(ClientId.ofConsole(9));
    byte[] payload =
        new TestMessage(TestMessage.Action.PUT, 0, 1, CallFault.HANG.getPadding()).encode();
    client.sendRequest(
        Faults.ALL_HOSTS, client.signRequest(1, 1, new Operation(Operation.Kind.UPDATE, payload)));
    scenario.faults.killReplica(0, 3);
    scenario.runTraffic(50, 1500 * Nanos.MILLISECOND);
    assertThat(alarms).isEmpty();

    cyclePower();
    scenario.sendMessages(20);
    scenario.waitForConvergence();

    assertThat(alarms).isNotEmpty().allMatch(alarm -> alarm.endsWith("console-9 cause=timeout"));
  }

  @Test
  void fourMembersDecideWhileTheOthersAreSilent() {
    scenario.faults.cutPower(6, 0);
    List.of(0, 1).forEach(slot -> dropVotes(scenario.compromiseReplica(slot)));

    sender.submitFault(CallFault.HANG_AT_SOME_MEMBERS);
    sender.submitFault(CallFault.LARGE);
    scenario.getReplica(3).killWorker();
    submitUpdates(bystander, 20);
    scenario.sendMessages(0);

    assertThat(bystander.getResultCount()).isEqualTo(20);
    assertThat(sender.getResultCount() + sender.getRefusalCount()).isEqualTo(2);
  }

  @Test
  void membersWithoutAWorkerFetchTheChunksOfARecord() {
    List.of(0, 1, 2).forEach(slot -> scenario.getReplica(slot).killWorker());
    long fetchCount = scenario.sumCounter(ReplicaCounter.FETCHED_BATCHES);

    sender.submitFault(CallFault.LARGE);
    scenario.waitForConvergence();

    assertThat(scenario.sumCounter(ReplicaCounter.FETCHED_BATCHES) - fetchCount)
        .as("a header and a chunk for each")
        .isEqualTo(6);
    scenario.assertTimely();
  }

  @Test
  void pausedCellRejectsNoCall() {
    sender.submitFault(CallFault.SLOW);
    scenario.cell.runFor(10 * Nanos.MILLISECOND);

    List<Fault> pauses =
        Faults.ALL_HOSTS.stream().map(slot -> scenario.faults.pauseReplica(0, slot)).toList();
    scenario.cell.runFor(3 * Nanos.SECOND);
    pauses.forEach(Fault::end);
    scenario.waitForConvergence();

    assertThat(sender.getResultCount()).isOne();
    assertThat(alarms).isEmpty();
  }

  @Test
  void throttleEndsABacklogOfExpensiveCalls() {
    for (int count = 0; count < 200; count++) { // About 17 s of work.
      sender.submitFault(CallFault.SLOW);
    }
    scenario.cell.runFor(100 * Nanos.MILLISECOND);

    submitUpdates(bystander, 1);
    scenario.waitForConvergence();

    assertThat(bystander.getResultCount()).isOne();
    assertThat(bystander.getMaxLatencyNanos()).as("1 s is warm-up").isLessThan(2 * Nanos.SECOND);
    assertThat(sender.getRefusalCount()).isGreaterThan(150);
    assertThat(alarms).isEmpty();
  }

  @Test
  void fullQueueDelaysRequestsAndLosesNone() {
    List<SimulatedClient> writers =
        IntStream.range(20, 32)
            .mapToObj(
                index ->
                    new SimulatedClient(
                        scenario.environment, scenario.group, ClientId.ofSubstation(index)))
            .toList();
    scenario.cell.runFor(Nanos.SECOND);
    sender.submitFault(CallFault.HANG);
    scenario.cell.runFor(20 * Nanos.MILLISECOND);
    Runnable submitQueries =
        () ->
            writers.forEach(
                writer ->
                    writer.submitMessage(
                        Operation.Kind.QUERY,
                        TestMessage.Action.PUT,
                        0,
                        new byte[65_000],
                        SendOptions.DEFAULT));
    IntStream.range(0, 16).forEach(count -> submitQueries.run()); // 12 MiB.
    scenario.waitUntil("a full queue", scenario.getReplica(0)::isQueueFull);
    scenario.cell.runFor(50 * Nanos.MILLISECOND); // For the votes that were already cast.
    long batchCount = countBatches();

    submitUpdates(bystander, 1);
    scenario.cell.runFor(300 * Nanos.MILLISECOND);
    assertThat(countBatches()).isEqualTo(batchCount);

    scenario.waitUntil(
        "the answers", () -> writers.stream().noneMatch(SimulatedClient::hasPendingMessages));
    scenario.waitForConvergence();
    assertThat(writers).allMatch(writer -> writer.getResultCount() == 16);
    assertThat(bystander.getResultCount()).isOne();
  }

  private long countBatches() {
    return scenario.group.getLog().getEntries().stream()
        .filter(LogEntry.BatchCommitted.class::isInstance)
        .count();
  }

  private void cyclePower() {
    List<Fault> outages =
        Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
    scenario.cell.runFor(Nanos.SECOND);
    outages.forEach(Fault::end);
  }

  private static void dropVotes(SimulatedReplica replica) {
    replica.setCallFilter(call -> call instanceof WormholeCall.Vote ? null : call);
  }

  private static void submitUpdates(SimulatedClient client, int count) {
    for (int key = 0; key < count; key++) {
      client.submitMessage(
          Operation.Kind.UPDATE, TestMessage.Action.PUT, key, new byte[10], SendOptions.DEFAULT);
    }
  }
}
