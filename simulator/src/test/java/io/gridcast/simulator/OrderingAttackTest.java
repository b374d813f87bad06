package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.HostileClient;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.runtime.Nanos;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Attacks on single rules of the ordering, in simulated time with seed 1. */
class OrderingAttackTest {
  @Test
  void largeBatchesThatOnlyTwoCorrectMembersGetDelayNobody() {
    AttackedGroup group = new AttackedGroup(true);
    group.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.EQUIVOCATE));
    for (int index = 0; index < 5; index++) {
      group.startHostileClient(index, HostileClient.Tactic.LARGE);
    }

    long[] latencies = group.measureLatencies(3 * Nanos.SECOND);

    assertThat(latencies[latencies.length - 1]).isLessThan(Scenario.DEADLINE_NANOS);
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
    assertThat(scenario.group.isMember(recipient)).isTrue();
    assertThat(scenario.getReplica(1).getCounter(ReplicaCounter.REJECTED_OVER_BUDGET)).isZero();
  }
}
