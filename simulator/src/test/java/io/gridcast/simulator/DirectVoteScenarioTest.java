package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.Batch;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.simulator.check.LogChecker;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall.Vote;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The fast path, and each way in which it hands a request to the lanes. */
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
  void heavyLoadUsesTheLanesUntilItEnds() {
    sendFromSubstations(1500, Nanos.SECOND / 2);
    long initialVoteCount = sumCounter(ReplicaCounter.DIRECT_VOTES);
    sendFromSubstations(1500, Nanos.SECOND);
    assertThat(sumCounter(ReplicaCounter.DIRECT_VOTES)).isEqualTo(initialVoteCount);

    scenario.runTraffic(80, Nanos.SECOND);
    long initialBatchCount = sumCounter(ReplicaCounter.PROPOSED_BATCHES);
    scenario.runTraffic(80, Nanos.SECOND);
    assertThat(sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isEqualTo(initialBatchCount);
    scenario.assertTimely();
  }

  @Test
  void laneCarriesARequestThatReachesNoQuorum() {
    RawClient client = scenario.createRawClient();
    client.sendRequest(List.of(0, 1, 2), scenario.signUpdate(client, 1, 0));
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(client.getReplies()).hasSize(3);
assertThat(scenario.getReplica(0).getCounter(ReplicaCounter.PROPOSED_BATCHES)).isOne();
assertThat(sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isOne();
  }

  @Test
  void laneRepeatsARequestThatHostileVotersCommitBeforeItsPredecessor() {
    List<SimulatedReplica> hostiles =
        List.of(scenario.compromiseReplica(5), scenario.compromiseReplica(6));
    RawClient client = scenario.createRawClient();
    SignedRequest first = scenario.signUpdate(client, 1, 0);
    SignedRequest second = scenario.signUpdate(client, 2, 0);
    Digest digest = Digest.compute(new Batch(List.of(second)).encode());
    LogChecker log = scenario.group.getLog();
    for (SimulatedReplica hostile : hostiles) {
      hostile.injectCall(
          new Vote(log.getView().number(), Vote.DIRECT_LANE, log.getCheckpoint().index(), digest));
    }

    client.sendRequest(List.of(0, 1), first);
    client.sendRequest(List.of(0, 1), second);
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(log.getEntries())
        .anyMatch(
            entry ->
                entry instanceof LogEntry.BatchCommitted batch
                    && batch.lane() == Vote.DIRECT_LANE
                    && batch.digest().equals(digest));
    assertThat(client.getReplies().stream().map(ReplicaFrame.Reply::requestDigest).distinct())
        .containsExactly(first.digest(), second.digest());
  }

  @Test
  void slowDisksSyncLittleMoreThanAQuorumOfCopies() {
    slowAllDisks();
    long initialVoteCount = sumCounter(ReplicaCounter.DIRECT_VOTES);
    long initialMessageCount = scenario.getReplica(0).getCounter(ReplicaCounter.APPLIED_MESSAGES);

    scenario.runTraffic(50, 4 * Nanos.SECOND);

    long messageCount =
        scenario.getReplica(0).getCounter(ReplicaCounter.APPLIED_MESSAGES) - initialMessageCount;
    assertThat(sumCounter(ReplicaCounter.DIRECT_VOTES) - initialVoteCount)
        .isBetween(3 * messageCount, 5 * messageCount);
    scenario.assertTimely();
  }

  @Test
  void standbyMembersReplaceTwoVotersThatStop() {
    slowAllDisks();
    scenario.faults.pauseReplica(0, 0);
    scenario.faults.pauseReplica(0, 1);

    scenario.runTraffic(50, 2 * Nanos.SECOND);

    scenario.assertTimely();
    assertThat(sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isZero();
  }

  /** A console's commands would get direct votes at any load. */
  private void sendFromSubstations(int messagesPerSecond, long durationNanos) {
    for (long count = 0; count < messagesPerSecond * durationNanos / Nanos.SECOND; count++) {
      scenario.workload.submitMessage(scenario.workload.getClients().get((int) (count % 2)));
      scenario.cell.runFor(Nanos.SECOND / messagesPerSecond);
    }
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
