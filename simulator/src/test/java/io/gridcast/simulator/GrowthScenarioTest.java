package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.BranchPosition;
import io.gridcast.client.CursorPositions;
import io.gridcast.client.EventListener;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.StreamStart;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.provisioning.move.GroupMove;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedGroup;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.testing.ExpectedFailure;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups are added and moved under traffic. The checkers follow each group across shards. */
class GrowthScenarioTest extends GrowthFixture {
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("gridcast.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("gridcast.seedCount", 12));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void movesThereAndBackWithShortPauses(boolean isVerified, boolean isAttacked) {
    startCell(1, 2, isVerified, isAttacked ? ATTACKS : List.of());
    long[] maxLatencyNanos = new long[2];
    for (SimulatedClient client : scenario.workload.getClients()) {
      int index = client.getGroup().equals(scenario.group) ? 0 : 1;
      client.setLatencyListener(
          nanos -> maxLatencyNanos[index] = Math.max(maxLatencyNanos[index], nanos));
    }
    scenario.workload.setRate(200);
    for (int target : List.of(1, 0, 1)) {
      scenario.cell.runFor(Nanos.SECOND);
      signMove(target);
      runMoveUntil(GroupMove.Step.COMPLETE);
    }
    finishRun();

    assertThat(listViewNumbers())
        .hasSizeGreaterThan(3)
        .satisfies(
            numbers ->
                assertThat(numbers)
                    .isEqualTo(
                        LongStream.range(0, numbers.size())
                            .mapToObj(index -> numbers.get(0) + index)
                            .toList()));
    assertThat(maxLatencyNanos[0]).isLessThan(MAX_PAUSE_NANOS);
    assertThat(maxLatencyNanos[1]).isLessThan(Scenario.DEADLINE_NANOS);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void survivesFaultsAtAnyStep(long seed) {
    startCell(seed, 1 + (int) (seed % 2), seed % 3 == 0, seed % 4 < 2 ? List.of() : ATTACKS);
    SeededRandom random = scenario.environment.getRandom().split();
    scenario.workload.setRate(60);
    for (int target : List.of(1, 0, 1)) {
      scenario.cell.runFor(Nanos.SECOND);
      signMove(target);
      GroupMove move = runMoveUntil(random.chooseElement(List.of(GroupMove.Step.values())));
      scenario.cell.runFor(random.nextLogUniform(1000, 300 * Nanos.MILLISECOND));
      injectFault(random);
      if (random.nextBoolean(0.5)) {
        administrator.process.kill();
        scenario.cell.runFor(random.nextUniform(0, 3 * Nanos.SECOND));
        runMoveUntil(GroupMove.Step.COMPLETE);
      } else {
        waitForStep(move, GroupMove.Step.COMPLETE);
      }
    }
    finishRun();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsCursorThatWasSavedBetweenFreezeAndArrival(boolean cutsPower) {
    startCell(1, 2, false, List.of());
    scenario.workload.setRate(200);
    signMove(1);
    SimulatedClient console = scenario.workload.getClients().get(2);
    StreamCursor earlier = openCursor(console, StreamStart.OLDEST);
    GroupMove move = runMoveUntil(GroupMove.Step.ADOPTING);
    administrator.process.pause();
    if (cutsPower) {
      cutAllPower();
    }
    scenario.cell.runFor(15 * Nanos.SECOND);
    // A gap's cursor has the newest position of the source's log, which its other group extends.
    BranchPosition position = CursorPositions.getCommittedEntry(console.getCore());
    assertThat(position.logIndex()).isGreaterThan(earlier.lastEntry().logIndex() + 100);
    assertThat(countServingShards()).isZero();
    administrator.process.resume();
    waitForStep(move, GroupMove.Step.COMPLETE);

    console.restartProcess();
    assertThat(
            openCursor(console, StreamStart.at(CursorPositions.withLastEntry(earlier, position)))
                .nextSequence())
        .isEqualTo(earlier.nextSequence());
    finishRun();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsGroupWhileOneHostIsDown(boolean isVerified) {
    startCell(1, 1, isVerified, List.of());
    scenario.cell.getHost(6).cutPower(0);
    scenario.cell.runFor(5 * Nanos.SECOND);
    scenario.workload.setRate(100);
    SimulatedGroup added = placements.addGroup(1);
    // The hosts pass it on to the shard that it concerns.
    scenario.waitUntil("the commit", new MoveClient(scenario).offerPlacement(0));
    SimulatedClient client =
        new SimulatedClient(scenario.environment, added, ClientId.ofSubstation(0));
    for (int count = 0; count < 100; count++) {
      scenario.workload.submitMessage(client);
      scenario.cell.runFor(100 * Nanos.MILLISECOND);
    }
    scenario.workload.setRate(0);
    scenario.assertTimely();
    assertThat(client.getResultCount()).isGreaterThan(50);

    scenario.cell.getHost(6).endOutage();
    scenario.waitForConvergence();
    cutAllPower();
    finishRun();
    assertThat(client.isIdle()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void survivesPowerFailureBetweenAdoptionAndItsCheckpoint(int moveCount) {
    startCell(1, 2, false, List.of());
    scenario.environment.usePreemptiveTransfers();
    scenario.runTraffic(200, Nanos.SECOND);
    if (moveCount == 2) {
      signMove(1);
      runMoveUntil(GroupMove.Step.COMPLETE);
    }
    signMove(moveCount % 2);
    runMoveUntil(GroupMove.Step.FREEZING);
    SimulatedShard target = scenario.cell.getShard(moveCount % 2);
    long deadlineNanos = scenario.environment.getNowNanos() + MAX_PAUSE_NANOS;
    while (target.getReplicas().stream()
        .noneMatch(replica -> replica.servesGroup(scenario.group.getId()))) {
      assertThat(scenario.environment.getNowNanos()).isLessThan(deadlineNanos);
      scenario.cell.runFor(100 * Nanos.MICROSECOND);
    }
    administrator.process.kill();
    cutAllPower();
    runMoveUntil(GroupMove.Step.COMPLETE);
    finishRun();
  }

  @Test
  @ExpectedFailure("killed-move-leaves-group-paused")
  void resumesAfterTheLossOfTheAdministratorsMachine() {
    startCell(1, 2, false, List.of());
    signMove(1);
    runMoveUntil(GroupMove.Step.ADOPTING);
    administrator.process.kill();
    scenario.cell.runFor(MAX_PAUSE_NANOS);

    int acknowledgedCount = scenario.group.getHistory().getAcknowledgedCount();
    scenario.workload.setRate(200);
    scenario.cell.runFor(Nanos.SECOND);
    assertThat(scenario.group.getHistory().getAcknowledgedCount()).isGreaterThan(acknowledgedCount);
  }

  @Test
  void onlyThePausedGroupIsStalledWithin3Seconds() {
    startCell(1, 2, false, List.of());
    scenario.workload.getClients().forEach(SimulatedClient::watchProgress);
    scenario.cell.runFor(Nanos.SECOND);
    signMove(1);
    runMoveUntil(GroupMove.Step.ADOPTING);
    administrator.process.pause();
    scenario.cell.runFor(3 * Nanos.SECOND);

    assertThat(scenario.workload.getClients())
        .isNotEmpty()
        .allSatisfy(
            client ->
                assertThat(client.isStalled()).isEqualTo(client.getGroup().equals(scenario.group)));
  }

  private List<Long> listViewNumbers() {
    List<Long> numbers = new ArrayList<>();
    EventListener listener =
        new EventListener() {
          @Override
          public void onView(Event event, View view) {
            numbers.add(view.number());
          }

          @Override
          public void onEvent(Event event) {}
        };
    SimulatedClient console = scenario.workload.getClients().get(2);
    console
        .getProcess()
        .submitEvent(
            () -> {
              console.getCore().unsubscribe(StreamId.GROUP);
              console
                  .getCore()
                  .subscribe(StreamId.GROUP, StreamStart.OLDEST, listener, failure -> {});
            });
    scenario.cell.runFor(5 * Nanos.SECOND);
    return numbers;
  }

  private void injectFault(SeededRandom random) {
    int shard = random.nextInt(2);
    int slot = 4 + random.nextInt(3);
    switch (random.nextInt(5)) {
      case 0 -> cutAllPower();
      case 1 -> scenario.faults.killReplica(shard, slot);
      case 2 -> scenario.faults.orderRebuild(slot, shard, slot);
      case 3 -> scenario.faults.loseReplicaDisk(shard, slot, false);
      default -> Faults.ALL_HOSTS.forEach(host -> scenario.faults.killReplica(shard, host));
    }
  }

  private StreamCursor openCursor(SimulatedClient client, StreamStart start) {
    CompletableFuture<StreamCursor> opened = new CompletableFuture<>();
    EventListener listener =
        new EventListener() {
          @Override
          public void onStart(StreamCursor cursor) {
            opened.complete(cursor);
          }

          @Override
          public void onEvent(Event event) {}
        };
    client
        .getProcess()
        .submitEvent(
            () ->
                client
                    .getCore()
                    .subscribe(StreamId.OUTBOX, start, listener, opened::completeExceptionally));
    scenario.waitUntil("the subscription", opened::isDone);
    return opened.join();
  }
}
