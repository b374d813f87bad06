package io.gridcast.replica;

import java.util.concurrent.TimeUnit;
import org.HdrHistogram.IntCountsHistogram;

/** The percentiles of the latencies in the last few seconds. */
final class LatencyWindow {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_LATENCY_MICROS = TimeUnit.SECONDS.toMicros(60);

  private final IntCountsHistogram latencies = new IntCountsHistogram(16, MAX_LATENCY_MICROS, 2);
  private long startNanos;
  private long p50Micros;
  private long p99Micros;

  LatencyWindow(long nowNanos) {
    startNanos = nowNanos;
  }

  void recordLatency(long latencyNanos) {
    latencies.recordValue(Math.max(0, Math.min(MAX_LATENCY_MICROS, latencyNanos / 1000)));
  }

  /** Computes the percentiles, if a window has ended. */
  void advanceTo(long nowNanos) {
    if (nowNanos - startNanos >= WINDOW_NANOS) {
      p50Micros = latencies.getValueAtPercentile(50);
      p99Micros = latencies.getValueAtPercentile(99);
      latencies.reset();
      startNanos = nowNanos;
    }
  }

  long getP50Micros() {
    return p50Micros;
  }

  long getP99Micros() {
    return p99Micros;
  }
}
