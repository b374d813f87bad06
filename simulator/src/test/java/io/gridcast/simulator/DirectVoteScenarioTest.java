package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The fast path, and each way in which it hands a request to the proposers. */
class DirectVoteScenarioTest {
  private final Scenario scenario = new Scenario();

  @Test
  void lightLoadNeedsNoProposer() {
    scenario.runTraffic(80, 3 * Nanos.SECOND);

    scenario.assertTimely();
    assertThat(sumCounter(ReplicaCounter.DIRECT_VOTES)).isGreaterThan(7 * 200);
    assertThat(sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isZero();
  }

  @Test
  void proposalCarriesARequestThatReachesNoQuorum() {
    RawClient client = scenario.createRawClient();
    client.sendRequest(List.of(0, 1, 2), scenario.signUpdate(client, 1, 0));
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(client.getReplies()).hasSize(3);
    assertThat(scenario.getReplica(0).getCounter(ReplicaCounter.PROPOSED_BATCHES)).isOne();
    assertThat(sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isOne();
  }

  @Test
  void proposalRepeatsARequestThatHostileVotersCommitBeforeItsPredecessor() {
    List<SimulatedReplica> hostiles =
        List.of(scenario.compromiseReplica(5), scenario.compromiseReplica(6));
    RawClient client = scenario.createRawClient();
    SignedRequest first = scenario.signUpdate(client, 1, 0);
    SignedRequest second = scenario.signUpdate(client, 2, 0);
    Digest digest = second.digest();

    for (SimulatedReplica hostile : hostiles) {
      hostile.injectCall(scenario.createVote(digest));
    }

    client.sendRequest(List.of(0, 1), first);
    client.sendRequest(List.of(0, 1), second);
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(scenario.countCommits(digest)).isOne();
    assertThat(client.getReplies().stream().map(ReplicaFrame.Reply::requestDigest).distinct())
        .containsExactly(first.digest(), second.digest());
  }

  @Test
  void twoVotersThatStopOnSlowDisksCauseNoProposal() {
    slowAllDisks();
    scenario.faults.pauseReplica(0, 0);
    scenario.faults.pauseReplica(0, 1);

    scenario.runTraffic(50, 2 * Nanos.SECOND);

    scenario.assertTimely();
    assertThat(sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isZero();
  }

  private void slowAllDisks() {
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      scenario.faults.slowDisk(host, 3 * Nanos.MILLISECOND);
    }
    scenario.runTraffic(50, Nanos.SECOND);
  }

  private long sumCounter(ReplicaCounter counter) {
    return scenario.group.getReplicas().stream()
        .mapToLong(replica -> replica.getCounter(counter))
        .sum();
  }
}
