package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.ViewCertificate;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeCall.Vote;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VotingTest {
  private static final Digest DIGEST_A = new Digest(1, 0, 0, 0);
  private static final Digest DIGEST_B = new Digest(2, 0, 0, 0);

  private final SimulatedCell cell = SimulatedCell.startCell(1, 2, 0);

  @Test
  void commitsAtFourMatchingVotes() {
    sendVotes(0, DIGEST_A, 0, 1, 2);
    sendVotes(0, DIGEST_B, 3, 4, 5);
    assertThat(cell.countBatches(0)).isZero();
    sendVotes(0, DIGEST_B, 6);
    assertThat(getCommittedDigests()).containsExactly(DIGEST_B);
  }

  @Test
  void viewVoidsOpenVotes() {
    sendVotes(0, DIGEST_A, 0, 1, 2);
    Vote oldVote = new Vote(cell.getShard(0).view().number(), 0, DIGEST_A);
    cell.hosts.get(6).core.onReplicaExited(0, 1);
    cell.runFor(1000);
    cell.getReplica(0, 3).sendCall(oldVote);
    sendVotes(0, DIGEST_A, 4, 5, 6);
    assertThat(cell.countBatches(0)).isZero();
  }

  @Test
  void ignoresCallsOfEarlierIncarnation() {
    ScriptedReplica old = cell.getReplica(0, 6);
    cell.hosts.get(6).core.onReplicaExited(0, 1);
    cell.runFor(1000);
    old.sendCall(new Vote(cell.getShard(0).view().number(), 0, DIGEST_A));
    sendVotes(0, DIGEST_A, 0, 1, 2);
    assertThat(cell.countBatches(0)).isZero();
  }

  @Test
  void commitsVotesByDigestOnce() {
    sendVotes(0, DIGEST_A, 0, 1, 2, 2);
    sendVotes(0, DIGEST_B, 0, 1, 2, 3);
    assertThat(getCommittedDigests()).containsExactly(DIGEST_B);
    sendVotes(0, DIGEST_B, 0, 1, 2, 3, 4, 5, 6);
    sendVotes(0, DIGEST_A, 6);
    assertThat(getCommittedDigests()).containsExactly(DIGEST_B, DIGEST_A);
  }

  @Test
  void checkpointVoidsVotes() {
    sendVotes(0, DIGEST_A, 0, 1, 2);
    for (int slot = 0; slot < 4; slot++) {
      cell.getReplica(0, slot)
          .sendCall(new WormholeCall.CheckpointVote(new Checkpoint(1, DIGEST_B)));
    }
    cell.runFor(100);
    sendVotes(0, DIGEST_A, 3, 4, 5, 6);
    sendVotes(1, DIGEST_A, 4, 5, 6);
    assertThat(cell.countBatches(0)).isZero();
    sendVotes(1, DIGEST_A, 0);
    assertThat(getCommittedDigests()).containsExactly(DIGEST_A);
  }

  @Test
  void votesOfOneVoterDisplaceOnlyItsOwn() {
    sendVotes(0, DIGEST_A, 0, 1, 6);
    for (int count = 0; count < Budgets.MAX_OPEN_VOTES; count++) {
      sendVotes(0, new Digest(count, 9, 9, 9), 6);
    }
    sendVotes(0, DIGEST_A, 2);
    assertThat(cell.countBatches(0)).isZero();
    sendVotes(0, DIGEST_A, 3);
    assertThat(getCommittedDigests()).containsExactly(DIGEST_A);
  }

  @Test
  void limitsVotesToVoteBudgetAndKeepsNewest() {
    cell.hosts.forEach(host -> host.replicas.get(0).checkpointing = false);
    int voteCount = 2 * Budgets.VOTES_PER_SECOND;
    for (int count = 1; count <= voteCount; count++) {
      for (int slot = 0; slot < 4; slot++) {
        cell.getReplica(0, slot).sendCall(createVote(0, new Digest(count, 9, 9, 9)));
      }
      cell.runFor(count % (voteCount / 1000) == 0 ? 1 : 0);
    }
    assertThat(cell.countBatches(0))
        .isBetween(
            Budgets.VOTES_PER_SECOND * 3L / 4,
            (long) Budgets.VOTES_PER_SECOND + Budgets.VOTE_BURST);
    cell.runFor(100);
    assertThat(getCommittedDigests()).contains(new Digest(voteCount, 9, 9, 9));
  }

  @Test
  void lateVotesNeitherCommitAgainNorDisplaceOpenVotes() {
    cell.hosts.forEach(host -> host.replicas.get(0).checkpointing = false);
    sendVotes(0, DIGEST_A, 0, 1, 2);
    for (int pass = 0; pass < 2; pass++) {
      for (int count = 0; count < 600; count++) {
        sendVotes(0, new Digest(count, 9, 9, 9), 0, 1, 2, 3);
      }
    }
    sendVotes(0, DIGEST_A, 3);
    assertThat(getCommittedDigests()).hasSize(601).doesNotHaveDuplicates().endsWith(DIGEST_A);
  }

  @Test
  void votesThatNeverCommitAddLittleTrafficAndDelayNoRepetition() {
    SimulatedHost voter = cell.getFollower(1);
    for (int count = 0; count < Budgets.MAX_OPEN_VOTES; count++) {
      voter.replicas.get(0).sendVote(new Digest(count, 9, 9, 9));
    }
    cell.runFor(1);
    long sentBytes = voter.sentBytes;
    cell.runFor(1000);
    assertThat(voter.sentBytes - sentBytes).isLessThan(15_000);

    cell.lossFraction = 1;
    for (int offset = 0; offset < 4; offset++) {
      cell.getFollower(offset).replicas.get(0).sendVote(DIGEST_A);
    }
    cell.runFor(2);
    cell.lossFraction = 0;
    cell.waitUntil(60, () -> cell.countBatches(0) == 1);
  }

  @Test
  void retransmitsLostVotes() {
    cell.lossFraction = 1;
    for (int slot = 0; slot < 4; slot++) {
      cell.getReplica(0, slot).sendCall(createVote(0, DIGEST_A));
    }
    cell.runFor(2);
    cell.lossFraction = 0;
    cell.waitUntil(40, () -> cell.countBatches(0) == 1);
  }

  @Test
  void sendsOnlyUncommittedVotesToNewCoordinator() {
    ShardStatus shard = cell.getShard(0);
    for (Digest digest : List.of(DIGEST_A, DIGEST_B)) {
      Vote vote = new Vote(shard.view().number(), shard.checkpointIndex(), digest);
      cell.getRunningHosts().forEach(host -> host.replicas.get(0).sendCall(vote));
      cell.runFor(100);
      cell.getCoordinator().crash();
    }

    assertThat(getCommittedDigests()).containsExactly(DIGEST_A, DIGEST_B);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 10_000})
  void sendsOpenVotesOfAnyAgeToNewCoordinator(int ageMillis) {
    int coordinator = cell.getCoordinator().index;
    Vote vote = createVote(0, DIGEST_A);
    for (int offset = 1; offset <= 3; offset++) {
      cell.getReplica(0, (coordinator + offset) % 7).sendCall(vote);
    }
    cell.runFor(ageMillis);
    cell.getCoordinator().crash();
    cell.runFor(200);

    sendVotes(0, DIGEST_A, (coordinator + 4) % 7);

    assertThat(cell.countBatches(0)).isEqualTo(1);
  }

  @Test
  void commitsViewAtOnceWhileVotesExhaustChannelBudget() {
    SimulatedCell narrow =
        new SimulatedCell(1, host -> SimulatedCell.createSettings(host, 10, 0, 400_000, 50))
            .startAllHosts();
    SimulatedHost coordinator = narrow.getCoordinator();
    long sentBytes = coordinator.sentBytes;
    for (int step = 0; step < 7000; step++) {
      narrow.voteForNextBatch(step % 10);
      narrow.runFor(step % 7 == 0 ? 1 : 0);
    }
    assertThat(coordinator.sentBytes - sentBytes).isBetween(100_000L, 400_000L);
    narrow.getFollower(1).core.onReplicaExited(3, 1);
    narrow.getFollower(1).scheduleEvent(0, () -> {});
    narrow.waitUntil(5, () -> !narrow.getShard(3).view().isMember(narrow.getFollower(1).index));
  }

  @Test
  void changesViewsOf300ShardsAtOnce() {
    SimulatedCell large = SimulatedCell.startCell(1, 300, 0);
    for (int shard = 0; shard < 300; shard++) {
      int crashedShard = shard;
      SimulatedHost host = large.hosts.get(shard % 7);
      host.scheduleEvent(0, () -> host.core.onReplicaExited(crashedShard, 1));
    }
    large.runFor(5);
    assertThat(large.getCoordinator().getStatus().shards())
        .noneMatch(shard -> shard.view().isMember(shard.shard() % 7));
  }

  @Test
  void retainsEntriesBackToOlderOfTwoCheckpoints() {
    cell.runTraffic(0, 2000);
    long olderIndex = cell.getShard(0).checkpointIndex() - ScriptedReplica.CHECKPOINT_INTERVAL;
    EntryHistory history = cell.getCoordinator().core.state.getShard(0).history;
    assertThat(history.getFirstIndex()).isEqualTo(olderIndex + 1);
    assertThat(history.getEntry(olderIndex + 1)).isEqualTo(cell.entries.get(0).get(olderIndex + 1));
  }

  @Test
  void throttlesOnlyShardThatStopsCheckpointing() {
    runUntilThrottled();
    cell.runTraffic(0, 100);
    long lastIndex = cell.getShard(0).lastIndex();
    cell.runTraffic(0, 100);
    cell.runTraffic(1, 100);
    assertThat(cell.getShard(0).lastIndex()).isEqualTo(lastIndex);
    assertThat(cell.countBatches(1)).isEqualTo(20);
    cell.hosts.forEach(
        host ->
            host.replicas
                .get(0)
                .sendCall(new WormholeCall.CheckpointVote(new Checkpoint(lastIndex, DIGEST_A))));
    cell.waitUntil(50, () -> cell.getShard(0).lastIndex() > lastIndex + 1);
  }

  @Test
  void crashLoopOfThrottledShardAddsEverFewerViews() {
    runUntilThrottled();
    cell.hosts.forEach(host -> host.onReplicaStarted = replica -> replica.checkpointing = false);

    assertThat(countEntriesInCrashLoop(400)).isGreaterThan(500);
    assertThat(countEntriesInCrashLoop(400)).isLessThan(200);

    cell.hosts.forEach(host -> host.onReplicaStarted = replica -> {});
    cell.waitUntil(300_000, () -> !cell.getShard(0).throttled() && cell.isComplete());
  }

  @Test
  void restartsReplicaThatFallsBehindRetainedEntries() {
    cell.getReplica(0, 5).reading = false;
    cell.runTraffic(0, 2000);
    assertThat(cell.getEvents(AuditEvent.Type.VIEW))
        .anyMatch(event -> event.slot() == 5 && event.reason().equals("DOWN:FELL_BEHIND"));
    assertThat(cell.getShard(0).view().isMember(5)).isTrue();
  }

  @Test
  void keepsReplicaWhoseWormholeAppliesSeveralCheckpointsAtOnce() {
    SimulatedHost lagging = cell.getFollower(1);
    lagging.isPollDeferred = true;
    cell.runTraffic(0, 1000);
    lagging.isPollDeferred = false;
    cell.runTraffic(0, 1000);

    assertThat(cell.getEvents(AuditEvent.Type.VIEW))
        .noneMatch(event -> event.reason().startsWith("DOWN"));
  }

  @Test
  void certifiesOnlyAfterQuorumRound() {
    int isolated = cell.getFollower(1).index;
    ScriptedReplica replica = cell.getReplica(0, isolated);
    cell.linkFilter = (sender, receiver) -> sender != isolated;
    replica.sendCall(new WormholeCall.CertificateRequest(DIGEST_A));
    cell.runTraffic(0, 500);
    assertThat(replica.certificates).isEmpty();
    cell.linkFilter = (sender, receiver) -> true;
    cell.waitUntil(100, () -> !replica.certificates.isEmpty());
    assertThat(replica.certificates.get(0).nonceRoot()).isEqualTo(DIGEST_A);
    assertThat(replica.certificates.get(0).view()).isEqualTo(cell.getShard(0).view());
  }

  @Test
  void limitsCertificatesAndServesNewestRequest() {
    ScriptedReplica replica = cell.getReplica(0, 2);
    for (int millis = 1; millis <= 1000; millis++) {
      replica.sendCall(new WormholeCall.CertificateRequest(new Digest(millis, 0, 0, 0)));
      cell.runFor(1);
    }
    cell.runFor(200);
    assertThat(replica.certificates)
        .hasSizeBetween(
            Budgets.CERTIFICATES_PER_SECOND,
            Budgets.CERTIFICATES_PER_SECOND + Budgets.CERTIFICATE_BURST + 1);
    assertThat(replica.certificates)
        .last()
        .extracting(ViewCertificate::nonceRoot)
        .isEqualTo(new Digest(1000, 0, 0, 0));
  }

  private void runUntilThrottled() {
    cell.hosts.forEach(host -> host.replicas.get(0).checkpointing = false);
    while (!cell.getShard(0).throttled()) {
      for (int count = 0; count < 200; count++) {
        cell.voteForNextBatch(0);
      }
      cell.runFor(60);
    }
  }

  private long countEntriesInCrashLoop(int seconds) {
    long lastIndex = cell.getShard(0).lastIndex();
    for (int second = 0; second < seconds; second++) {
      for (SimulatedHost host : cell.hosts) {
        ScriptedReplica replica = host.replicas.get(0);
        if (replica != null) {
          host.core.onReplicaExited(0, replica.launch.incarnation());
        }
      }
      cell.runFor(1000);
    }
    return cell.getShard(0).lastIndex() - lastIndex;
  }

  private void sendVotes(long checkpointIndex, Digest digest, int... slots) {
    for (int slot : slots) {
      cell.getReplica(0, slot).sendCall(createVote(checkpointIndex, digest));
    }
    cell.runFor(100);
  }

  private Vote createVote(long checkpointIndex, Digest digest) {
    return new Vote(cell.getShard(0).view().number(), checkpointIndex, digest);
  }

  private List<Digest> getCommittedDigests() {
    return cell.entries.get(0).values().stream()
        .filter(LogEntry.BatchCommitted.class::isInstance)
        .map(entry -> ((LogEntry.BatchCommitted) entry).digest())
        .toList();
  }
}
