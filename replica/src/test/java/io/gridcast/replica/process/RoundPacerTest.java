package io.gridcast.replica.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundPacerTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos;
  private long coreWaitNanos;
  private long cpuPercent = 20;
  private long cpuNanos;
  private final RoundPacer pacer = new RoundPacer(() -> coreWaitNanos, () -> cpuNanos, 0);

  @Test
  void spacesRoundsOnlyWhileTheyWaitForACore() {
    assertThat(runRounds(500, MILLISECOND / 4)).isZero();
    assertThat(runRounds(500, MILLISECOND)).isBetween(5 * MILLISECOND, 6 * MILLISECOND);
    assertThat(runRounds(50, 50 * MILLISECOND)).isEqualTo(20 * MILLISECOND);
    assertThat(runRounds(3000, 0)).isLessThan(MILLISECOND / 100);
  }

  @Test
  void doesNotSpaceRoundsOfThreadThatUsesMostOfACore() {
    cpuPercent = 65;
    assertThat(runRounds(500, 2 * MILLISECOND)).isZero();
    cpuPercent = 40;
    assertThat(runRounds(500, 2 * MILLISECOND)).isPositive();
  }

  /** Returns the last interval. */
  private long runRounds(int roundCount, long waitNanos) {
    long intervalNanos = 0;
    for (int round = 0; round < roundCount; round++) {
      nowNanos += 10 * MILLISECOND;
      cpuNanos += 10 * MILLISECOND * cpuPercent / 100;
      coreWaitNanos += waitNanos;
      intervalNanos = pacer.countRound(nowNanos) - nowNanos;
    }
    return intervalNanos;
  }
}
