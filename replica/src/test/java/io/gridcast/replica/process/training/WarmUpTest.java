package io.gridcast.replica.process.training;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.BootClock;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void answersEverySyntheticRequestAndEnds() {
    WarmUp warmUp = new WarmUp(Long.MAX_VALUE);
    assertThat(warmUp.isRunning()).isTrue();

    warmUp.runWorkload();

    assertThat(warmUp.getAnsweredCount()).isEqualTo(WarmUp.REQUEST_COUNT);
    assertThat(warmUp.isRunning()).isFalse();
  }

  @Test
  void endsAtItsDeadlineEvenIfItsThreadHasNotRun() {
    WarmUp warmUp = new WarmUp(BootClock.getNanos());
    assertThat(warmUp.isRunning()).isFalse();

    warmUp.runWorkload();

    assertThat(warmUp.getAnsweredCount()).isZero();
  }
}
