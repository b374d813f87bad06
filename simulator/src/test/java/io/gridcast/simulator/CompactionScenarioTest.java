package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.client.SendOptions;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ordering.OrderingLimits;
import io.gridcast.simulator.attack.VoteEcho;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.storage.LsmOptions;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Votes on compaction, the write throttle, and joiners beside a compacting group. */
class CompactionScenarioTest {
  private static final int MAX_BACKLOG_BYTES = 64 * 1024;
  private static final SendOptions COMMAND = SendOptions.DEFAULT.withUrgent(true);

  @Test
  void idleGroupFinishesItsMergesAndThenAppendsNothing() {
    Scenario scenario = new Scenario();
    Fault stall = dropCompactionVotes(scenario);
    scenario.runTraffic(100, 12 * Nanos.SECOND);
    scenario.assertTimely();
    long unmergedBytes = scenario.getReplica(0).getStoreStatistics().stateBytes();

    stall.end();
    scenario.cell.runFor(10 * Nanos.SECOND);
    int entryCount = scenario.shard.getLog().getEntries().size();
    scenario.cell.runFor(20 * Nanos.SECOND);

    assertThat(scenario.getReplica(0).getStoreStatistics().stateBytes()).isLessThan(unmergedBytes);
    assertThat(scenario.shard.getLog().getEntries()).hasSize(entryCount);
  }

  /** Two hostile and two correct members commit the steps, and no checkpoint names the outputs. */
  @Test
  void outputsThatNoDiskHoldsAreComputedAfterAPowerFailure() {
    Scenario scenario = new Scenario();
    Fault stall = dropCompactionVotes(scenario);
    // The random traffic alone leaves 4 to 7 steps to merge.
    for (int key = 0; key < TestMessage.KEY_COUNT; key++) {
      submitUpdate(scenario.workload.getClients().get(0), key, 64, SendOptions.DEFAULT);
    }
    scenario.runTraffic(100, 5 * Nanos.SECOND);
    scenario.cell.runFor(Nanos.SECOND);
    List.of(0, 1).forEach(scenario::compromiseReplica);
    List.of(0, 1, 4, 5, 6).forEach(slot -> scenario.getReplica(slot).getWorkerThread().pause());
    VoteEcho.install(scenario.environment, scenario.shard);
    stall.end();
    scenario.waitUntil(
        "5 steps", () -> scenario.getCoverage("COMPACTION_NEEDED_HOSTILE_VOTE") >= 5);
    long recordIndex = scenario.shard.getCompactions().getLastCommitIndex();

    Fault.combineFaults(
            Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList())
        .end();

    scenario.workload.setRate(20);
    scenario.waitUntil(
        "a checkpoint with the outputs",
        () -> scenario.shard.getLog().getCheckpoint().index() > recordIndex);
    scenario.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void throttleDelaysUpdatesButNoCommandUntilStepsCommit(boolean usesDirectVotes) {
    Scenario scenario =
        createScenario(
            usesDirectVotes ? CellSettings.DEFAULT : CellSettings.DEFAULT.withoutDirectVotes());
    Fault stall = fillBacklog(scenario);
    SimulatedClient substation = scenario.workload.getClients().get(0);
    SimulatedClient console = scenario.workload.getClients().get(2);

    submitUpdate(substation, 0, 16, SendOptions.DEFAULT);
    for (int count = 0; count < 5; count++) {
      submitUpdate(console, 0, 16, COMMAND);
      scenario.cell.runFor(Scenario.DEADLINE_NANOS);
      assertThat(console.hasPendingMessages()).isFalse();
    }
    assertThat(substation.hasPendingMessages()).isTrue();

    stall.end();
    scenario.waitForConvergence();
    assertThat(scenario.workload.getFailureCount()).isZero();
  }

  @Test
  void commandsCannotGrowTheBacklogBeyondTwiceItsLimit() {
    Scenario scenario = createScenario(CellSettings.DEFAULT);
    Fault stall = fillBacklog(scenario);
    SimulatedClient console = scenario.workload.getClients().get(2);

    int commandCount = 0;
    while (!console.hasPendingMessages() && commandCount < 32) {
      submitUpdate(console, commandCount++, MAX_BACKLOG_BYTES / 16, COMMAND);
      scenario.cell.runFor(Scenario.DEADLINE_NANOS);
    }

    assertThat(commandCount).isBetween(4, 17);
    stall.end();
    scenario.waitForConvergence();
    assertThat(scenario.workload.getFailureCount()).isZero();
  }

  @Test
  void hostileProposerCannotBypassTheThrottle() {
    Scenario scenario = createScenario(CellSettings.DEFAULT);
    RawClient client = scenario.createRawClient();
    Digest earlier =
        scenario.injectProposal(0, Faults.ALL_HOSTS, scenario.signUpdate(client, 1, 0));
    fillBacklog(scenario);

    Digest later = scenario.injectProposal(0, Faults.ALL_HOSTS, scenario.signUpdate(client, 2, 0));
    scenario.cell.runFor(Nanos.SECOND);

    assertThat(scenario.countCommits(earlier)).isOne();
    assertThat(scenario.countCommits(later)).as("commits while throttled").isZero();
  }

  @Test
  void throttledProposalsDoNotOccupyTheirProposersWindow() {
    Scenario scenario = createScenario(CellSettings.DEFAULT);
    RawClient substation = scenario.createRawClient();
    RawClient console = scenario.createHostileClient(ClientId.ofConsole(77));
    fillBacklog(scenario);
    scenario.cell.runFor(2 * Nanos.SECOND);
    for (int sequence = 1; sequence <= OrderingLimits.MAX_OPEN_BATCHES; sequence++) {
      scenario.injectProposal(0, Faults.ALL_HOSTS, scenario.signUpdate(substation, sequence, 0));
    }
    SignedRequest command =
        console.signUrgentRequest(1, 1, new Operation(Operation.Kind.LOCATE_STREAM, new byte[1]));

    Digest proposal = scenario.injectProposal(0, Faults.ALL_HOSTS, command);
    scenario.cell.runFor(Scenario.DEADLINE_NANOS / 2);

    assertThat(scenario.countCommits(proposal)).isOne();
  }

  @Test
  void commandAdmitsNoUpdateOfAnotherClientWhileThrottled() {
    Scenario scenario = createScenario(CellSettings.DEFAULT);
    RawClient substation = scenario.createRawClient();
    RawClient console = scenario.createHostileClient(ClientId.ofConsole(77));
    fillBacklog(scenario);
    SignedRequest update = scenario.signUpdate(substation, 1, 0);
    SignedRequest command = console.signUrgentRequest(1, 1, update.request().operations().get(0));

    Digest proposal = scenario.injectProposal(0, Faults.ALL_HOSTS, update, command);
    scenario.cell.runFor(Nanos.SECOND);

    assertThat(scenario.countCommits(proposal)).as("commits while throttled").isZero();
  }

  @Test
  void distantJoinerCatchesUpWhileTheGroupCompacts() {
    admitDistantJoiner(200); // It can finish between two checkpoints.
    admitDistantJoiner(400);

    assertThat(admitDistantJoiner(600).getCoverage("RESTORE_MOVED")).isPositive();
  }

  private static Scenario admitDistantJoiner(int delayMillis) {
    Scenario scenario = new Scenario();
    scenario.workload.setRate(50);
    scenario.cell.runFor(4 * Nanos.SECOND);
    Faults.delayTraffic(
        scenario.environment.getLinks().getConditions(), 4, delayMillis * Nanos.MILLISECOND);
    scenario.faults.loseReplicaDisk(0, 4, false);
    scenario.cell.runFor(Nanos.SECOND);
    SimulatedReplica joiner = scenario.getReplica(4);

    scenario.waitUntil("the same joiner's admission", () -> scenario.shard.isMember(joiner));
    return scenario;
  }

  /** A checkpoint commits each second. */
  @Test
  void joinerThatNeedsMoreThanTwoCheckpointIntervalsIsAdmittedUnderLoad() {
    assertThat(LongStream.rangeClosed(1, 8).filter(seed -> isDistantJoinerAdmitted(seed, 300, 5)))
        .as("seeds with an admission within 5 s")
        .hasSizeGreaterThanOrEqualTo(7);
  }

  @Test
  void joinerThatNeedsFourCheckpointIntervalsIsAdmittedUnderLoad() {
    assertThat(isDistantJoinerAdmitted(1, 600, 20)).isTrue();
  }

  private static boolean isDistantJoinerAdmitted(long seed, int delayMillis, int timeoutSeconds) {
    Scenario scenario = new Scenario(CellSettings.DEFAULT, seed);
    scenario.workload.setRate(50);
    scenario.cell.runFor(4 * Nanos.SECOND);
    Faults.delayTraffic(
        scenario.environment.getLinks().getConditions(), 4, delayMillis * Nanos.MILLISECOND);
    scenario.faults.loseReplicaDisk(0, 4, false);
    scenario.cell.runFor(Nanos.SECOND);

    return scenario.cell.runUntil(
        () -> scenario.shard.getLog().getView().isMember(4), timeoutSeconds * Nanos.SECOND);
  }

  private static Scenario createScenario(CellSettings settings) {
    Scenario scenario = new Scenario(settings);
    scenario.environment.setLsmOptions(LsmOptions.TINY.withMaxBacklogBytes(MAX_BACKLOG_BYTES));
    Faults.ALL_HOSTS.forEach(scenario::rebuildSlot);
    scenario.cell.runFor(Nanos.SECOND);
    return scenario;
  }

  /** Stops compaction until the result is ended, and writes until the members throttle. */
  private static Fault fillBacklog(Scenario scenario) {
    Fault stall = dropCompactionVotes(scenario);
    for (int key = 0; !scenario.getReplica(0).isWriteThrottled(); key++) {
      assertThat(key).isLessThan(TestMessage.KEY_COUNT);
      submitUpdate(scenario.workload.getClients().get(1), key, 1024, SendOptions.DEFAULT);
      scenario.cell.runFor(100 * Nanos.MILLISECOND);
    }
    return stall;
  }

  private static Fault dropCompactionVotes(Scenario scenario) {
    List<SimulatedReplica> replicas = scenario.shard.getReplicas();
    for (SimulatedReplica replica : replicas) {
      replica.setCallFilter(
          call -> scenario.shard.getCompactions().isCompactionVote(call) ? null : call);
    }
    return () -> replicas.forEach(replica -> replica.setCallFilter(call -> call));
  }

  private static void submitUpdate(
      SimulatedClient client, int key, int paddingBytes, SendOptions options) {
    client.submitMessage(
        Operation.Kind.UPDATE, TestMessage.Action.PUT, key, new byte[paddingBytes], options);
  }
}
