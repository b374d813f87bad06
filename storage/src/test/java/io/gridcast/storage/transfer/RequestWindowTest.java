package io.gridcast.storage.transfer;

import static io.gridcast.storage.transfer.TestCluster.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestWindowTest {
  @Test
  void growsOnLongPathAndShrinksToOneWhileResponsesQueue() {
    assertThat(listSizes(40, 41, 47, 61, 61, 61, 61, 61, 61, 61, 43))
        .containsExactly(2L, 3L, 4L, 4L, 4L, 4L, 3L, 2L, 1L, 1L, 2L);
  }

  @Test
  void growsToMaximumWhileOnlySomeResponsesAreDelayed() {
    assertThat(listSizes(1, 1, 1, 30, 20, 2, 25, 30, 15, 3, 40, 20, 1, 20, 20, 1, 30, 1))
        .isSorted()
        .endsWith((long) RequestWindow.MAX_SIZE);
  }

  @Test
  void growsWhenUsualLatencyIsFarAboveTheLowest() {
    assertThat(measureMeanSize(size -> 30)).isGreaterThan(6);
  }

  @Test
  void doesNotMistakeOwnQueueForUsualLatency() {
    assertThat(measureMeanSize(size -> 10 * size)).isLessThan(2.5);
  }

  private static double measureMeanSize(IntUnaryOperator latencyMillisBySize) {
    RequestWindow window = new RequestWindow();
    window.recordResponse(0, 10 * MILLISECOND);
    IntSummaryStatistics sizes = new IntSummaryStatistics();
    for (long nowNanos = 0; nowNanos < 20_000 * MILLISECOND; nowNanos += 30 * MILLISECOND) {
      int size = window.getSize(nowNanos);
      sizes.accept(size);
      window.recordResponse(
          nowNanos, nowNanos + latencyMillisBySize.applyAsInt(size) * MILLISECOND);
    }
    return sizes.getAverage();
  }

  private static LongStream listSizes(long... latenciesMillis) {
    RequestWindow window = new RequestWindow();
    return LongStream.of(latenciesMillis)
        .map(
            latencyMillis -> {
              window.recordResponse(0, latencyMillis * MILLISECOND);
              return window.getSize(0);
            });
  }
}
