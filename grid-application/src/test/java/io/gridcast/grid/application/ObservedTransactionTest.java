package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.Transaction;
import org.junit.jupiter.api.Test;

/** A default method of {@link Transaction} would hide the replica's implementation. */
class ObservedTransactionTest {
  private final InMemoryGroup group = new InMemoryGroup();
  private final Transaction observed = new ObservedTransaction(group, payload -> {});

  @Test
  void returnsTheDelegatesRestoreAndRollbackTimes() {
    group.restoreMicros = 5;
    group.rollbackMicros = 7;

    assertThat(observed.getRestoreMicros()).isEqualTo(5);
    assertThat(observed.getRollbackMicros()).isEqualTo(7);
  }

  @Test
  void forwardsTheRequestToKeepEffects() {
    observed.keepEffectsOnRejection();

    assertThat(group.keepsEffectsOnRejection).isTrue();
  }
}
