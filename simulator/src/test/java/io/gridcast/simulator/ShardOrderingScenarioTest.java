package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedGroup;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How the groups of a shard share its votes and proposals. */
class ShardOrderingScenarioTest {
  private static final CellSettings SETTINGS =
      CellSettings.DEFAULT.withLayout(new CellSettings.Layout(2, 2, false));

  @Test
  void onlyTheGroupAboveItsShareMovesToProposals() {
    Scenario scenario = new Scenario(SETTINGS.withMaxDirectRequestsPerSecond(200));
    RawClient busy = createClient(scenario, scenario.group, 0);
    RawClient quiet = createClient(scenario, scenario.shard.getGroups().get(1), 0);
    List<SignedRequest> busyRequests = new ArrayList<>();
    List<SignedRequest> quietRequests = new ArrayList<>();

    for (int sequence = 1; sequence <= 300; sequence++) {
      busyRequests.add(sendToAll(busy, sequence));
      if (sequence % 5 == 0) {
        quietRequests.add(sendToAll(quiet, sequence / 5));
      }
      scenario.cell.runFor(4 * Nanos.MILLISECOND);
    }
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(busy.getReplies()).hasSize(300 * Thresholds.SLOT_COUNT);
    assertThat(busyRequests.subList(100, 300))
        .allMatch(request -> scenario.countCommits(request.digest()) == 0);
    assertThat(quietRequests).allMatch(request -> scenario.countCommits(request.digest()) == 1);
  }

  @Test
  void groupWhoseVotesNeverCommitLeavesRoomToAnother() {
    Scenario scenario = new Scenario(SETTINGS);
    SimulatedReplica voter = scenario.getReplica(0);
    scenario.faults.partitionLinks(List.of(3, 4, 5, 6));
    for (int index = 0; index < Budgets.MAX_OPEN_VOTES / 4; index++) {
      RawClient client = createClient(scenario, scenario.group, index);
      for (int sequence = 1; sequence <= 4; sequence++) {
        client.sendRequest(List.of(0), client.signRequest(1, sequence));
      }
    }
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);
    long voteCount = voter.getCounter(ReplicaCounter.DIRECT_VOTES);

    sendToAll(createClient(scenario, scenario.shard.getGroups().get(1), 0), 1);
    scenario.cell.runFor(10 * Nanos.MILLISECOND);

    assertThat(voteCount).isBetween(Budgets.MAX_OPEN_VOTES / 3L, Budgets.MAX_OPEN_VOTES / 2L);
    assertThat(voter.getCounter(ReplicaCounter.DIRECT_VOTES)).isEqualTo(voteCount + 1);
  }

  @Test
  void proposalMayMixTheShardsGroupsButNoOthers() {
    Scenario scenario = new Scenario(SETTINGS);
    RawClient first = createClient(scenario, scenario.group, 0);
    RawClient second = createClient(scenario, scenario.shard.getGroups().get(1), 0);
    RawClient foreign = createClient(scenario, scenario.cell.getShard(1).getFirstGroup(), 0);

    Digest mixed =
        scenario.injectProposal(
            0, Faults.ALL_HOSTS, first.signRequest(1, 1), second.signRequest(1, 1));
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);
    Digest invalid =
        scenario.injectProposal(
            0, Faults.ALL_HOSTS, first.signRequest(1, 2), foreign.signRequest(1, 1));
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(scenario.countCommits(mixed)).isOne();
    assertThat(scenario.countCommits(invalid)).isZero();
    assertThat(scenario.sumCounter(ReplicaCounter.REJECTED_MALFORMED)).isEqualTo(6);
  }

  /** Each request commits with another body than the one that slot 0 has. */
  @Test
  void equivocatingClientsStayBelowTheWormholesBudgetForUncommittedVotes() {
    Scenario scenario = new Scenario(SETTINGS);
    List<RawClient> clients =
        IntStream.range(0, 15)
            .mapToObj(index -> createClient(scenario, scenario.group, index))
            .toList();
    Operation other = new Operation(Operation.Kind.LOCATE_STREAM, new byte[1]);

    for (int sequence = 1; sequence <= 400; sequence++) {
      for (RawClient client : clients) {
        client.sendRequest(List.of(0), client.signRequest(1, sequence, other));
        client.sendRequest(List.of(1, 2, 3, 4, 5, 6), client.signRequest(1, sequence));
      }
      scenario.cell.runFor(5 * Nanos.MILLISECOND);
    }

    assertThat(scenario.getReplica(1).getCounter(ReplicaCounter.DIRECT_VOTES)).isGreaterThan(5000);
    assertThat(scenario.getReplica(0).getCounter(ReplicaCounter.DIRECT_VOTES))
        .as("in 2 s")
        .isLessThan(2L * Budgets.UNCOMMITTED_VOTES_PER_SECOND);
  }

  private static SignedRequest sendToAll(RawClient client, long sequence) {
    SignedRequest request = client.signRequest(1, sequence);
    client.sendRequest(Faults.ALL_HOSTS, request);
    return request;
  }

  private static RawClient createClient(Scenario scenario, SimulatedGroup group, int index) {
    ClientId id = ClientId.ofSubstation(100 + index);
    group.getHistory().addHostileClient(id);
    return RawClient.createWithNewKey(scenario.environment, group, id);
  }
}
