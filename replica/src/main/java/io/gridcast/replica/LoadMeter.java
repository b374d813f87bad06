package io.gridcast.replica;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures the ordering thread's rounds, so it follows the CPU that the replica really gets. */
public final class LoadMeter {
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Leaves time for writing to the links, which follows a round, and lets a joiner catch up. */
  private static final double MAX_BULK_UTILIZATION = 0.5;

  private static final int MAX_CONGESTION_FACTOR = 32;

  /** With this wait in each of a message's rounds, the tail is beyond the deadline. */
  private static final long SATURATED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Bounds how many ticks a saturation is remembered for, while slower hosts recover. */
  private static final int MAX_SATURATED_TICK_COUNT = 17;

  /**
   * The rounds of at least 10 ms.
   *
   * @param idleNanos the time in which the thread was neither in a round nor runnable
   * @param roundNanos the mean length of a round, with the wait for a CPU core
   * @param applyNanos the part of {@code roundNanos} that was spent applying entries
   * @param slowdown the recent ratio of the time that the thread's work took to its CPU time
   */
  public record Sample(
      long elapsedNanos, long idleNanos, long roundNanos, long applyNanos, double slowdown) {}

  private final ThreadClock threadClock;
  private long roundStartNanos = Long.MAX_VALUE;

  // The current sample. The totals are those at its start.
  private long sampleStartNanos;
  private long totalRunNanos;
  private long totalWaitNanos;
  private long totalBusyNanos = Long.MAX_VALUE;
  private long busyNanos;
  private long applyNanos;
  private int roundCount;

  // Sums that decay within about one period.
  private double recentRunNanos;
  private double recentWaitNanos;
  private double recentBusyNanos;

  private long periodStartNanos;
  private long periodBusyNanos;
  private int congestionFactor = 1;

  private long tickWaitNanos;
  private int tickRoundCount;
  private int saturatedTickCount;

  LoadMeter(ThreadClock threadClock, long nowNanos) {
    this.threadClock = threadClock;
    totalRunNanos = threadClock.getRunNanos();
    totalWaitNanos = threadClock.getWaitNanos();
    tickWaitNanos = totalWaitNanos;
    sampleStartNanos = nowNanos;
    periodStartNanos = nowNanos;
  }

  /** Returns how much bulk traffic must slow down: 1 while the thread has spare time. */
  public int getCongestionFactor() {
    return congestionFactor;
  }

  /** Starts a round, unless one is running. */
  void recordEvent(long nowNanos) {
    roundStartNanos = Math.min(roundStartNanos, nowNanos);
  }

  void addApplyTime(long durationNanos) {
    applyNanos += durationNanos;
  }

  /** Returns the sample that this round completes, if any. */
  @Nullable Sample finishRound(long nowNanos) {
    long durationNanos = nowNanos - Math.min(roundStartNanos, nowNanos);
    roundStartNanos = Long.MAX_VALUE;
    busyNanos += durationNanos;
    periodBusyNanos += durationNanos;
    roundCount++;
    tickRoundCount++;
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      congestionFactor =
          periodBusyNanos > MAX_BULK_UTILIZATION * (nowNanos - periodStartNanos)
              ? Math.min(MAX_CONGESTION_FACTOR, 2 * congestionFactor)
              : Math.max(1, congestionFactor / 2);
      periodStartNanos = nowNanos;
      periodBusyNanos = 0;
    }
    return nowNanos - sampleStartNanos >= SAMPLE_NANOS ? finishSample(nowNanos) : null;
  }

  /**
   * Ends a tick, and returns whether the host is or just was saturated. See journal/overload.md.
   */
  boolean sampleSaturation() {
    long totalNanos = threadClock.getWaitNanos();
    long waitNanos = (totalNanos - tickWaitNanos) / Math.max(1, tickRoundCount);
    tickWaitNanos = totalNanos;
    tickRoundCount = 0;
    saturatedTickCount += waitNanos > SATURATED_WAIT_NANOS ? 1 : -1;
    saturatedTickCount = Math.max(0, Math.min(MAX_SATURATED_TICK_COUNT, saturatedTickCount));
    return saturatedTickCount > 0;
  }

  private Sample finishSample(long nowNanos) {
    long elapsedNanos = nowNanos - sampleStartNanos;
    long runNanos = threadClock.getRunNanos() - totalRunNanos;
    long waitNanos = threadClock.getWaitNanos() - totalWaitNanos;
    totalRunNanos += runNanos;
    totalWaitNanos += waitNanos;
    // The thread also reads and writes sockets around the core's rounds.
    long threadBusyNanos = threadClock.getBusyNanos();
    busyNanos = Math.max(busyNanos, threadBusyNanos - totalBusyNanos);
    totalBusyNanos = threadBusyNanos;
    double decay = (double) PERIOD_NANOS / (double) (PERIOD_NANOS + elapsedNanos);
    recentRunNanos = decay * recentRunNanos + (double) runNanos;
    recentWaitNanos = decay * recentWaitNanos + (double) waitNanos;
    // Applying may wait for the disk, which says nothing about the cost of a request.
    recentBusyNanos = decay * recentBusyNanos + (double) (busyNanos - applyNanos);
    double recentNanos = Math.max(recentRunNanos + recentWaitNanos, recentBusyNanos);
    // Only the scheduler sees the wait after a wake-up, and only elapsed time a hypervisor's steal.
    long occupiedNanos = Math.min(elapsedNanos, Math.max(busyNanos, runNanos + waitNanos));
    Sample sample =
        new Sample(
            elapsedNanos,
            elapsedNanos - occupiedNanos,
            occupiedNanos / roundCount,
            applyNanos / roundCount,
            recentRunNanos < 1 ? 1 : Math.max(1, recentNanos / recentRunNanos));
    sampleStartNanos = nowNanos;
    busyNanos = 0;
    applyNanos = 0;
    roundCount = 0;
    return sample;
  }
}
