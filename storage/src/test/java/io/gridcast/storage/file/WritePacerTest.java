package io.gridcast.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.storage.StoreOptions;
import org.junit.jupiter.api.Test;

class WritePacerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long KIB = 1024;

  private final WritePacer pacer = new WritePacer(StoreOptions.DEFAULT);

  @Test
  void shrinksBurstAndPauseInProportionToSlowSync() {
    pacer.recordSync(32 * MILLISECOND / 5, false);

    assertThat(pacer.getBurstBytes(false)).isEqualTo(320 * KIB);
    assertThat(pacer.getMaxPauseNanos(false)).isEqualTo(25 * MILLISECOND);
  }

  @Test
  void keepsMinimumBurstAfterStall() {
    pacer.recordSync(60_000 * MILLISECOND, false);

    assertThat(pacer.getBurstBytes(false)).isEqualTo(256 * KIB);
    assertThat(pacer.getBurstBytes(true)).isEqualTo(256 * KIB);
  }

  @Test
  void expeditedBurstRecoversAtLatencyThatShrinksPacedBurst() {
    pacer.recordSync(60_000 * MILLISECOND, false);
    for (int count = 0; count < 20; count++) {
      pacer.recordSync(16 * MILLISECOND, true);
    }

    assertThat(pacer.getBurstBytes(true)).isEqualTo(StoreOptions.DEFAULT.syncIntervalBytes());
    assertThat(pacer.getMaxPauseNanos(true)).isZero();
  }
}
