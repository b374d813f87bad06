package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.HostileClient;
import io.gridcast.simulator.AttackedGroup.FirstProposers;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.runtime.Nanos;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each attack against honest clients' latency, in simulated time with seed 1. The simulator also
 * fails a run with a wrong answer, or with the exclusion of a correct member.
 */
@ParameterizedClass(name = "hasDirectVotes={0}")
@ValueSource(booleans = {true, false})
class AttackLatencyTest {
  private static final long MAX_P99_NANOS = 10 * Nanos.MILLISECOND;
  private static final int REBUILT_SLOT = 3;

  private final boolean hasDirectVotes;
  private final AttackedGroup shard;

  AttackLatencyTest(boolean hasDirectVotes) {
    this.hasDirectVotes = hasDirectVotes;
    shard = new AttackedGroup(hasDirectVotes, FirstProposers.HOSTILE_SLOTS);
  }

  @ParameterizedTest
  @EnumSource(
      value = AttackKind.class,
      mode = EnumSource.Mode.EXCLUDE,
      names = {"STOLEN_KEYS", "EXHAUST_HOST", "TAMPER_FILES", "LATE_VOTE", "REPLAY_ORDERS"})
  void keepsLatencyLowWithTwoAttackersAndARebuild(AttackKind kind) {
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(kind));
    shard.scenario.faults.loseReplicaDisk(0, REBUILT_SLOT, false);

    assertTimely(kind.name(), 8 * Nanos.SECOND);
    assertThat(shard.countActions(kind)).isPositive();
    shard.scenario.waitUntil(
        "the rebuild", () -> shard.scenario.shard.getLog().getView().isMember(REBUILT_SLOT));
  }

  @Test
  void keepsTheMedianWhenProposersRaiseTheirDelaySlowly() {
    long normalNanos = getPercentile(shard.measureLatencies(Nanos.SECOND), 50);
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.SLOW));
    assertTimely("SLOW ramp", 16 * Nanos.SECOND);

    // A slow proposer keeps its rank, so in a busy group its clients wait for a hedge.
    long hedgeNanos = hasDirectVotes ? 0 : CellSettings.DEFAULT.getHedgeDelayNanos();
    assertThat(getPercentile(shard.measureLatencies(Nanos.SECOND), 50))
        .isLessThan(normalNanos + hedgeNanos + Nanos.MILLISECOND);
  }

  @ParameterizedTest
  @EnumSource(HostileClient.Tactic.class)
  void limitsAHostileClientAcrossAllMembers(HostileClient.Tactic tactic) {
    HostileClient client = shard.startHostileClient(0, tactic);
    long initialBatchCount = shard.countBatches();

    assertTimely("client " + tactic, Nanos.SECOND);
    assertThat(client.getActionCount()).isPositive();
    // One second of the client's allowance and its burst, and the honest messages.
    assertThat(shard.countBatches() - initialBatchCount).isLessThan(400 + 160 + 200);
  }

  @Test
  void limitsHostileProposersThatCarryAnAccomplicesRequests() {
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.FLOOD));
    shard.startHostileClient(0, HostileClient.Tactic.LARGE);

    assertTimely("FLOOD with client LARGE", Nanos.SECOND);
  }

  @Test
  void keepsLatencyLowWhenClientsDrainTwoVotersAndTwoOthersAbstain() {
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.SLOW));
    for (int index = 0; index < 6; index++) {
      shard.startHostileClient(index, HostileClient.Tactic.MINORITY);
    }

    assertTimely("SLOW with clients MINORITY", 3 * Nanos.SECOND);
  }

  private void assertTimely(String attack, long durationNanos) {
    long initialBatchCount = shard.countBatches();
    long[] latencies = shard.measureLatencies(durationNanos);
    String summary =
        String.format(
            Locale.ROOT,
            "attack=%s p50=%.1f p99=%.1f max=%.1f ms, batchCount=%d",
            attack,
            (double) getPercentile(latencies, 50) / 1e6,
            (double) getPercentile(latencies, 99) / 1e6,
            (double) getPercentile(latencies, 100) / 1e6,
            shard.countBatches() - initialBatchCount);
    System.out.println(summary);
    assertThat(getPercentile(latencies, 99)).as(summary).isLessThanOrEqualTo(MAX_P99_NANOS);
    assertThat(getPercentile(latencies, 100))
        .as(summary)
        .isLessThanOrEqualTo(Scenario.DEADLINE_NANOS);
  }

  private static long getPercentile(long[] sortedValues, int percentile) {
    return sortedValues[(sortedValues.length - 1) * percentile / 100];
  }
}
