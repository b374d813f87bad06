package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A correct proposer whose peers miss its batches, and the members that hedge for it. */
class ProposalScenarioTest {
  private static final List<Integer> OTHERS = List.of(1, 2, 3, 4, 5, 6);

  private final Scenario scenario = new Scenario(CellSettings.DEFAULT.withoutDirectVotes());
  private final RawClient client = scenario.createRawClient();

  @Test
  void resendsAProposalThatItsLinksHaveLost() {
    Fault block =
        Faults.blockTraffic(scenario.environment.getLinks().getConditions(), List.of(0), OTHERS);
    client.sendRequest(List.of(0), scenario.signUpdate(client, 1, 0));
    scenario.cell.runFor(20 * Nanos.MILLISECOND);
    long messageCount = scenario.getReplica(0).getCounter(ReplicaCounter.APPLIED_MESSAGES);

    scenario.environment.getLinks().resetLinks(scenario.environment.getMachine(0), () -> true);
    block.end();
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(scenario.getReplica(0).getCounter(ReplicaCounter.APPLIED_MESSAGES))
        .isEqualTo(messageCount + 1);
  }

  @Test
  void proposesARequestOnceAnotherMemberHasCarriedItsPredecessor() {
    SignedRequest first = scenario.signUpdate(client, 1, 0);
    client.sendRequest(List.of(0), scenario.signUpdate(client, 2, 0));
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);
    long proposalCount = scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES);

    client.sendRequest(List.of(1), first);
    scenario.cell.runFor(20 * Nanos.MILLISECOND);

    assertThat(client.getReplies()).hasSize(4);
    assertThat(scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isEqualTo(proposalCount + 2);
  }

  @Test
  void skipsTheTurnsOfAtMostTwoUnresponsiveMembers() {
    List.of(0, 1).forEach(slot -> scenario.faults.pauseReplica(0, slot));
    client.sendRequest(List.of(2), scenario.signUpdate(client, 1, 0));
    scenario.cell.runFor(2 * Nanos.SECOND);

    client.sendRequest(List.of(2), scenario.signUpdate(client, 2, 0));
    scenario.cell.runFor(4 * Nanos.MILLISECOND);

    assertThat(client.getReplies()).hasSize(2);

    // Three suggest an overload, in which every member would otherwise propose at once.
    scenario.faults.pauseReplica(0, 2);
    client.sendRequest(List.of(3), scenario.signUpdate(client, 3, 0));
    scenario.cell.runFor(1300 * Nanos.MILLISECOND);
    client.sendRequest(List.of(3), scenario.signUpdate(client, 4, 0));
    scenario.cell.runFor(4 * Nanos.MILLISECOND);
    assertThat(client.getReplies()).hasSize(3);
  }

  @Test
  void obsoleteBatchesDoNotFillTheWindow() {
    client.sendRequest(List.of(0, 1), scenario.signUpdate(client, 1, 0));
    scenario.cell.runFor(50 * Nanos.MILLISECOND);
    Fault block =
        Faults.blockTraffic(scenario.environment.getLinks().getConditions(), List.of(0), OTHERS);
    for (int sequence = 2; sequence <= 6; sequence++) {
      client.sendRequest(List.of(0, 1), scenario.signUpdate(client, sequence, 0));
      scenario.cell.runFor(10 * Nanos.MILLISECOND);
    }
    block.end();

    assertThat(scenario.getReplica(0).getCounter(ReplicaCounter.PROPOSED_BATCHES)).isEqualTo(6);
  }

  @Test
  void memberThatAppliesABacklogSeesNoDebtOfItsClients() {
    Fault pause = scenario.faults.pauseReplica(0, 1);
    for (int sequence = 1; sequence <= 400; sequence++) {
      client.sendRequest(List.of(0), scenario.signUpdate(client, sequence, 0));
      scenario.cell.runFor(3 * Nanos.MILLISECOND);
    }
    pause.end();
    scenario.waitUntil("the backlog", scenario.getReplica(1)::isCurrent);

    SignedRequest last = scenario.signUpdate(client, 401, 0);
    client.sendRequest(List.of(1), last);
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);

    assertThat(client.getReplies()).anyMatch(reply -> reply.requestId() == last.getId());
  }

  @Test
  void hedgeDelayShrinksAfterAnOverloadEvenWithoutTraffic() {
    List<Fault> slowDisks =
        Faults.ALL_HOSTS.stream()
            .map(host -> scenario.faults.slowDisk(host, 40 * Nanos.MILLISECOND))
            .toList();
    scenario.runTraffic(60, 2 * Nanos.SECOND);
    slowDisks.forEach(Fault::end);
    scenario.cell.runFor(10 * Nanos.SECOND);

    client.sendRequest(List.of(1), scenario.signUpdate(client, 1, 0));
    scenario.cell.runFor(15 * Nanos.MILLISECOND);

    assertThat(client.getReplies()).hasSize(1);
  }

  @Test
  void memberThatGetsProposalsAfterTheirCommitsNeitherHedgesNorThrottles() {
    SimulatedReplica distant = scenario.getReplica(1);
    client.sendRequest(List.of(0, 1), scenario.signUpdate(client, 1, 0));
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);
    Fault block =
        Faults.blockTraffic(
            scenario.environment.getLinks().getConditions(), List.of(0, 2, 3, 4, 5, 6), List.of(1));
    long proposalCount = distant.getCounter(ReplicaCounter.PROPOSED_BATCHES);
    for (int sequence = 2; sequence <= 14; sequence++) {
      client.sendRequest(List.of(0, 1), scenario.signUpdate(client, sequence, 0));
      scenario.cell.runFor(10 * Nanos.MILLISECOND);
    }
    block.end();
    scenario.cell.runFor(Nanos.SECOND);
    assertThat(distant.getCounter(ReplicaCounter.PROPOSED_BATCHES)).isEqualTo(proposalCount);

    Faults.delayTraffic(scenario.environment.getLinks().getConditions(), 1, 5 * Nanos.MILLISECOND);
    long duplicateCount = distant.getCounter(ReplicaCounter.REJECTED_DUPLICATE);
    for (int sequence = 15; sequence <= 60; sequence++) {
      client.sendRequest(List.of(0), scenario.signUpdate(client, sequence, 0));
      scenario.cell.runFor(10 * Nanos.MILLISECOND);
    }
    assertThat(distant.getCounter(ReplicaCounter.REJECTED_DUPLICATE))
        .as("frames charged")
        .isEqualTo(duplicateCount);
  }
}
