package io.gridcast.protocol.multiplex;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkWindowTest {
  private static final long MILLI = 1_000_000;
  private static final int FRAME_BYTES = 4000;

  private record Arrival(long timeNanos, int byteCount) {}

  /** The sender always has frames. The bottleneck has an unlimited queue. */
  @ParameterizedTest
  @CsvSource({"1, 100000", "1, 1000", "30, 10000", "80, 1000", "80, 20000"})
  void fillsTheBottleneckAndBoundsItsQueue(long roundTripMillis, long bytesPerMilli) {
    BulkWindow window = new BulkWindow();
    window.recordRoundTrip(roundTripMillis * MILLI);
    long oneWayNanos = roundTripMillis * MILLI / 2;
    ArrayDeque<Arrival> frames = new ArrayDeque<>();
    ArrayDeque<Arrival> credits = new ArrayDeque<>();
    long creditBytes = BulkWindow.MIN_BYTES;
    long idleAtNanos = 0;
    long maxQueueNanos = 0;
    long lastSecondBytes = 0;
    for (long nowNanos = 0; nowNanos < 4000 * MILLI; nowNanos += MILLI / 10) {
      while (!credits.isEmpty() && credits.element().timeNanos() <= nowNanos) {
        creditBytes += credits.remove().byteCount();
      }
      for (; creditBytes > 0; creditBytes -= FRAME_BYTES) {
        idleAtNanos = Math.max(idleAtNanos, nowNanos) + FRAME_BYTES * MILLI / bytesPerMilli;
        maxQueueNanos = Math.max(maxQueueNanos, idleAtNanos - nowNanos);
        frames.add(new Arrival(idleAtNanos + oneWayNanos, FRAME_BYTES));
      }
      while (!frames.isEmpty() && frames.element().timeNanos() <= nowNanos) {
        int byteCount = frames.remove().byteCount();
        lastSecondBytes += nowNanos >= 3000 * MILLI ? byteCount : 0;
        credits.add(new Arrival(nowNanos + oneWayNanos, window.addFrame(byteCount, nowNanos)));
      }
    }

    assertThat(lastSecondBytes).isGreaterThan(950 * bytesPerMilli);
    assertThat(maxQueueNanos).isLessThan(100 * MILLI);
  }
}
