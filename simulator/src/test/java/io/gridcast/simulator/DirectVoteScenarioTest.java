package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.client.SendOptions;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fast path, and each way in which it hands a request to the proposers. */
class DirectVoteScenarioTest {
  private final Scenario scenario = new Scenario();

  @Test
  void lightLoadNeedsNoProposer() {
    scenario.runTraffic(80, 3 * Nanos.SECOND);

    scenario.assertTimely();
    assertThat(scenario.sumCounter(ReplicaCounter.DIRECT_VOTES)).isGreaterThan(7 * 200);
    assertThat(scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isZero();
  }

  @Test
  void proposalCarriesARequestThatReachesNoQuorum() {
    RawClient client = scenario.createRawClient();
    client.sendRequest(List.of(0, 1, 2), scenario.signUpdate(client, 1, 0));
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(client.getReplies()).hasSize(3);
    assertThat(scenario.getReplica(0).getCounter(ReplicaCounter.PROPOSED_BATCHES)).isOne();
    assertThat(scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"0,0", "65536,1"})
  void requestThatCommitsBeforeItsPredecessorIsHeldOrProposed(
      int paddingBytes, long expectedProposalCount) {
    List<SimulatedReplica> hostiles =
        List.of(scenario.compromiseReplica(5), scenario.compromiseReplica(6));
    RawClient client = scenario.createRawClient();
    SignedRequest first = scenario.signUpdate(client, 1, 0);
    SignedRequest second = scenario.signUpdate(client, 2, paddingBytes);
    Digest digest = second.digest();

    for (SimulatedReplica hostile : hostiles) {
      hostile.injectCall(scenario.createVote(digest));
    }

    client.sendRequest(List.of(0, 1), first);
    client.sendRequest(List.of(0, 1), second);
    scenario.cell.runFor(8 * Nanos.MILLISECOND);
    client.sendRequest(List.of(2, 3), first);
    scenario.cell.runFor(12 * Nanos.MILLISECOND);

    assertThat(scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES))
        .isEqualTo(expectedProposalCount);

    assertThat(scenario.countCommits(digest)).isOne();
    assertThat(client.getReplies().stream().map(ReplicaFrame.Reply::requestId).distinct())
        .containsExactly(first.getId(), second.getId());
  }

  @Test
  void twoVotersThatStopOnSlowDisksCauseNoProposal() {
    slowAllDisks();
    scenario.faults.pauseReplica(0, 0);
    scenario.faults.pauseReplica(0, 1);

    scenario.runTraffic(50, 2 * Nanos.SECOND);

    scenario.assertTimely();
    assertThat(scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isZero();
  }

  @Test
  void requestThatOvertakesItsPredecessorOnTheLinksNeedsNoProposal() {
    RawClient client = scenario.createRawClient();
    SignedRequest first = scenario.signUpdate(client, 1, 0);
    client.sendRequest(Faults.ALL_HOSTS, scenario.signUpdate(client, 2, 0));
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);
    client.sendRequest(Faults.ALL_HOSTS, first);
    scenario.cell.runFor(10 * Nanos.MILLISECOND);

    assertThat(client.getReplies()).hasSize(2 * Thresholds.SLOT_COUNT);
    assertThat(scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isZero();
  }

  @Test
  void requestsThatNeverCommitLeaveTallyRoomForOtherClientsAndCommands() {
    SimulatedReplica voter = scenario.getReplica(0);
    scenario.faults.partitionLinks(List.of(3, 4, 5, 6));
    long initialVoteCount = voter.getCounter(ReplicaCounter.DIRECT_VOTES);
    List<Long> voteCounts = new ArrayList<>();
    for (int index = 0; index < 124; index++) {
      RawClient client = scenario.createHostileClient(ClientId.ofSubstation(100 + index));
      for (int session = 1; session <= 6; session++) {
        client.sendRequest(List.of(0), client.signRequest(session, 1));
      }
      scenario.cell.runFor(10 * Nanos.MILLISECOND);
      voteCounts.add(voter.getCounter(ReplicaCounter.DIRECT_VOTES) - initialVoteCount);
    }
    scenario
        .workload
        .getClients()
        .get(2)
        .submitMessage(
            Operation.Kind.UPDATE,
            TestMessage.Action.PUT,
            0,
            new byte[0],
            SendOptions.DEFAULT.withUrgent(true));
    scenario.cell.runFor(10 * Nanos.MILLISECOND);

    assertThat(voteCounts).startsWith(4L, 8L).endsWith(479L);
    assertThat(voter.getCounter(ReplicaCounter.DIRECT_VOTES) - initialVoteCount).isEqualTo(480);
  }

  @Test
  void requestsThatNeverCommitDoNotGrowTheBatchLogOfAnIdleGroup() {
    SimulatedReplica voter = scenario.getReplica(0);
    long initialVoteCount = voter.getCounter(ReplicaCounter.DIRECT_VOTES);
    Operation message = new Operation(Operation.Kind.MULTICAST, new byte[65_536]);
    for (int index = 0; index < 150; index++) {
      RawClient client = scenario.createHostileClient(ClientId.ofSubstation(700 + 7 * index));
      SignedRequest valid = client.signRequest(1, 1, message, message, message, message);
      client.sendRequest(
          List.of(0),
          new SignedRequest(
              valid.request(), valid.body(), valid.digest(), new byte[Signer.SIGNATURE_BYTES]));
      scenario.cell.runFor(20 * Nanos.MILLISECOND);
    }

    assertThat(voter.getCounter(ReplicaCounter.DIRECT_VOTES) - initialVoteCount)
        .as("32 MiB in batches of 256 KiB")
        .isBetween(120L, 132L);
    scenario.sendMessages(10);
    scenario.assertTimely();
  }

  @Test
  void requestThatIsPendingAtASwitchWaitsForNoTimeoutOrHedge() {
    Scenario switching = new Scenario(CellSettings.DEFAULT.withMaxDirectRequestsPerSecond(10));
    RawClient client = switching.createRawClient();
    RawClient other = switching.createRawClient(1);
    client.sendRequest(Faults.ALL_HOSTS, switching.signUpdate(client, 1, 0));
    other.sendRequest(Faults.ALL_HOSTS, switching.signUpdate(other, 1, 0));
    switching.cell.runFor(300 * Nanos.MILLISECOND);

    // It has too few direct votes when two more requests make the group busy.
    client.sendRequest(List.of(0, 1, 2), switching.signUpdate(client, 2, 0));
    other.sendRequest(Faults.ALL_HOSTS, switching.signUpdate(other, 2, 0));
    other.sendRequest(Faults.ALL_HOSTS, switching.signUpdate(other, 3, 0));
    switching.cell.runFor(10 * Nanos.MILLISECOND);
    assertThat(client.getReplies()).hasSize(2 * Thresholds.SLOT_COUNT);

    // Its first 3 proposers lack it when the next request ends the busy period.
    switching.cell.runFor(300 * Nanos.MILLISECOND);
    client.sendRequest(List.of(3, 4, 5, 6), switching.signUpdate(client, 3, 0));
    other.sendRequest(Faults.ALL_HOSTS, switching.signUpdate(other, 4, 0));
    switching.cell.runFor(10 * Nanos.MILLISECOND);
    assertThat(client.getReplies()).hasSize(3 * Thresholds.SLOT_COUNT);
  }

  private void slowAllDisks() {
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      scenario.faults.slowDisk(host, 3 * Nanos.MILLISECOND);
    }
    scenario.runTraffic(50, Nanos.SECOND);
  }
}
