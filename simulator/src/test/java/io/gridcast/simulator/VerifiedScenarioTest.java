package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.SendOptions;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.ReplicaFrame;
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
import io.gridcast.simulator.runtime.SeededRandom;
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
class VerifiedScenarioTest implements AutoCloseable {
  private static final long CALL_TIMEOUT_NANOS = 2 * Nanos.SECOND;

  private final Scenario scenario = new Scenario(CellSettings.DEFAULT, 1, true);
  private final SimulatedClient sender = scenario.workload.getClients().get(2);
  private final SimulatedClient bystander = scenario.workload.getClients().get(0);
  private final List<String> alarms = new ArrayList<>();

  VerifiedScenarioTest() {
    scenario.shard.setCallListener(
        (replica, call) -> {
          if (call instanceof WormholeCall.FailureReport report) {
            alarms.add(report.location());
          }
        });
  }

  @AfterEach
  @Override
  public void close() {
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
        .allMatch(alarm -> alarm.matches("group=0 index=\\d+ sender=console-0 cause=" + cause));
  }

  @Test
  void faultyCallsCauseNoTimeoutOfACorrectOne() {
    SeededRandom random = new SeededRandom(1);
    for (int count = 0; count < 25; count++) {
      scenario.workload.submitBurst(random.nextInt(20), 2 * Nanos.MILLISECOND);
      scenario.cell.runFor(Nanos.MILLISECOND);
      random
          .chooseElement(scenario.workload.getClients())
          .submitFault(random.chooseElement(List.of(CallFault.values())));
      scenario.runTraffic(20, random.nextUniform(1, 3 * Nanos.SECOND));
    }
    scenario.waitForConvergence();

    assertThat(scenario.getCoverage("CALL_TIMED_OUT")).isPositive();
    assertThat(scenario.getCoverage("CORRECT_CALL_TIMED_OUT")).isZero();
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
    VoteEcho.install(scenario.environment, scenario.shard);
    for (int count = 0; count < 20; count++) {
      sender.submitFault(CallFault.RANDOM_BIT);
      scenario.sendMessages(2);
    }
    // The cold start must replay a round of one call, wherever the last checkpoint falls.
    long precedingIndex = scenario.shard.getLog().getEntries().size();
    sender.submitFault(CallFault.RANDOM_BIT);
    scenario.waitUntil("the result", () -> !sender.hasPendingMessages());
    assertThat(scenario.shard.getLog().getCheckpoint().index()).isLessThanOrEqualTo(precedingIndex);
    assertThat(sender.getRefusalCount()).as("3 of 5 correct members always agree").isZero();

    long executionCount = scenario.getCoverage("CALL_RANDOM_BIT");
    cyclePower();
    scenario.sendMessages(10);
    List.of(0, 1).forEach(scenario::rebuildSlot);
    scenario.sendMessages(10);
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
    scenario.cell.runFor(Nanos.SECOND); // The records of the first views must not be counted.
    List.of(0, 1, 2).forEach(slot -> scenario.getReplica(slot).killWorker());
    long fetchCount = scenario.sumCounter(ReplicaCounter.FETCHED_BATCHES);

    sender.submitFault(CallFault.LARGE);
    // A new worker can start within 5 ms, and its member would compute the record.
    for (int count = 0; count < 30; count++) {
      scenario.cell.runFor(Nanos.MILLISECOND);
      List.of(0, 1, 2).forEach(slot -> scenario.getReplica(slot).killWorker());
    }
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
  void throttledConsoleResumesItsSubscriptionOnceTheThrottleEnds() {
    sender.submitFault(CallFault.HANG);
    sender.submitFault(CallFault.HANG);
    scenario.waitForConvergence();

    sender.restartProcess();
    submitUpdates(sender, 1);
    submitUpdates(bystander, 5);
    scenario.waitForConvergence(); // It includes the delivery of every event.

    assertThat(sender.getRefusalCount()).isEqualTo(3);
  }

  @Test
  void fullQueueDelaysRequestsAndLosesNone() {
    List<RawClient> writers =
        IntStream.range(20, 32)
            .mapToObj(index -> scenario.createHostileClient(ClientId.ofSubstation(index)))
            .toList();
    byte[] payload = new TestMessage(TestMessage.Action.PUT, 0, 0, new byte[65_000]).encode();
    Operation query = new Operation(Operation.Kind.QUERY, payload);
    sender.submitFault(CallFault.HANG);
    for (int sequence = 1; sequence <= Limits.LARGE_REQUEST_WINDOW; sequence++) { // 12 MiB in all.
      scenario.cell.runFor(100 * Nanos.MILLISECOND);
      for (RawClient writer : writers) {
        writer.sendRequest(
            Faults.ALL_HOSTS, writer.signRequest(1, sequence, query, query, query, query));
      }
    }
    scenario.waitUntil("a full queue", scenario.getReplica(0)::isQueueFull);
    scenario.cell.runFor(50 * Nanos.MILLISECOND); // For the votes that were already cast.
    long batchCount = countBatches();

    submitUpdates(bystander, 1);
    scenario.cell.runFor(300 * Nanos.MILLISECOND);
    assertThat(countBatches()).isEqualTo(batchCount);

    scenario.waitUntil(
        "the answers",
        () ->
            writers.stream()
                .allMatch(writer -> countAnswers(writer) == Limits.LARGE_REQUEST_WINDOW));
    scenario.waitForConvergence();
    assertThat(bystander.getResultCount()).isOne();
  }

  private static long countAnswers(RawClient client) {
    return client.getReplies().stream()
        .filter(
            reply ->
                reply.outcomes().stream().allMatch(Outcome::succeeded)
                    && reply.status() == ReplicaFrame.Status.APPLIED)
        .map(ReplicaFrame.Reply::requestId)
        .distinct()
        .count();
  }

  private long countBatches() {
    return scenario.shard.getLog().getEntries().stream()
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
