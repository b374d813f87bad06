package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.simulator.attack.Impostors;
import io.gridcast.simulator.check.MembershipChecker;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.NetworkConditions;
import io.gridcast.simulator.runtime.SimulatedLink;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.storage.LsmOptions;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RebuildScenarioTest {
  private static final long INTERVAL_MILLIS = 1500;
  private static final CellSettings SCHEDULED =
      CellSettings.DEFAULT.withRebuildIntervalMillis(INTERVAL_MILLIS);

  /** Seven intervals and the deadline, which is a third of one. */
  private static final long EXPOSURE_BOUND_NANOS =
      (7 * INTERVAL_MILLIS + INTERVAL_MILLIS / 3) * Nanos.MILLISECOND;

  @Test
  void threeRebuildsOfEverySlotUnderLoadLoseNothingAndRepeatNothing() {
    Scenario scenario = new Scenario(SCHEDULED);
    RawClient client = scenario.createRawClient();
    SignedRequest oldRequest = scenario.signUpdate(client, 1, 0);
    client.sendRequest(Faults.ALL_HOSTS, oldRequest);
    scenario.workload.setRate(60);

    scenario.waitUntil(
        "three rounds",
        () ->
            Faults.ALL_HOSTS.stream()
                .allMatch(
                    slot -> scenario.shard.getMembership().getFinishedRebuildCount(slot) >= 3));
    int replyCount = client.getReplies().size();
    client.sendRequest(Faults.ALL_HOSTS, oldRequest);
    // Each result is a hash chain over every message since the first, which the checker recomputes.
    scenario.sendMessages(50);
    scenario.waitForConvergence();

    scenario.assertTimely();
    assertThat(scenario.group.getHistory().getAcknowledgedCount()).isGreaterThan(1500);
    assertThat(client.getReplies()).hasSizeGreaterThanOrEqualTo(replyCount + Thresholds.QUORUM);
    assertThat(client.getReplies().stream().map(ReplicaFrame.Reply::logIndex).distinct())
        .hasSize(1);
  }

  @Test
  void otherSlotsAreRebuiltOnTimeWithOneHostDeadForGood() {
    Scenario scenario = new Scenario(SCHEDULED);
    scenario.faults.cutPower(2, 0);

    assertOthersRebuiltOnTime(scenario, 2);
  }

  @Test
  void otherSlotsAreRebuiltOnTimeWithJoinerThatNeverFinishes() {
    Scenario scenario = new Scenario(SCHEDULED);
    scenario.faults.stallJoiners(0, 2);

    assertOthersRebuiltOnTime(scenario, 2);
    assertThat(scenario.shard.getMembership().getFinishedRebuildCount(2)).isZero();
  }

  @Test
  void coordinatorThatResumesWithAWrongClockDoesNotStopTheSchedule() {
    Scenario scenario = new Scenario(SCHEDULED);
    int coordinator = scenario.cell.findCoordinator().orElseThrow().getIndex();
    List<Fault> pauses = Faults.ALL_HOSTS.stream().map(scenario.faults::pauseHost).toList();
    scenario.cell.runFor(2 * Nanos.SECOND);
    scenario.faults.skewClock(coordinator, TimeUnit.HOURS.toMicros(1));
    long rebuildCount = scenario.getCoverage("REBUILD_PLANNED");

    pauses.forEach(Fault::end);
    scenario.runTraffic(20, 4 * INTERVAL_MILLIS * Nanos.MILLISECOND);

    assertThat(scenario.getCoverage("REBUILD_PLANNED")).isGreaterThanOrEqualTo(rebuildCount + 3);
  }

  @Test
  void wipeDoesNotDestroyTheLastCopyOfABatch() {
    Scenario scenario = new Scenario(CellSettings.DEFAULT.withoutDirectVotes());
    RawClient client = scenario.createRawClient(2);
    client.sendRequest(List.of(2), scenario.signUpdate(client, 1, 0));
    scenario.sendMessages(10);

    SignedRequest request = scenario.signUpdate(client, 2, 0);
    Digest digest = scenario.createProposal(2, request).digest();

    Fault partition = scenario.faults.partitionLinks(List.of(4, 5, 6));
    client.sendRequest(List.of(2), request);
    scenario.waitUntil("the commit", () -> scenario.countCommits(digest) == 1);

    SimulatedReplica lastHolder = scenario.getReplica(2);
    scenario.faults.orderRebuild(2, 0, 2);
    scenario.waitUntil("the wipe", () -> !lastHolder.getProcess().isAlive());
    assertThat(scenario.countCommits(digest)).isOne();

    // Two of the four voters were hostile and stored nothing, and one loses its disk.
    List.of(0, 1, 3).forEach(slot -> scenario.faults.loseReplicaDisk(0, slot, false));
    scenario.environment.getLinks().resetLinks(scenario.environment.getMachine(2), () -> true);
    partition.end();

    scenario.waitForConvergence();
  }

  @Test
  void wipeDoesNotDestroyTheLastCopyOfACheckpoint() {
    // The laggards would get direct batches from the clients, and compute the checkpoint.
    Scenario scenario = new Scenario(CellSettings.DEFAULT.withoutDirectVotes());
    scenario.sendMessages(10);
    Fault partition = scenario.faults.partitionLinks(List.of(4, 5, 6));
    scenario.runTraffic(50, 3200 * Nanos.MILLISECOND); // The other four commit checkpoints.
    SimulatedReplica lastHolder = scenario.getReplica(2);

    scenario.faults.orderRebuild(2, 0, 2);
    scenario.waitUntil("the wipe", () -> !lastHolder.getProcess().isAlive());
    List.of(0, 1, 3).forEach(slot -> scenario.faults.loseReplicaDisk(0, slot, false));
    partition.end();

    scenario.waitForConvergence();
  }

  @Test
  void votersKeepABatchWhoseDirectVoteFollowsAnUnappliedCheckpoint() {
    commitBatchAfterTruncation(true);
  }

  @Test
  void votersKeepAProposalWhoseVoteFollowsAnUnappliedCheckpoint() {
    commitBatchAfterTruncation(false);
  }

  private static void commitBatchAfterTruncation(boolean isDirect) {
    // Large tables start no merge, whose record would keep the segment that must be released.
    Scenario scenario =
        new Scenario(
            CellSettings.DEFAULT,
            1,
            false,
            tiny ->
                new LsmOptions(
                    tiny.blockBytes(), tiny.pieceBytes(), 1 << 20, 8, 4, tiny.maxBacklogBytes()));
    List<Integer> voters = List.of(1, 2, 3);
    List<Integer> others = List.of(0, 4, 5, 6);
    SimulatedReplica hostile = scenario.compromiseReplica(4);
    RawClient client = scenario.createRawClient();
    client.sendRequest(List.of(0), scenario.signUpdate(client, 1, 10_000)); // Fills a segment.
    // The rest must fit one checkpoint interval, whenever the cell has finished its start.
    scenario.cell.runFor(
        2100 * Nanos.MILLISECOND - scenario.environment.getNowNanos() % Nanos.SECOND);

    // The voters learn of a checkpoint, but lack the batch before it, so they truncate later.
    NetworkConditions conditions = scenario.environment.getLinks().getConditions();
    Fault block = Faults.blockTraffic(conditions, others, voters);

    long checkpointCount = scenario.getCoverage("CHECKPOINT_COMMITTED");
    client.sendRequest(others, scenario.signUpdate(client, 2, 10_000));
    scenario.waitUntil(
        "the checkpoint", () -> scenario.getCoverage("CHECKPOINT_COMMITTED") > checkpointCount);
    scenario.cell.runFor(5 * Nanos.MILLISECOND);

    // This batch fills a segment that holds no committed one. Applying the other body closes it.
    SignedRequest request = scenario.signUpdate(client, 2, 10_000);
    Digest digest = isDirect ? request.digest() : scenario.injectProposal(3, voters, request);
    if (isDirect) {
      client.sendRequest(voters, request);
    } else {
      scenario.getReplica(3).injectCall(scenario.createVote(digest));
    }
    scenario.cell.runFor(60 * Nanos.MILLISECOND);
    block.end();
    scenario.cell.runFor(400 * Nanos.MILLISECOND);
    // This one overwrites the segment, if that has been released.
    client.sendRequest(Faults.ALL_HOSTS, scenario.signUpdate(client, 3, 10_000));
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
    assertThat(List.of(1, 2)).allMatch(slot -> scenario.getReplica(slot).isCurrent());
    assertThat(scenario.countCommits(digest)).isZero();

    // The fourth vote commits the batch, and the voters lose their memory before they learn of it.
    voters.forEach(slot -> scenario.faults.pauseReplica(0, slot));
    hostile.injectCall(scenario.createVote(digest));
    scenario.waitUntil("the commit", () -> scenario.countCommits(digest) == 1);
    voters.forEach(slot -> scenario.faults.killReplica(0, slot));
    scenario.faults.killReplica(0, 4);

    scenario.waitForConvergence();
  }

  @Test
  void joinerDoesNotAccuseTheSuccessorOfALyingSource() {
    AttackedGroup shard = new AttackedGroup(true);
    Scenario scenario = shard.scenario;
    scenario.sendMessages(400);
    shard.startAttack(List.of(0), Attack.createDefault(AttackKind.CORRUPT_STATE));
    SimulatedReplica predecessor = scenario.getReplica(3);
    scenario.faults.loseReplicaDisk(0, 3, false);
    scenario.waitForSuccessor(predecessor);
    assertThat(shard.countActions(AttackKind.CORRUPT_STATE)).isPositive();

    // The transfer thread discards its report when it handles the view, so a tick must come first.
    SimulatedProcess transferThread = scenario.getReplica(3).getTransferThread();
    transferThread.pause();
    SimulatedReplica liar = scenario.getReplica(0);
    scenario.faults.killReplica(0, 0);
    scenario.waitForSuccessor(liar);
    long accusationCount = scenario.getReplica(3).getCounter(ReplicaCounter.ACCUSATIONS);
    scenario.cell.runFor(Nanos.SECOND);
    transferThread.resume();
    scenario.cell.runFor(3 * Nanos.SECOND);

    assertThat(scenario.getReplica(3).getCounter(ReplicaCounter.REJECTED_STATE)).isPositive();
    assertThat(scenario.getReplica(3).getCounter(ReplicaCounter.ACCUSATIONS))
        .as("accusations")
        .isEqualTo(accusationCount);
  }

  @Test
  void joinerFinishesWhenNoMemberKeepsItsCheckpoint() {
    Scenario scenario = new Scenario();
    scenario.sendMessages(400);
    Fault stall = scenario.faults.stallJoiners(0, 3);
    long incarnation = scenario.getReplica(3).getIncarnation();
    scenario.faults.loseReplicaDisk(0, 3, false);
    // Each of the two join timeouts doubles the next.
    for (int count = 1; count <= 3; count++) {
      long expectedIncarnation = incarnation + count;
      if (count == 3) {
        // The second join timeout alone equals the timeout of waitUntil, and a start follows it.
        scenario.cell.runFor(Nanos.SECOND);
      }
      scenario.waitUntil(
          "the joiner",
          () -> {
            Member member = scenario.shard.getLog().getView().slots().get(3);
            return member.state() == Member.State.JOINING
                && member.incarnation() >= expectedIncarnation;
          });
    }
    SimulatedReplica joiner = scenario.getReplica(3);
    scenario.runTraffic(50, 3 * Nanos.SECOND);
    for (int slot : List.of(0, 1, 2, 4, 5, 6)) {
      SimulatedReplica member = scenario.getReplica(slot);
      scenario.faults.loseReplicaDisk(0, slot, false);
      scenario.waitForSuccessor(member);
    }
    stall.end();

    scenario.cell.runFor(5 * Nanos.SECOND);
    assertThat(scenario.shard.isMember(joiner)).as("admission before the join timeout").isTrue();
  }

  @Test
  void clientThatHearsOnlyFromOldIncarnationsAcceptsNothing() {
    Scenario scenario = new Scenario();
    Impostors impostors = new Impostors(scenario.environment, scenario.shard);
    SimulatedClient victim = scenario.workload.getClients().get(0);
    scenario.sendMessages(20);
    scenario.shard.getReplicas().forEach(impostors::stealKey);
    Fault pause = Faults.pauseProcess(victim.getProcess());
    Faults.ALL_HOSTS.forEach(scenario::rebuildSlot);
    Fault interception = impostors.interceptClient(victim);
    scenario.cell.runFor(Budgets.LEASE_NANOS);
    pause.end();
    int resultCount = victim.getResultCount();

    scenario.workload.submitMessage(victim);
    scenario.cell.runFor(5 * Nanos.SECOND);
    victim.restartProcess();
    scenario.workload.submitMessage(victim);
    scenario.cell.runFor(5 * Nanos.SECOND);

    assertThat(impostors.getForgedFrameCount()).isPositive();
    assertThat(victim.getResultCount()).isEqualTo(resultCount);
    assertThat(victim.getStatus().leased()).isFalse();
    interception.end();
    scenario.waitUntil("a lease from the real members", () -> victim.getStatus().leased());
  }

  @Test
  void membersNeitherAnswerNorServeStateToOldKeys() {
    Scenario scenario = new Scenario();
    Impostors impostors = new Impostors(scenario.environment, scenario.shard);
    List<SimulatedLink> answeredLinks = new ArrayList<>();
    scenario.cell.addFrameObserver(
        (link, frame) -> {
          if (link.getRemoteProcess().getMachine().getIndex() == Environment.ATTACKER_MACHINE) {
            answeredLinks.add(link);
          }
        });
    impostors.stealKey(scenario.getReplica(6));
    impostors.contactMembers();
    scenario.cell.runFor(3 * Nanos.SECOND);
    assertThat(answeredLinks)
        .as("answers to a member's key")
        .extracting(link -> link.getAddress().port())
        .contains(0, 1);
    scenario.rebuildSlot(6);
    answeredLinks.clear();

    impostors.contactMembers();
    scenario.cell.runFor(5 * Nanos.SECOND);

    assertThat(answeredLinks).isEmpty();
  }

  @Test
  void memberCutOffFromTheLogStopsServingOldKeysAfterItsLease() {
    Scenario scenario = new Scenario();
    Impostors impostors = new Impostors(scenario.environment, scenario.shard);
    Set<Integer> servingPorts = new HashSet<>();
    scenario.cell.addFrameObserver(
        (link, frame) -> {
          if (link.getRemoteProcess().getMachine().getIndex() == Environment.ATTACKER_MACHINE) {
            servingPorts.add(link.getAddress().port());
          }
        });
    scenario.sendMessages(20);
    impostors.stealKey(scenario.getReplica(6));
    SimulatedReplica staleMember = scenario.getReplica(0);
    scenario.faults.partitionControlChannel(List.of(0));
    long expiryNanos = scenario.environment.getScheduler().getNowNanos() + Budgets.LEASE_NANOS;
    scenario.rebuildSlot(6);
    impostors.contactMembers();
    scenario.cell.runFor(Nanos.SECOND);
    Set<Integer> portsWithinLease = Set.copyOf(servingPorts);

    scenario.cell.runFor(expiryNanos - scenario.environment.getScheduler().getNowNanos());
    servingPorts.clear();
    impostors.contactMembers();
    scenario.cell.runFor(5 * Nanos.SECOND);

    assertThat(scenario.getReplica(0)).as("the cut-off member still runs").isSameAs(staleMember);
    assertThat(List.of(portsWithinLease, servingPorts))
        .as("ports that answer within the lease, and after it")
        .containsExactly(Set.of(0), Set.of());
  }

  @Test
  void memberWithoutALeaseSendsNoProposalUntilItsRenewal() {
    Scenario scenario = new Scenario(CellSettings.DEFAULT.withoutDirectVotes());
    RawClient client = scenario.createRawClient(2);
    List<PeerFrame> frames = new ArrayList<>();
    scenario.cell.addFrameObserver(
        (link, frame) -> {
          if (link.getAddress().port() == 0
              && link.getLocalKey().equals(scenario.getReplica(2).getKey())
              && link.getRemoteProcess().equals(scenario.getReplica(6).getProcess())) {
            frames.add(Decoder.decode(frame, PeerFrame::readFrom));
          }
        });
    List<Fault> partitions =
        Faults.ALL_HOSTS.stream()
            .map(host -> scenario.faults.partitionControlChannel(List.of(host)))
            .toList();
    scenario.cell.runFor(Budgets.LEASE_NANOS);

    client.sendRequest(List.of(2), scenario.signUpdate(client, 1, 0));
    scenario.cell.runFor(Nanos.SECOND);
    assertThat(frames).isNotEmpty().noneMatch(PeerFrame.Proposal.class::isInstance);

    partitions.forEach(Fault::end);
    scenario.cell.runFor(2 * Nanos.SECOND);
    assertThat(frames).anyMatch(PeerFrame.Proposal.class::isInstance);
  }

  private static void assertOthersRebuiltOnTime(Scenario scenario, int failedSlot) {
    List<Integer> others = Faults.exclude(Faults.ALL_HOSTS, List.of(failedSlot));
    MembershipChecker membership = scenario.shard.getMembership();
    scenario.workload.setRate(20);
    scenario.waitUntil(
        "three rounds",
        () -> {
          others.forEach(slot -> membership.checkExposure(slot, EXPOSURE_BOUND_NANOS));
          return others.stream().allMatch(slot -> membership.getFinishedRebuildCount(slot) >= 3);
        });
    scenario.workload.setRate(0);
    scenario.assertTimely();
    assertThat(scenario.getCoverage("OVERDUE")).isPositive();
  }
}
