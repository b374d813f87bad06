package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.DueTimer;
import io.gridcast.base.Digest;
import io.gridcast.client.SendOptions;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.check.TestTimer;
import io.gridcast.simulator.check.TestTimer.Behavior;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The history checker fails a run in which a timer fires early, twice or after its cancellation.
 */
class TimerScenarioTest implements AutoCloseable {
  private static final long MAX_DELAY_MICROS = 100_000;

  private Scenario scenario;

  @AfterEach
  @Override
  public void close() {
    scenario.environment.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleGroupCommitsNothingUntilItsTimerIsDue(boolean isVerified) {
    scenario = new Scenario(CellSettings.DEFAULT, 1, isVerified);
    setTimer(Behavior.PLAIN, 0, 90_000);
    setTimer(Behavior.PLAIN, 1, 10_000);
    setTimer(Behavior.PLAIN, 1, TestTimer.CANCEL);
    scenario.cell.runFor(2 * Nanos.SECOND);
    long batchCount = countBatches();
    scenario.cell.runFor(87_900 * Nanos.MILLISECOND);
    assertThat(countBatches()).isEqualTo(batchCount);
    scenario.cell.runFor(200 * Nanos.MILLISECOND);
    assertFiredInTime(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesInTimeBesideTwoSilentMembersWhileAllOthersAreRebuilt(boolean isVerified) {
    scenario = new Scenario(CellSettings.DEFAULT, 2, isVerified);
    for (int slot : List.of(0, 1)) {
      scenario
          .compromiseReplica(slot)
          .setCallFilter(call -> call instanceof WormholeCall.Vote ? null : call);
    }
    scenario.cell.runFor(Nanos.SECOND);
    setTimer(Behavior.PLAIN, 0, 120_000);
    setTimer(Behavior.COUNT_DOWN, 699, 0);
    List.of(2, 3, 4, 5, 6).forEach(scenario::rebuildSlot);
    assertThat(listFiredTimers()).hasSizeLessThan(700);
    scenario.cell.runFor(Nanos.SECOND);
    waitForTimers();
    assertFiredInTime(701);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hostileVotesNeitherAdvanceNorRepeatATimer(boolean isVerified) {
    scenario = new Scenario(CellSettings.DEFAULT, 3, isVerified);
    List<SimulatedReplica> hostileReplicas =
        List.of(scenario.compromiseReplica(0), scenario.compromiseReplica(1));
    setTimer(Behavior.COUNT_DOWN, 9, 2000);
    Set<Long> subjects = new TreeSet<>();
    for (int count = 0; count < 100; count++) {
      subjects.add(hostileReplicas.get(0).getTimerSubject(scenario.group.getId()));
      for (long subject : subjects) {
        MemberRecord record =
            MemberRecord.create(
                scenario.group.getId(), RecordHeader.Kind.TIMER, subject, new byte[0]);
        WormholeCall vote = scenario.createVote(Digest.compute(record.header().encode()));
        hostileReplicas.forEach(replica -> replica.injectCall(vote));
      }
      scenario.cell.runFor(50 * Nanos.MILLISECOND);
    }
    assertFiredInTime(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callThatThrowsOrHangsIsNotRepeated(boolean isVerified) {
    scenario = new Scenario(CellSettings.DEFAULT, 4, isVerified);
    List.of(Behavior.THROW, Behavior.HANG, Behavior.PLAIN)
        .forEach(behavior -> setTimer(behavior, 0, 1000));
    scenario.cell.runFor(6 * Nanos.SECOND);
    long batchCount = countBatches();
    scenario.cell.runFor(20 * Nanos.SECOND);
    assertThat(countBatches()).isEqualTo(batchCount);
    assertThat(listFiredTimers()).hasSize(3);
    assertThat(scenario.getCoverage("CALL_TIMED_OUT")).isEqualTo(isVerified ? 7 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timerCancelledByAnEarlierOneOfItsRecordDoesNotFire(boolean isVerified) {
    scenario = new Scenario(CellSettings.DEFAULT, 5, isVerified);
    for (int number = 0; number < 600; number++) {
      setTimer(Behavior.CANCEL_NEXT, number, 2000);
    }
    waitForTimers();
    assertFiredInTime(300);
    assertThat(listFiredTimers())
        .allMatch(timer -> TestTimer.decodeKey(timer.key()).number() % 2 == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void powerFailureDelaysADueTimerAndKeepsALaterOne(boolean isVerified) {
    scenario = new Scenario(CellSettings.DEFAULT, 6, isVerified);
    setTimer(Behavior.PLAIN, 0, 100);
    setTimer(Behavior.PLAIN, 1, 3000);
    setTimer(Behavior.PLAIN, 2, 60_000);
    scenario.cell.runFor(Nanos.SECOND);
    List<Fault> outages =
        Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
    scenario.cell.runFor(5 * Nanos.SECOND);
    outages.forEach(Fault::end);
    scenario.cell.runFor(30 * Nanos.SECOND);
    assertThat(listFiredTimers()).hasSize(2);
    waitForTimers();
    DueTimer last = listFiredTimers().get(2);
    assertThat(last.timestampMicros() - last.dueMicros()).isBetween(0L, MAX_DELAY_MICROS);
    assertThat(last.epochMicros()).isGreaterThan(listFiredTimers().get(0).epochMicros());
  }

  /** The hostile members vote only for timeouts, and 3 correct hosts reconnect 600 ms late. */
  @Test
  void correctTimerSurvivesAnOutageOfTheControlChannelBesideHostileMembers() {
    scenario = new Scenario(CellSettings.DEFAULT, 8, true);
    setTimer(Behavior.PLAIN, 0, 1000);
    scenario.cell.runFor(900 * Nanos.MILLISECOND);
    Set<Digest> timeouts = new HashSet<>();
    for (long offset = 0; offset < 16; offset++) {
      long roundIndex = scenario.shard.getLog().getEntries().size() + offset;
      MemberRecord record =
          MemberRecord.create(
              scenario.group.getId(), RecordHeader.Kind.TIMEOUT, roundIndex, new byte[0]);
      timeouts.add(Digest.compute(record.header().encode()));
    }
    for (int slot : List.of(0, 1)) {
      scenario
          .compromiseReplica(slot)
          .setCallFilter(
              call ->
                  call instanceof WormholeCall.Vote vote && !timeouts.contains(vote.digest())
                      ? null
                      : call);
    }
    long batchCount = countBatches();
    for (int step = 0; step < 5000 && countBatches() == batchCount; step++) {
      scenario.cell.runFor(Nanos.MILLISECOND / 10); // Until the timer's record commits.
    }
    scenario.cell.runFor(3 * Nanos.MILLISECOND / 10); // The members learn of it.

    List<Fault> cuts =
        Faults.ALL_HOSTS.stream()
            .map(host -> scenario.faults.partitionControlChannel(List.of(host)))
            .toList();
    scenario.cell.runFor(3 * Nanos.SECOND);
    assertThat(countBatches()).as("the round is open").isEqualTo(batchCount + 1);
    cuts.subList(0, 4).forEach(Fault::end);
    scenario.cell.runFor(600 * Nanos.MILLISECOND);
    cuts.subList(4, 7).forEach(Fault::end);
    waitForTimers();

    assertThat(scenario.getCoverage("CALL_TIMED_OUT")).isZero();
    assertThat(listFiredTimers()).hasSize(1);
  }

  /** One record queues all of these timers, whose calls take the group over a minute. */
  @Test
  void hangingTimersOfOneOwnerDelayOnlyThatOwner() {
    scenario = new Scenario(CellSettings.DEFAULT, 7, true);
    for (int number = 0; number < 30; number++) {
      setTimer(Behavior.HANG, number, 1000);
    }
    scenario.cell.runFor(1100 * Nanos.MILLISECOND);
    SimulatedClient other = scenario.workload.getClients().get(1);
    byte[] padding = new TestTimer(Behavior.PLAIN, 0).createPadding(0);
    other.submitMessage(
        Operation.Kind.UPDATE, TestMessage.Action.PUT, 0, padding, SendOptions.DEFAULT);

    scenario.cell.runFor(8 * Nanos.SECOND);
    assertThat(listFiredTimers())
        .anyMatch(timer -> TestTimer.decodeKey(timer.key()).behavior() == Behavior.PLAIN);

    long batchCount = countBatches();
    scenario.rebuildSlot(3);
    scenario.cell.runFor(300 * Nanos.SECOND);
    assertThat(listFiredTimers()).hasSize(31);
    assertThat(countBatches() - batchCount).isLessThan(300);
  }

  private void setTimer(Behavior behavior, int number, int delayMillis) {
    byte[] padding = new TestTimer(behavior, number).createPadding(delayMillis);
    scenario
        .workload
        .getClients()
        .get(0)
        .submitMessage(
            Operation.Kind.UPDATE, TestMessage.Action.PUT, 0, padding, SendOptions.DEFAULT);
  }

  private void waitForTimers() {
    scenario.sendMessages(0);
    scenario.waitUntil("the timers", () -> !scenario.group.getHistory().hasPendingTimer());
  }

  private List<DueTimer> listFiredTimers() {
    return scenario.group.getHistory().listFiredTimers();
  }

  private void assertFiredInTime(int expectedCount) {
    assertThat(listFiredTimers())
        .hasSize(expectedCount)
        .allSatisfy(
            timer ->
                assertThat(timer.timestampMicros() - timer.dueMicros())
                    .isBetween(0L, MAX_DELAY_MICROS));
  }

  private long countBatches() {
    return scenario.shard.getLog().getEntries().stream()
        .filter(LogEntry.BatchCommitted.class::isInstance)
        .count();
  }
}
