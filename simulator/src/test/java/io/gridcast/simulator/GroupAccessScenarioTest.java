package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.GroupCounters;
import io.gridcast.simulator.check.CallFault;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedGroup;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The groups of one shard have clients with equal ids. Nothing of one group reaches another. */
class GroupAccessScenarioTest {
  private static final int UNKNOWN_GROUP = 9;
  private static final ClientId SHARED_ID = ClientId.ofSubstation(49);

  private final Scenario scenario = new Scenario(createSettings(true));
  private final SimulatedGroup other = scenario.shard.getGroup(1);

  /** Like a console's key, it has a credential for both groups. */
  private final Signer signer = scenario.environment.getKeys().createSigner();

  private final RawClient client = createClient(0);

  @Test
  void eachGroupHasItsOwnSessionsPositionsAndCounters() {
    RawClient namesake = createClient(1);
    other.getHistory().addHostileClient(SHARED_ID);
    SignedRequest request = scenario.signUpdate(client, 1, 0);
    Operation operation = request.request().operations().get(0);
    client.sendRequest(Faults.ALL_HOSTS, request);
    scenario.cell.runFor(Nanos.SECOND);
    SignedRequest otherRequest = namesake.signRequest(1, 1, operation, operation);
    namesake.sendRequest(Faults.ALL_HOSTS, otherRequest);
    scenario.cell.runFor(2 * Nanos.SECOND);

    assertRepliesLocate(client, request, scenario.group);
    assertRepliesLocate(namesake, otherRequest, other);
    assertThat(scenario.getReplica(0).getGroupCounters())
        .extracting(GroupCounters::appliedMessages)
        .containsExactly(1L, 2L);
  }

  @Test
  void storedReplyIsFetchedOnlyInItsOwnGroup() {
    SignedRequest request = scenario.signUpdate(client, 1, 0);
    client.sendRequest(Faults.ALL_HOSTS, request);
    scenario.cell.runFor(Nanos.SECOND);
    List<RawClient> readers = List.of(createClient(0), createClient(1));

    for (RawClient reader : readers) {
      reader.sendFrame(0, new ClientFrame.OpenSession(1, 0).encode());
      reader.sendFrame(0, new ClientFrame.FetchReply(1, request.getId(), true).encode());
      reader.sendRequest(List.of(1), request);
    }
    scenario.cell.runFor(Nanos.SECOND);

    assertThat(readers.get(0).getReplies()).hasSize(2);
    assertThat(readers.get(1).getReplies()).isEmpty();
  }

  @Test
  void requestOnALinkOfAnotherGroupGetsNoVote() {
    SignedRequest request = scenario.signUpdate(client, 1, 0);

    createClient(1).sendRequest(Faults.ALL_HOSTS, request);
    scenario.cell.runFor(Nanos.SECOND);

    assertThat(scenario.sumCounter(ReplicaCounter.APPLIED_MESSAGES)).isZero();
    assertThat(scenario.sumCounter(ReplicaCounter.REJECTED_UNAUTHORIZED))
        .isEqualTo(Thresholds.SLOT_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void signatureIsValidOnlyWithTheCredentialOfItsGroup(int labelledGroup, int expectedCommitCount) {
    SignedRequest original = scenario.signUpdate(client, 1, 0);
    SignedRequest labelled =
        createClient(labelledGroup).signRequest(1, 1, original.request().operations().get(0));

    Digest digest =
        scenario.injectProposal(
            0,
            Faults.ALL_HOSTS,
            new SignedRequest(
                labelled.request(), labelled.body(), labelled.digest(), original.signature()));
    scenario.cell.runFor(Nanos.SECOND);

    assertThat(scenario.countCommits(digest)).isEqualTo(expectedCommitCount);
  }

  @Test
  void groupOfAnotherShardGetsNeitherALinkNorAVote() {
    RawClient stranger = createClient(UNKNOWN_GROUP);
    SignedRequest request = scenario.signUpdate(stranger, 1, 0);

    stranger.sendRequest(Faults.ALL_HOSTS, request);
    Digest proposalDigest = scenario.injectProposal(0, Faults.ALL_HOSTS, request);
    scenario.cell.runFor(Nanos.SECOND);

    assertThat(scenario.countCommits(request.digest())).isZero();
    assertThat(scenario.countCommits(proposalDigest)).isZero();
    assertThat(stranger.getReplies()).isEmpty();
  }

  @Test
  void committedRequestAndRecordsOfAnUnknownGroupChangeNothing() {
    commitBatch(scenario, scenario.signUpdate(createClient(UNKNOWN_GROUP), 1, 0).body());
    for (RecordHeader.Kind kind : RecordHeader.Kind.values()) {
      commitBatch(
          scenario, new RecordHeader(UNKNOWN_GROUP, kind, 0, List.of(), new byte[1]).encode());
    }
    assertThat(scenario.sumCounter(ReplicaCounter.APPLIED_MESSAGES)).isZero();

    scenario.sendMessages(50);
    scenario.rebuildSlot(0);
    scenario.waitForConvergence();
    scenario.assertTimely();
  }

  @Test
  void recordDecidesOnlyTheRoundOfTheGroupThatItNames() {
    Scenario verified = new Scenario(createSettings(false), 1, true);
    try (verified.environment) {
      verified.cell.runFor(3 * Nanos.SECOND);
      long roundIndex = verified.shard.getLog().getEntries().size() + 1L;
      SimulatedClient sender = verified.workload.getClients().get(0);
      sender.submitFault(CallFault.HANG);
      verified.cell.runFor(100 * Nanos.MILLISECOND);

      for (int group : List.of(1, UNKNOWN_GROUP, 0)) {
        assertThat(sender.hasPendingMessages()).as("before the record of group=" + group).isTrue();
        commitBatch(
            verified,
            new RecordHeader(group, RecordHeader.Kind.TIMEOUT, roundIndex, List.of(), new byte[0])
                .encode());
      }

      assertThat(sender.getRefusalCount()).isOne();
    }
  }

  private static CellSettings createSettings(boolean hasOrigins) {
    return CellSettings.DEFAULT.withLayout(new CellSettings.Layout(1, 2, hasOrigins));
  }

  private RawClient createClient(int group) {
    Credential credential = scenario.group.issueCredential(group, SHARED_ID, signer.getKey());
    return new RawClient(scenario.environment, scenario.group, credential, signer);
  }

  private void assertRepliesLocate(RawClient sender, SignedRequest request, SimulatedGroup group) {
    long offset = group.getOrigin().indexOffset();
    assertThat(offset).isNotZero();
    assertThat(sender.getReplies()).hasSize(Thresholds.SLOT_COUNT);
    for (ReplicaFrame.Reply reply : sender.getReplies()) {
      assertThat(scenario.shard.getLog().getEntries())
          .contains(
              new LogEntry.BatchCommitted(
                  reply.logIndex() - offset, reply.timestampMicros(), request.digest()));
    }
  }

  /** Has every member vote for {@code batch}, which no correct one would do. */
  private static void commitBatch(Scenario target, byte[] batch) {
    Digest digest = Digest.compute(batch);
    target.shard.getReplicas().forEach(replica -> replica.injectBatch(batch));
    target.waitUntil(
        "the commit of digest=" + digest,
        () -> {
          boolean hasCommitted = target.countCommits(digest) > 0;
          if (!hasCommitted) {
            target
                .shard
                .getReplicas()
                .forEach(replica -> replica.injectCall(target.createVote(digest)));
          }
          return hasCommitted;
        });
    target.cell.runFor(50 * Nanos.MILLISECOND);
  }
}
