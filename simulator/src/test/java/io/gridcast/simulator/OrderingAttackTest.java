package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Digest;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.HostileClient;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ordering.EncodedBatch;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Machine;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Attacks on single rules of the ordering, in simulated time with seed 1. */
class OrderingAttackTest {
  @Test
  void largeBatchesThatOnlyTwoCorrectMembersGetDelayNobody() {
    AttackedGroup shard = new AttackedGroup(true);
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.EQUIVOCATE));
    for (int index = 0; index < 5; index++) {
      shard.startHostileClient(index, HostileClient.Tactic.LARGE);
    }

    long[] latencies = shard.measureLatencies(3 * Nanos.SECOND);

    assertThat(latencies[latencies.length - 1]).isLessThan(Scenario.DEADLINE_NANOS);
  }

  @Test
  void votersRefuseARevokedKey() {
    Scenario scenario = new Scenario();
    RawClient client = scenario.createRawClient();
    RawClient administrator = scenario.createHostileClient(new ClientId(Role.ADMINISTRATOR, 0));
    administrator.sendRequest(
        Faults.ALL_HOSTS,
        administrator.signRequest(1, 1, new RosterEntry(client.getId(), 100, false).toOperation()));
    scenario.waitUntil(
        "the revocation", () -> administrator.getReplies().size() == Thresholds.SLOT_COUNT);
    SignedRequest request = scenario.signUpdate(client, 1, 0);

    Digest digest =
        scenario.injectProposal(
            6, Faults.ALL_HOSTS, request, scenario.signUpdate(scenario.createRawClient(6), 1, 0));
    client.sendRequest(Faults.ALL_HOSTS, request);
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(scenario.countCommits(digest) + scenario.countCommits(request.digest())).isZero();
    assertThat(client.getReplies())
        .extracting(ReplicaFrame.Reply::status)
        .containsOnly(ReplicaFrame.Status.REVOKED);
    assertThat(scenario.sumCounter(ReplicaCounter.ACCUSATIONS)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void compactRequestAboveTheSizeLimitGetsNoMemberAccused(int excessBytes) {
    Scenario scenario = new Scenario();
    RawClient client = scenario.createHostileClient(ClientId.ofSubstation(100));
    Operation[] operations = new Operation[5];
    Arrays.fill(operations, new Operation(Operation.Kind.UPDATE, new byte[55_000]));
    int freeBytes = Limits.MAX_REQUEST_BYTES - client.signRequest(1, 1, operations).body().length;
    operations[0] =
        new Operation(Operation.Kind.UPDATE, new byte[55_000 + freeBytes + excessBytes]);

    client.sendFrame(0, new ClientFrame.OpenSession(1, 0).encode());
    client.sendFrame(
        0, ClientFrame.CompactSubmit.compress(client.signRequest(1, 1, operations), true).encode());
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(scenario.sumCounter(ReplicaCounter.ACCUSATIONS)).isZero();
    assertThat(client.getReplies()).hasSize(1 - excessBytes);
  }

  @Test
  void proposerThatResendsLargeBatchesThroughAnOutageIsNotThrottled() {
    Scenario scenario = new Scenario();
    Faults.ALL_HOSTS.forEach(host -> scenario.faults.partitionControlChannel(List.of(host)));
    Operation[] operations = new Operation[4];
    Arrays.fill(operations, new Operation(Operation.Kind.MULTICAST, new byte[64_000]));
    for (int index = 0; index < 16; index++) {
      RawClient client = scenario.createHostileClient(ClientId.ofSubstation(100 + index));
      client.sendFrame(0, new ClientFrame.OpenSession(1, 0).encode());
      client.sendFrame(
          0,
          ClientFrame.CompactSubmit.compress(client.signRequest(1, 1, operations), true).encode());
    }
    scenario.cell.runFor(9 * Nanos.SECOND);

    assertThat(scenario.sumCounter(ReplicaCounter.REJECTED_DUPLICATE)).isPositive();
    assertThat(List.of(ReplicaCounter.REJECTED_OVER_BUDGET, ReplicaCounter.ACCUSATIONS))
        .map(scenario::sumCounter)
        .containsExactly(0L, 0L);
  }

  /** With a request that stays early the padding would commit; without one it is obsolete. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void proposerThatPadsWithForgedRequestsIsAccusedAndCommitsNothing(boolean hasEarlyRequest) {
    Scenario scenario = new Scenario();
    RawClient console = scenario.createHostileClient(new ClientId(Role.CONSOLE, 100));
    SignedRequest signed = console.signRequest(1, 0, createLargeOperations());
    SignedRequest forged =
        new SignedRequest(signed.request(), signed.body(), signed.digest(), new byte[64]);
    List<SignedRequest> requests = new ArrayList<>(List.of(forged, forged));
    if (hasEarlyRequest) {
      requests.add(scenario.signUpdate(scenario.createRawClient(), 2, 0));
    }

    Digest digest =
        scenario.injectProposal(
            6, Faults.ALL_HOSTS, EncodedBatch.createProposal(6, 1_000_000, requests));
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(scenario.countCommits(digest)).isZero();
    assertThat(scenario.sumCounter(ReplicaCounter.ACCUSATIONS))
        .isGreaterThanOrEqualTo(Thresholds.QUORUM);
  }

  @Test
  void signedPaddingCommitsFarBelowTheFetchRate() {
    Scenario scenario = new Scenario();
    RawClient console = scenario.createHostileClient(new ClientId(Role.CONSOLE, 100));
    SignedRequest padding = console.signRequest(1, 0, createLargeOperations());
    List<SignedRequest> requests =
        List.of(padding, padding, scenario.signUpdate(scenario.createRawClient(), 2, 0));
    List<Digest> digests = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      digests.add(
          scenario.injectProposal(
              6, Faults.ALL_HOSTS, EncodedBatch.createProposal(6, 1_000_000 + count, requests)));
      scenario.cell.runFor(10 * Nanos.MILLISECOND);
    }

    assertThat(digests.stream().mapToLong(scenario::countCommits).sum())
        .as("batches of 500 KiB in 1 s and the burst")
        .isBetween(1L, 14L);
  }

  @Test
  void smallPaddingGetsItsSignaturesCheckedAtALimitedRate() {
    Scenario scenario = new Scenario();
    List<SignedRequest> requests = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      RawClient client = scenario.createHostileClient(ClientId.ofSubstation(100 + index));
      requests.addAll(Collections.nCopies(8, client.signRequest(1, 0)));
    }
    requests.add(scenario.signUpdate(scenario.createRawClient(), 2, 0));
    List<Digest> digests = new ArrayList<>();
    for (int count = 0; count < 50; count++) {
      digests.add(
          scenario.injectProposal(
              6, Faults.ALL_HOSTS, EncodedBatch.createProposal(6, 1_000_000 + count, requests)));
      scenario.cell.runFor(20 * Nanos.MILLISECOND);
    }

    assertThat(digests.stream().mapToLong(scenario::countCommits).sum())
        .as("batches of 64 checks in 1 s and the burst")
        .isBetween(1L, 10L);
  }

  /** Three members have accused it of flooding, which is too few for an exclusion. */
  @Test
  void fetchesOfCommittedBatchesProlongNoAccusation() {
    Scenario scenario = new Scenario();
    scenario.workload.setRate(100);
    List<Integer> accusers = List.of(0, 1, 2);
    byte[] ping = new PeerFrame.Ping(0).encode();
    for (int count = 0; scenario.sumCounter(ReplicaCounter.ACCUSATIONS) == 0; count++) {
      assertThat(count).isLessThan(4000);
      scenario.injectFrame(6, accusers, ping);
      scenario.cell.runFor(4 * Nanos.MILLISECOND);
    }
    byte[] fetch = new PeerFrame.Fetch(Digest.ZERO).encode();
    long accusationCount = 0;
    for (int count = 0; count < 600; count++) {
      accusationCount =
          count == 500 ? scenario.sumCounter(ReplicaCounter.ACCUSATIONS) : accusationCount;
      scenario.injectFrame(6, accusers, fetch);
      scenario.cell.runFor(25 * Nanos.MILLISECOND);
    }

    assertThat(scenario.sumCounter(ReplicaCounter.ACCUSATIONS)).isEqualTo(accusationCount);
  }

  @Test
  void clientThatSignsBodiesOfUnequalSizeGetsNoProposerThrottled() {
    Scenario scenario = new Scenario();
    RawClient console = scenario.createHostileClient(new ClientId(Role.CONSOLE, 100));
    Faults.ALL_HOSTS.forEach(
        slot -> console.sendFrame(slot, new ClientFrame.OpenSession(1, 0).encode()));
    for (int sequence = 1; sequence <= 200; sequence++) {
      SignedRequest small =
          console.signRequest(1, sequence, new Operation(Operation.Kind.UPDATE, new byte[1]));
      SignedRequest large = console.signRequest(1, sequence, createLargeOperations());
      for (int slot : Faults.ALL_HOSTS) {
        console.sendFrame(
            slot, ClientFrame.CompactSubmit.compress(slot == 0 ? small : large, true).encode());
      }
      scenario.cell.runFor(16 * Nanos.MILLISECOND);
    }

    assertThat(console.getReplies()).isNotEmpty();
    assertThat(scenario.sumCounter(ReplicaCounter.ACCUSATIONS)).isZero();
    assertThat(scenario.sumCounter(ReplicaCounter.REJECTED_OVER_BUDGET)).isZero();
  }

  /**
   * A wrong signature puts the client in debt at all members but slot 0. Small requests then make
   * that member's large proposals obsolete.
   */
  @Test
  void clientWithUnequalDebtsGetsNoProposerThrottled() {
    Scenario scenario = new Scenario();
    scenario.workload.setRate(100);
    RawClient client = scenario.createHostileClient(ClientId.ofSubstation(100));
    List<RawClient> sessions = List.of(client.createSibling(), client.createSibling());
    List<Integer> otherSlots = Faults.ALL_HOSTS.subList(1, Thresholds.SLOT_COUNT);
    for (int index = 0; index < sessions.size(); index++) {
      sessions.get(index).sendFrame(0, new ClientFrame.OpenSession(1 + index, 0).encode());
    }
    otherSlots.forEach(slot -> client.sendFrame(slot, new ClientFrame.OpenSession(9, 0).encode()));
    SignedRequest signed = client.signRequest(9, 1);
    SignedRequest forged =
        new SignedRequest(signed.request(), signed.body(), signed.digest(), new byte[64]);
    byte[] forgedFrame = ClientFrame.CompactSubmit.compress(forged, true).encode();
    Operation[] operations = new Operation[4];
    Arrays.fill(operations, new Operation(Operation.Kind.QUERY, new byte[65_536]));
    int suspensionSequence = 0;
    for (int sequence = 1; sequence <= 250; sequence++) {
      List<SignedRequest> largeRequests = new ArrayList<>();
      for (int index = 0; index < sessions.size(); index++) {
        SignedRequest large = client.signRequest(1 + index, sequence, operations);
        largeRequests.add(large);
        sessions.get(index).sendFrame(0, ClientFrame.CompactSubmit.compress(large, true).encode());
      }
      scenario.cell.runFor(65 * Nanos.MILLISECOND);
      boolean hasLargeCommit = false;
      for (int index = 0; index < sessions.size(); index++) {
        sessions.get(index).sendRequest(otherSlots, client.signRequest(1 + index, sequence));
      }
      for (int index = 0; index < sessions.size(); index++) {
        RawClient session = sessions.get(index);
        SignedRequest large = largeRequests.get(index);
        SignedRequest small = client.signRequest(1 + index, sequence);
        scenario.waitUntil("a reply", () -> hasReply(session, large) || hasReply(session, small));
        hasLargeCommit |= hasReply(session, large);
      }
      if (hasLargeCommit && sequence > suspensionSequence) {
        suspensionSequence = sequence + 25;
        otherSlots.forEach(slot -> client.sendFrame(slot, forgedFrame));
      }
      scenario.cell.runFor(15 * Nanos.MILLISECOND);
    }

    assertThat(List.of(ReplicaCounter.REJECTED_OVER_BUDGET, ReplicaCounter.ACCUSATIONS))
        .map(scenario::sumCounter)
        .containsExactly(0L, 0L);
    scenario.workload.setRate(0);
    scenario.assertTimely();
  }

  private static boolean hasReply(RawClient client, SignedRequest request) {
    List<ReplicaFrame.Reply> replies = client.getReplies();
    return replies.subList(Math.max(0, replies.size() - 16), replies.size()).stream()
        .anyMatch(reply -> reply.requestId() == request.getId());
  }

  private static Operation[] createLargeOperations() {
    Operation[] operations = new Operation[4];
    Arrays.fill(operations, new Operation(Operation.Kind.UPDATE, new byte[64_000]));
    return operations;
  }

  @Test
  void proposalInAnotherMembersNameGetsNoVote() {
    Scenario scenario = new Scenario();
    SignedRequest request = scenario.signUpdate(scenario.createRawClient(), 1, 0);

    Digest digest =
        scenario.injectProposal(6, Faults.ALL_HOSTS, scenario.createProposal(0, request));
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(scenario.countCommits(digest)).isZero();
    assertThat(scenario.getReplica(1).getCounter(ReplicaCounter.REJECTED_MALFORMED)).isOne();
  }

  @Test
  void batchesThatNeverCommitBlockOnlyTheirProposerUntilItIsRebuilt() {
    Scenario scenario = new Scenario(CellSettings.DEFAULT.withoutDirectVotes());
    RawClient client = scenario.createRawClient(6);
    SignedRequest request = scenario.signUpdate(client, 1, 0);
    // Each member gets other batches, with an index that no void reaches.
    for (int count = 0; count < 6 * 6; count++) {
      scenario.injectProposal(
          6,
          List.of(count % 6),
          EncodedBatch.createProposal(6, 1_000_000 + count, List.of(request)));
    }
    List<Digest> digests = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      digests.add(
          scenario.injectProposal(
              6,
              Faults.ALL_HOSTS,
              EncodedBatch.createProposal(6, 2_000_000 + count, List.of(request))));
    }
    scenario.runTraffic(80, 2 * Nanos.SECOND);

    scenario.assertTimely();
    assertThat(digests).allMatch(digest -> scenario.countCommits(digest) == 0);
    assertThat(scenario.getReplica(0).getCounter(ReplicaCounter.REJECTED_DUPLICATE))
        .as("batches beyond the buffer")
        .isGreaterThan(8);
    scenario.rebuildSlot(6);
    client.sendRequest(List.of(6), request);
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);
    assertThat(client.getReplies()).hasSize(1);
  }

  @Test
  void proposalFromBeforeAVoidGetsNoVote() {
    Scenario scenario = new Scenario();
    EncodedBatch batch =
        scenario.createProposal(6, scenario.signUpdate(scenario.createRawClient(), 1, 0));
    scenario.runTraffic(80, 2 * Nanos.SECOND);

    scenario.injectProposal(6, Faults.ALL_HOSTS, batch);
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(scenario.countCommits(batch.digest())).isZero();
  }

  @Test
  void proposerWithManyAccomplicesGetsOnlyItsRateOfBatches() {
    Scenario scenario = new Scenario();
    List<RawClient> clients = Faults.ALL_HOSTS.stream().map(scenario::createRawClient).toList();
    List<Digest> digests = new ArrayList<>();
    for (int count = 0; count < 400; count++) {
      SignedRequest request =
          scenario.signUpdate(clients.get(count % clients.size()), 1 + count / clients.size(), 0);
      digests.add(scenario.injectProposal(6, Faults.ALL_HOSTS, request));
      scenario.cell.runFor(Nanos.MILLISECOND);
    }

    assertThat(digests.stream().mapToLong(scenario::countCommits).sum())
        .as("0.4 s at 250 a second, and the burst")
        .isBetween(150L, 210L);
  }

  @ParameterizedTest
  @CsvSource({"EQUIVOCATE,LIE,1.2", "FORGE,GARBAGE,1.3", "FLOOD,SILENT,2.2"})
  void attackAddsLittleToTheCpuOfACorrectHost(
      AttackKind first, AttackKind second, double maxRatio) {
    AttackedGroup shard = new AttackedGroup(true);
    shard.scenario.cell.limitCpu(8, 0);
    long normalNanos = measureCpuNanos(shard);
    shard.startAttack(
        AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(first), Attack.createDefault(second));

    assertThat((double) measureCpuNanos(shard) / normalNanos).isLessThan(maxRatio);
  }

  private static long measureCpuNanos(AttackedGroup shard) {
    Machine host = shard.scenario.environment.getMachine(4);
    long initialNanos = host.getCpu().getUsedNanos();
    shard.measureBurst(83, 6 * Nanos.SECOND);
    return host.getCpu().getUsedNanos() - initialNanos;
  }

  @ParameterizedTest
  @EnumSource(names = {"LARGE", "MANY_OPERATIONS"})
  void clientsInDebtDoNotGetACorrectProposersBatchesHeld(HostileClient.Tactic tactic) {
    AttackedGroup shard = new AttackedGroup(false);
    Faults.ALL_HOSTS.forEach(host -> shard.scenario.faults.slowDisk(host, 5 * Nanos.MILLISECOND));
    for (int index = 0; index < 3; index++) {
      shard.startHostileClient(index, tactic);
    }

    AttackedGroup.BurstLatencies latencies = shard.measureBurst(200, 2 * Nanos.SECOND);

    assertThat(latencies.getUpdatePercentile(100)).isLessThan(Scenario.DEADLINE_NANOS);
  }

  @Test
  void repeatedRequestOfAnEvictedSessionGetsNoMemberAccused() {
    Scenario scenario = new Scenario();
    SimulatedReplica recipient = scenario.getReplica(0);
    RawClient client = scenario.createRawClient();
    Operation message = new Operation(Operation.Kind.MULTICAST, new byte[55_600]);
    SignedRequest request = client.signRequest(0, 1, message, message, message, message, message);
    for (int count = 0; count < 1250; count++) {
      client.sendRequest(List.of(0), request);
      scenario.cell.runFor(40 * Nanos.MILLISECOND);
    }

    assertThat(client.getReplies()).isNotEmpty();
    assertThat(scenario.shard.isMember(recipient)).isTrue();
    assertThat(scenario.getReplica(1).getCounter(ReplicaCounter.REJECTED_OVER_BUDGET)).isZero();
  }
}
