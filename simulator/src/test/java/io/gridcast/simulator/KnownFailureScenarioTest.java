package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.simulator.attack.AttackSchedule;
import io.gridcast.simulator.attack.RandomHostileClient;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SimulatedLink;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Failures reported against similar systems. journal/simulator-design.md lists them by number. */
class KnownFailureScenarioTest {
  private static final Digest PROBE = Digest.compute(new byte[] {1});

  @Test
  void longPausedReplicaCostsItsPeersNoMemoryAndCatchesUp() {
    Scenario scenario = new Scenario();
    Fault pause = scenario.faults.pauseHost(3);
    scenario.runTraffic(100, 40 * Nanos.SECOND);
    scenario.cell.checkResources();
    pause.end();

    scenario.waitForConvergence();

    scenario.assertTimely();
    scenario.cell.checkResources();
  }

  @Test
  void cuttingOffOneReplicaDoesNotStopTheGroup() {
    Scenario scenario = new Scenario();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      Fault partition = scenario.faults.partitionLinks(List.of(slot));
      scenario.runTraffic(40, Nanos.SECOND);
      scenario.assertTimely();
      partition.end();
      scenario.waitForConvergence();
    }
  }

  @Test
  void recoveringReplicaBelievesNoFalseStateHoweverEarlyOrLateItComes() {
    Scenario scenario = new Scenario();
    AttackSchedule attacker = new AttackSchedule(scenario.environment, scenario.shard);
    List.of(0, 1).forEach(scenario::rebuildSlot);
    scenario.runTraffic(200, 2 * Nanos.SECOND);
    List<Attack> corruption = List.of(Attack.createDefault(AttackKind.CORRUPT_STATE));
    List.of(0, 1)
        .forEach(slot -> attacker.compromiseReplica(scenario.getReplica(slot), corruption));
    Faults.delayTraffic(scenario.environment.getLinks().getConditions(), 1, 2 * Nanos.MILLISECOND);

    scenario.rebuildSlot(6);
    scenario.sendMessages(50);
    scenario.cell.runFor(Nanos.SECOND);

    assertThat(attacker.countActions(AttackKind.CORRUPT_STATE)).isPositive();
    assertThat(scenario.getReplica(6).getStoreStatistics().rejectedCount()).isPositive();
    assertThat(scenario.getReplica(6).isCurrent()).isTrue();
  }

  @Test
  void requestIsNotRunAgainByReplicasThatGotTheirSessionsByTransfer() {
    Scenario scenario = new Scenario();
    RawClient client = scenario.createRawClient();
    SignedRequest request = scenario.signUpdate(client, 1, 0);
    client.sendRequest(Faults.ALL_HOSTS, request);
    scenario.runTraffic(20, 3 * Nanos.SECOND);
    Faults.ALL_HOSTS.forEach(scenario::rebuildSlot);
    scenario.waitForConvergence();
    assertThat(scenario.getReplica(6).getStoreStatistics().fetchedBytes()).isPositive();
    int replyCount = client.getReplies().size();

    client.sendRequest(Faults.ALL_HOSTS, request);
    scenario.cell.runFor(Nanos.SECOND);

    assertThat(client.getReplies()).hasSize(replyCount + Thresholds.SLOT_COUNT);
    assertThat(client.getReplies().stream().map(ReplicaFrame.Reply::logIndex).distinct())
        .hasSize(1);
  }

  @Test
  void decidedBatchThatIsProposedAgainIsNotAppliedAgain() {
    Scenario scenario = new Scenario();
    RawClient client = scenario.createRawClient();
    SignedRequest request = scenario.signUpdate(client, 1, 0);

    client.sendRequest(List.of(0), request);
    scenario.waitUntil("the first commit", () -> !client.getReplies().isEmpty());

    Digest digest =
        scenario.injectProposal(
            6, Faults.ALL_HOSTS, request, scenario.signUpdate(scenario.createRawClient(6), 1, 0));
    scenario.waitUntil("the second commit", () -> scenario.countCommits(digest) == 1);
    scenario.sendMessages(10);

    // After a void, the tally accepts the same digest again.
    scenario.rebuildSlot(5);
    // The voters stay under the checker's observation, since clients accept any 3 of their answers.
    WormholeCall.Vote vote = scenario.createVote(digest);
    List.of(0, 1, 2, 3).forEach(slot -> scenario.getReplica(slot).injectCall(vote));
    scenario.cell.runFor(200 * Nanos.MILLISECOND);
    assertThat(scenario.countCommits(digest)).isEqualTo(2);
    scenario.sendMessages(10);

    assertThat(client.getReplies()).hasSize(1);
  }

  /** The test casts votes for more than 2 members, so that only the tally stands in the way. */
  @Test
  void votesOfDifferentViewsAreNotCombined() {
    Scenario scenario = new Scenario();
    WormholeCall.Vote firstVote = scenario.createVote(PROBE);
    castVotes(scenario, List.of(0, 1, 2), firstVote);
    scenario.compromiseReplica(6);
    scenario.rebuildSlot(5);
    WormholeCall.Vote secondVote = scenario.createVote(PROBE);

    castVotes(scenario, List.of(3), firstVote);
    castVotes(scenario, List.of(4), secondVote);
    assertThat(scenario.countCommits(PROBE)).isZero();

    castVotes(scenario, List.of(0, 1, 2), secondVote);
    assertThat(scenario.countCommits(PROBE)).isOne();
  }

  @Test
  void votesOfJoinersAndOfOtherInstancesAreNotCombined() {
    Scenario scenario = new Scenario();
    scenario.runTraffic(20, 2 * Nanos.SECOND);
    scenario.faults.partitionLinks(List.of(5));
    scenario.faults.loseReplicaDisk(0, 5, false);
    scenario.waitUntil(
        "a joiner",
        () -> scenario.shard.getLog().getView().slots().get(5).state() == Member.State.JOINING);
    WormholeCall.Vote vote = scenario.createVote(PROBE);

    castVotes(scenario, List.of(0, 1, 2, 5), vote);
    castVotes(
        scenario,
        List.of(3),
        new WormholeCall.Vote(vote.viewNumber(), vote.checkpointIndex() + 1, PROBE));
    castVotes(scenario, List.of(4), scenario.createVote(Digest.ZERO));
    assertThat(scenario.countCommits(PROBE)).isZero();

    castVotes(scenario, List.of(6), vote);
    assertThat(scenario.countCommits(PROBE)).isOne();
  }

  @Test
  void floodingAndFaultyClientGetsNoReplicaExcluded() {
    Scenario scenario = new Scenario();
    long view = scenario.shard.getLog().getView().number();
    RandomHostileClient attacker =
        new RandomHostileClient(scenario.environment, scenario.group, 600);

    scenario.runTraffic(20, 12 * Nanos.SECOND);

    assertThat(attacker.getReplyCount()).isPositive();
    assertThat(scenario.shard.getLog().getView().number()).isEqualTo(view);
    scenario.assertTimely();
  }

  @Test
  void silentlyDamagedStateIsDetectedAndRepaired() {
    Scenario scenario = new Scenario();
    scenario.runTraffic(100, 3 * Nanos.SECOND);
    SimulatedReplica damaged = scenario.getReplica(2);

    scenario.faults.damageReplicaDisk(0, 2, 500);
    scenario.waitForSuccessor(damaged);

    assertThat(scenario.getCoverage("DAMAGE_DETECTED")).isOne();
    assertThat(scenario.getReplica(2).getStoreStatistics().fetchedBytes()).isPositive();
    scenario.sendMessages(100);
    scenario.waitForConvergence();
  }

  @Test
  void twoGroupsRebuildOnOneHostAtOnce() {
    Scenario scenario = new Scenario(CellSettings.DEFAULT.withShardCount(2));
    scenario.workload.setRate(100);
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      scenario.faults.orderRebuild(slot, 0, slot);
      scenario.faults.orderRebuild(slot, 1, slot);
      long expectedCount = 2L * (slot + 1);
      scenario.waitUntil(
          "both rebuilds", () -> scenario.getCoverage("REBUILD_ORDERED") == expectedCount);
    }

    scenario.waitForConvergence();

    scenario.assertTimely();
  }

  @Test
  void peerThatStopsReadingGetsBoundedQueuesAndStallsNobody() {
    Scenario scenario = new Scenario();
    SimulatedReplica proposer = scenario.getReplica(0);
    SimulatedReplica reader = scenario.compromiseReplica(6);
    scenario
        .environment
        .getLinks()
        .getLinks(reader.getProcess())
        .forEach(link -> link.setReading(false));
    RawClient client = scenario.createRawClient();
    scenario.workload.setRate(50);
    int peakQueuedBytes = 0;

    for (int sequence = 1; sequence <= 100; sequence++) {
      client.sendRequest(List.of(0), scenario.signUpdate(client, sequence, 60_000));
      scenario.cell.runFor(10 * Nanos.MILLISECOND);
      for (SimulatedLink link : scenario.environment.getLinks().getLinks(proposer.getProcess())) {
        peakQueuedBytes = Math.max(peakQueuedBytes, link.getQueuedBytes());
      }
    }
    scenario.workload.setRate(0);

    scenario.assertTimely();
    assertThat(client.getReplies()).hasSize(100);
    assertThat(peakQueuedBytes).as("of 6 MB proposed").isBetween(1_000_000, 3_000_000);
  }

  @Test
  void secondHelloAndSecondVoteAreNotCounted() {
    Scenario scenario = new Scenario();
    View view = scenario.shard.getLog().getView();
    WormholeCall.Vote vote = scenario.createVote(PROBE);

    for (int slot : List.of(0, 1)) {
      castVotes(scenario, List.of(slot), vote);
      scenario
          .getReplica(slot)
          .injectCall(
              new WormholeCall.Hello(scenario.environment.getKeys().createSigner().getKey(), 0));
      castVotes(scenario, List.of(slot, slot), vote);
    }

    assertThat(scenario.countCommits(PROBE)).isZero();
    assertThat(scenario.shard.getLog().getView()).isEqualTo(view);
  }

  @Test
  void replicaWithNothingToCatchUpOnStillProposesAndVotes() {
    Scenario scenario = new Scenario();
    scenario.sendMessages(50);
    for (int restart = 0; restart < 2; restart++) {
      SimulatedReplica predecessor = scenario.getReplica(0);
      predecessor.kill();
      scenario.waitForSuccessor(predecessor);
    }
    scenario.cell.runFor(Nanos.SECOND);
    List.of(4, 5, 6).forEach(slot -> scenario.faults.pauseReplica(0, slot));
    RawClient client = scenario.createRawClient();

    client.sendRequest(List.of(0), scenario.signUpdate(client, 1, 0));
    scenario.sendMessages(50);

    scenario.assertTimely();
    assertThat(client.getReplies()).hasSize(1);
    assertThat(scenario.getReplica(0).getCounter(ReplicaCounter.PROPOSED_BATCHES)).isPositive();
  }

  @Test
  void joinerFinishesAlthoughNewCheckpointsKeepCommitting() {
    Scenario scenario = new Scenario();
    scenario.runTraffic(200, 2 * Nanos.SECOND);
    scenario.workload.setRate(50);
    Fault outage = scenario.faults.partitionLinks(List.of(4));
    Faults.delayTraffic(
        scenario.environment.getLinks().getConditions(), 4, 100 * Nanos.MILLISECOND);
    scenario.faults.loseReplicaDisk(0, 4, false);
    scenario.cell.runFor(Nanos.SECOND);
    SimulatedReplica joiner = scenario.getReplica(4);
    long initialCount = scenario.getCoverage("CHECKPOINT_COMMITTED");
    scenario.cell.runFor(30 * Nanos.SECOND);

    outage.end();

    scenario.waitUntil("the same joiner's admission", () -> scenario.shard.isMember(joiner));
    assertThat(scenario.getCoverage("CHECKPOINT_COMMITTED")).isGreaterThan(initialCount + 25);
  }

  @Test
  void replicaThatHearsNoPeerKeepsWaitingForItsBatches() {
    Scenario scenario = new Scenario();
    scenario.runTraffic(50, 2 * Nanos.SECOND);
    scenario.cell.runFor(3 * Nanos.SECOND);
    Fault outage = scenario.faults.partitionLinks(List.of(4));
    scenario.faults.killReplica(0, 4);
    scenario.runTraffic(50, Nanos.SECOND);
    SimulatedReplica joiner = scenario.getReplica(4);
    scenario.runTraffic(50, 10 * Nanos.SECOND);

    outage.end();

    scenario.waitUntil("the same joiner's admission", () -> scenario.shard.isMember(joiner));
  }

  @Test
  void checkpointThatTakesSecondsDelaysNoClient() {
    Scenario scenario = new Scenario();
    scenario.sendMessages(200);
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
    long initialCount = scenario.getCoverage("CHECKPOINT_COMMITTED");
    List<Fault> stalls =
        scenario.shard.getReplicas().stream()
            .map(replica -> Faults.pauseProcess(replica.getWorkerThread()))
            .toList();

    scenario.runTraffic(100, 1500 * Nanos.MILLISECOND);

    scenario.assertTimely();
    assertThat(scenario.getCoverage("CHECKPOINT_COMMITTED")).isEqualTo(initialCount);
    stalls.forEach(Fault::end);
    scenario.waitUntil(
        "the checkpoint", () -> scenario.getCoverage("CHECKPOINT_COMMITTED") > initialCount);
  }

  private static void castVotes(Scenario scenario, List<Integer> slots, WormholeCall.Vote vote) {
    slots.forEach(slot -> scenario.compromiseReplica(slot).injectCall(vote));
    scenario.cell.runFor(200 * Nanos.MILLISECOND);
  }
}
