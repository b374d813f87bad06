package io.gridcast.protocol.transport;

import java.util.concurrent.TimeUnit;

/** Tells whether events have reached a rate within the last 100 to 200 ms. */
public final class BusyMeter {
  private static final int SAMPLES_PER_SECOND = 10;
  private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1) / SAMPLES_PER_SECOND;

  private final int minSampleCount;
  private long sampleEndNanos = Long.MIN_VALUE;
  private long busyEndNanos = Long.MIN_VALUE;
  private int sampleCount;

  public BusyMeter(int minEventsPerSecond) {
    minSampleCount = minEventsPerSecond / SAMPLES_PER_SECOND;
  }

  public void addEvents(int count, long nowNanos) {
    if (nowNanos >= sampleEndNanos) {
      sampleEndNanos = nowNanos + SAMPLE_NANOS;
      sampleCount = 0;
    }
    sampleCount += count;
    if (sampleCount >= minSampleCount) {
      busyEndNanos = sampleEndNanos + SAMPLE_NANOS;
    }
  }

  public boolean isBusy(long nowNanos) {
    return nowNanos < busyEndNanos;
  }
}
