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
    AttackedGroup group =
        new AttackedGroup(SETTINGS, AttackedGroup.CLIENT_COUNT, seed, FirstProposers.HOSTILE_SLOTS);
    long[] normalNanos = group.measureLatencies(2 * Nanos.SECOND);
    group.startAttack(
        AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(first), Attack.createDefault(second));

    long[] attackedNanos = group.measureLatencies(20 * Nanos.SECOND);

    assertThat(group.countActions(first)).isPositive();
    assertThat(attackedNanos[attackedNanos.length / 2])
        .isLessThan(normalNanos[normalNanos.length / 2] * 5 / 4);
    assertThat(attackedNanos[attackedNanos.length - 1]).isLessThan(Scenario.DEADLINE_NANOS);
  }

  @Test
  void distanceCausesFewHedgesAndLengthensNoCensorsTurn() {
    AttackedGroup group = new AttackedGroup(SETTINGS.withoutDirectVotes(), 14);
    group.measureBurst(200, 2 * Nanos.SECOND);
    long hedgeCount = group.scenario.sumCounter(ReplicaCounter.HEDGED_BATCHES);
    group.measureBurst(200, 2 * Nanos.SECOND);
    assertThat(group.scenario.sumCounter(ReplicaCounter.HEDGED_BATCHES) - hedgeCount)
        .as("for 400 messages")
        .isLessThan(20);

    group.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.CENSOR));

    assertThat(group.measureBurst(200, 2 * Nanos.SECOND).getMaxCommandNanos())
        .isLessThan(Scenario.DEADLINE_NANOS);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 6, 7})
  void meetsTheDeadlineInABurstWithSlowMembers(long seed) {
    AttackedGroup group = new AttackedGroup(SETTINGS, 14, seed, FirstProposers.HOSTILE_SLOTS);
    group.startAttack(
        AttackedGroup.HOSTILE_SLOTS,
        Attack.createDefault(AttackKind.SLOW),
        Attack.createDefault(AttackKind.CENSOR));
    group.measureBurst(63, 15 * Nanos.SECOND);

    long[] burstNanos = group.measureBurst(630, 8 * Nanos.SECOND).updateNanos();

    assertThat(burstNanos[burstNanos.length - 1]).isLessThan(Scenario.DEADLINE_NANOS);
  }
}
