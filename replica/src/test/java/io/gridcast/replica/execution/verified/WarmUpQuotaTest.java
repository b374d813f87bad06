package io.gridcast.replica.execution.verified;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpQuotaTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "10, 80", "600, 1000"})
  void coversOnlyTheFirstSlowCallsOfABurst(long callMillis, long expectedMillis) {
    WarmUpQuota quota = new WarmUpQuota();

    long takenNanos =
        LongStream.generate(() -> quota.takeNanos(callMillis * 1_000_000)).limit(1024).sum();

    assertThat(takenNanos).isEqualTo(expectedMillis * 1_000_000);
  }
}
