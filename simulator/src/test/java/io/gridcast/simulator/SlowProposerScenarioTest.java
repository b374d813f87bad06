package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.simulator.AttackedGroup.FirstProposers;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/**
 * The ramp of {@link AttackLatencyTest} without direct votes, and with no allowance for a hedge.
 */
class SlowProposerScenarioTest {
  private final AttackedGroup shard = new AttackedGroup(false, FirstProposers.HOSTILE_SLOTS);

  @Test
  @ExpectedFailure("slow-proposer-is-not-demoted")
  void demotesProposersThatRaiseTheirDelaySlowly() {
    long normalNanos = measureMedianNanos();
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.SLOW));
    shard.measureLatencies(16 * Nanos.SECOND);

    // A single second can fall into one of the attacker's backoffs.
    for (int second = 0; second < 4; second++) {
      assertThat(measureMedianNanos()).isLessThan(normalNanos + Nanos.MILLISECOND);
    }
  }

  private long measureMedianNanos() {
    long[] latencyNanos = shard.measureLatencies(Nanos.SECOND);
    return latencyNanos[(latencyNanos.length - 1) / 2];
  }
}
