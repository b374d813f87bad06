package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.simulator.AttackedGroup.FirstProposers;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.runtime.Nanos;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Attack mixes with round trips of 10 to 20 ms, in simulated time. */
class WideAreaAttackTest {
  private static final CellSettings SETTINGS = CellSettings.DEFAULT.withRoundTripMillis(20);

  @ParameterizedTest
  @CsvSource({"SLOW,CENSOR,1", "SLOW,CENSOR,6", "EQUIVOCATE,LIE,1", "EQUIVOCATE,LIE,7"})
  void keepsTheMedianAndMeetsTheDeadline(AttackKind first, AttackKind second, long seed) {
    AttackedGroup shard =
        new AttackedGroup(SETTINGS, AttackedGroup.CLIENT_COUNT, seed, FirstProposers.HOSTILE_SLOTS);
    long[] normalNanos = shard.measureLatencies(2 * Nanos.SECOND);
    shard.startAttack(
        AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(first), Attack.createDefault(second));

    long[] attackedNanos = shard.measureLatencies(20 * Nanos.SECOND);

    assertThat(shard.countActions(first)).isPositive();
    assertThat(attackedNanos[attackedNanos.length / 2])
        .isLessThan(normalNanos[normalNanos.length / 2] * 5 / 4);
    assertThat(attackedNanos[attackedNanos.length - 1]).isLessThan(Scenario.DEADLINE_NANOS);
  }

  @Test
  void distanceCausesFewHedgesAndLengthensNoCensorsTurn() {
    AttackedGroup shard = new AttackedGroup(SETTINGS.withoutDirectVotes(), 14);
    shard.measureBurst(200, 2 * Nanos.SECOND);
    long hedgeCount = shard.scenario.sumCounter(ReplicaCounter.HEDGED_BATCHES);
    shard.measureBurst(200, 2 * Nanos.SECOND);
    assertThat(shard.scenario.sumCounter(ReplicaCounter.HEDGED_BATCHES) - hedgeCount)
        .as("for 400 messages")
        .isLessThan(20);

    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.CENSOR));

    assertThat(shard.measureBurst(200, 2 * Nanos.SECOND).getMaxCommandNanos())
        .isLessThan(Scenario.DEADLINE_NANOS);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 6, 7})
  void meetsTheDeadlineInABurstWithSlowMembers(long seed) {
    AttackedGroup shard = new AttackedGroup(SETTINGS, 14, seed, FirstProposers.HOSTILE_SLOTS);
    shard.startAttack(
        AttackedGroup.HOSTILE_SLOTS,
        Attack.createDefault(AttackKind.SLOW),
        Attack.createDefault(AttackKind.CENSOR));
    shard.measureBurst(63, 15 * Nanos.SECOND);

    long[] burstNanos = shard.measureBurst(630, 8 * Nanos.SECOND).updateNanos();

    assertThat(burstNanos[burstNanos.length - 1]).isLessThan(Scenario.DEADLINE_NANOS);
  }
}
