package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two members vote for competing records in a shard of 3 groups with a verified application. */
class RecordAttackTest {
  @Test
  void attacksEveryGroupAndDelaysNone() {
    Scenario scenario =
        new Scenario(
            CellSettings.DEFAULT.withLayout(new CellSettings.Layout(1, 3, false)), 1, true);
    try (scenario.environment) {
      new AttackedGroup(scenario, 1, 1, AttackedGroup.FirstProposers.ALL_SLOTS)
          .startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.EQUIVOCATE));
      Set<Digest> votedDigests = new HashSet<>();
      scenario.shard.setCallListener(
          (replica, call) -> {
            if (call instanceof WormholeCall.Vote vote) {
              votedDigests.add(vote.digest());
            }
          });

      scenario.runTraffic(100, 2 * Nanos.SECOND);

      scenario.assertTimely();
      for (int group : List.of(0, 1, 2)) {
        assertThat(scenario.shard.getLog().getEntries())
            .filteredOn(entry -> votedDigests.contains(computeTimeoutDigest(group, entry.index())))
            .as("attacked rounds of group=%d", group)
            .hasSizeGreaterThan(20);
      }
    }
  }

  private static Digest computeTimeoutDigest(int group, long roundIndex) {
    return Digest.compute(
        MemberRecord.create(group, RecordHeader.Kind.TIMEOUT, roundIndex, new byte[0])
            .header()
            .encode());
  }
}
