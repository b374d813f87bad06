package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IoLimitTest {
  private static final long GUARANTEED_RATE = 100;

  private final IoLimit limit = new IoLimit();
  private long total;

  @Test
  void limitsNeitherOnAnIdleDiskNorBelowTheGuaranteedRate() {
    runPolls(50, 100_000, false);
    runPolls(5, GUARANTEED_RATE, true);
    assertThat(limit.getLimit()).isEqualTo(IoLimit.UNLIMITED);
  }

  @Test
  void allowsABurstOnACongestedDisk() {
    runPolls(5, 4 * GUARANTEED_RATE, true);
    assertThat(limit.getLimit()).isEqualTo(IoLimit.UNLIMITED);
    runPolls(2, 4 * GUARANTEED_RATE, true);
    assertThat(limit.getLimit()).isEqualTo(GUARANTEED_RATE);
  }

  @Test
  void fallsToTheGuaranteedRateAndEndsOnceUnused() {
    runPolls(10, 100_000, true);
    assertThat(limit.getLimit()).isEqualTo(GUARANTEED_RATE);
    assertThat(limit.isExceeded()).isTrue();

    runPolls(10, GUARANTEED_RATE, false);
    assertThat(limit.getLimit()).isStrictlyBetween(GUARANTEED_RATE, 2 * GUARANTEED_RATE);
    assertThat(limit.isExceeded()).isFalse();

    runPolls(40, 1, false);
    assertThat(limit.getLimit()).isEqualTo(IoLimit.UNLIMITED);
  }

  @Test
  void risesAtOnceForATransfer() {
    runPolls(10, 100_000, true);
    assertThat(limit.updateLimit(true, 200_000)).isTrue();
    assertThat(limit.getLimit()).isEqualTo(200_000);
  }

  private void runPolls(int pollCount, long rate, boolean isCongested) {
    for (int index = 0; index < pollCount; index++) {
      total += rate;
      limit.recordTotal(total, 1);
      limit.updateLimit(isCongested, GUARANTEED_RATE);
    }
  }
}
