package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PublishWindowTest {
  private static final Duration EXPIRY = Duration.ofSeconds(8);

  /** The link commits one line after another, and the input always has a further one. */
  @ParameterizedTest
  @CsvSource({"30, 130, 130", "8000, 1, 2", "30, 100000, 2048"})
  void keepsLinkBusyAndCommitsEachLineBeforeItsExpiry(
      int lineLength, int linesPerSecond, int minPeakCount) throws InterruptedException {
    PublishWindow window = new PublishWindow(EXPIRY);
    ArrayDeque<Long> submissionNanos = new ArrayDeque<>();
    long nowNanos = 0;
    int peakCount = 0;
    for (int count = 0; count < 10_000; count++) {
      while (window.hasRoom(lineLength)) {
        window.acquireLine(lineLength);
        submissionNanos.add(nowNanos);
      }
      peakCount = Math.max(peakCount, submissionNanos.size());
      nowNanos += 1_000_000_000 / linesPerSecond;
      long latencyNanos = nowNanos - submissionNanos.remove();
      assertThat(latencyNanos).isLessThan(EXPIRY.toNanos() * 3 / 4);
      window.recordLatency(lineLength, latencyNanos);
      window.releaseLine(lineLength);
    }
    assertThat(peakCount).isGreaterThanOrEqualTo(minPeakCount);
  }
}
