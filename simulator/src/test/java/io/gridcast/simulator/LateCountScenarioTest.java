package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gridcast.client.SendOptions;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The replicas' count of late messages, against the latencies that a client measures. */
class LateCountScenarioTest {
  private static final long MESSAGE_INTERVAL_NANOS = 40 * Nanos.MILLISECOND;

  private final Scenario scenario = new Scenario();
  private long clientLateCount;

  @ParameterizedTest
  @CsvSource({"4, 6000", "4, 600", "5, 5000", "7, 3000", "4, 13000", "4, 25000", "7, 25000"})
  void thirdHighestCountMatchesClient(int pausedCount, long pauseMillis) {
    runPause(pausedCount, pauseMillis);

    assertThat(clientLateCount).isGreaterThan(5);
    assertThat(listLateCounts().get(Thresholds.SLOT_COUNT - 1 - Thresholds.MAX_HOSTILE))
        .as("the third-highest of %s", listLateCounts())
        .isCloseTo(clientLateCount, within(5L));
  }

  @Test
  void countIncludesMessagesThatTimedOutInTheClientsQueue() {
    runPause(4, 13_000);

    assertThat(listLateCounts().get(Thresholds.SLOT_COUNT - 1 - Thresholds.MAX_HOSTILE))
        .isCloseTo(clientLateCount, within(5L));
  }

  @Test
  void countIncludesMessagesOfAStallOfTheWormholes() {
    runPause(slot -> scenario.faults.pauseWormhole(slot), 4, 20_000);

    assertThat(clientLateCount).isGreaterThan(490);
    assertThat(listLateCounts().get(Thresholds.SLOT_COUNT - 1 - Thresholds.MAX_HOSTILE))
        .as("the third-highest of %s", listLateCounts())
        .isCloseTo(clientLateCount, within(5L));
  }

  /** As in {@code publish}, an input waits outside the client while 16 messages are in flight. */
  @Test
  void countIncludesInputsThatWaitedForTheSendersWindow() {
    runPauseWithWindow();

    // The estimate omits the inputs that became late only while the backlog drained.
    long lateAtResumptionCount =
        (6 * Nanos.SECOND - Scenario.DEADLINE_NANOS) / MESSAGE_INTERVAL_NANOS;
    assertThat(listLateCounts().get(Thresholds.SLOT_COUNT - 1 - Thresholds.MAX_HOSTILE))
        .as("the third-highest of %s", listLateCounts())
        .isCloseTo(lateAtResumptionCount, within(5L))
        .isLessThanOrEqualTo(clientLateCount);
  }

  @Test
  void countIncludesInputsThatBecameLateWhileTheBacklogDrained() {
    runPauseWithWindow();

    assertThat(listLateCounts().get(Thresholds.SLOT_COUNT - 1 - Thresholds.MAX_HOSTILE))
        .isCloseTo(clientLateCount, within(5L));
  }

  @Test
  void pausedReplicasCountNothingWhileOthersServe() {
    runPause(2, 1500);

    assertThat(clientLateCount).isZero();
    assertThat(listLateCounts()).containsOnly(0L);
  }

  private void runPauseWithWindow() {
    SimulatedClient client = scenario.workload.getClients().get(0);
    sendMessages(client, 1000);
    Fault pause = pauseSlots(this::pauseReplica, 4);
    Deque<Long> waitNanos = new ArrayDeque<>();
    client.setLatencyListener(
        nanos -> clientLateCount += waitNanos.remove() + nanos > Scenario.DEADLINE_NANOS ? 1 : 0);

    long inputNanos = 0;
    for (long nanos = 0; nanos < 9 * Nanos.SECOND; nanos += Nanos.MILLISECOND) {
      if (nanos == 6 * Nanos.SECOND) {
        pause.end();
      }
      for (; inputNanos <= nanos && waitNanos.size() < 16; inputNanos += MESSAGE_INTERVAL_NANOS) {
        waitNanos.add(nanos - inputNanos);
        submitMessage(client);
      }
      scenario.cell.runFor(Nanos.MILLISECOND);
    }
  }

  private void runPause(int pausedCount, long pauseMillis) {
    runPause(this::pauseReplica, pausedCount, pauseMillis);
  }

  private void runPause(IntFunction<Fault> pauser, int pausedCount, long pauseMillis) {
    SimulatedClient client = scenario.workload.getClients().get(0);
    client.setLatencyListener(nanos -> clientLateCount += nanos > Scenario.DEADLINE_NANOS ? 1 : 0);
    sendMessages(client, 1000);
    Fault pause = pauseSlots(pauser, pausedCount);
    sendMessages(client, pauseMillis);
    pause.end();
    sendMessages(client, 3000);
  }

  private void sendMessages(SimulatedClient client, long durationMillis) {
    for (long nanos = 0;
        nanos < durationMillis * Nanos.MILLISECOND;
        nanos += MESSAGE_INTERVAL_NANOS) {
      submitMessage(client);
      scenario.cell.runFor(MESSAGE_INTERVAL_NANOS);
    }
  }

  private Fault pauseReplica(int slot) {
    return scenario.faults.pauseReplica(0, slot);
  }

  private static Fault pauseSlots(IntFunction<Fault> pauser, int pausedCount) {
    return Fault.combineFaults(IntStream.range(0, pausedCount).mapToObj(pauser).toList());
  }

  private static void submitMessage(SimulatedClient client) {
    client.submitMessage(
        Operation.Kind.UPDATE, TestMessage.Action.PUT, 0, new byte[8], SendOptions.DEFAULT);
  }

  private List<Long> listLateCounts() {
    return IntStream.range(0, Thresholds.SLOT_COUNT)
        .mapToObj(slot -> scenario.getReplica(slot).getCounter(ReplicaCounter.LATE_REQUESTS))
        .sorted()
        .toList();
  }
}
