package io.gridcast.replica.clients;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.ReplicaFrame;
import java.util.concurrent.TimeUnit;

/**
 * Chooses how far apart the clients must send their ordinary requests, so that commands stay on
 * time. Most of a message's cost belongs to its request, so coalescing at the senders ends an
 * overload where reordering at the replica cannot. See journal/overload-backoff.md.
 */
final class OverloadController {
  /** From arrival to reply at this member. The sender sees about half as much again. */
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A backoff makes telemetry late, so a stall or a failover must not start one. */
  private static final int MIN_OVERLOADED_SAMPLE_COUNT = 4;

  private static final double OVERLOADED_SLOW_FRACTION = 0.05;
  private static final double MAX_SLOW_FRACTION = 0.005;

  /** Below this the thread is not short of CPU, so fewer requests would not help. */
  private static final double MIN_OVERLOADED_DEMAND = 0.4;

  /** Up to this interval the clients' own pacing coalesces as much. */
  private static final int MIN_INTERVAL_MILLIS = 100;

  // The commands of the current sample.
  private int commandCount;
  private SlowCommandCounter slowCommands = new SlowCommandCounter();
  private SlowCommandCounter nearlySlowCommands = new SlowCommandCounter();

  private int overloadedSampleCount;
  private int intervalMillis;

  void recordCommand(int group, ClientId sender, long latencyNanos) {
    commandCount++;
    if (latencyNanos > SLOW_NANOS) {
      slowCommands.addCommand(group, sender);
    }
    if (latencyNanos > SLOW_NANOS / 2) {
      nearlySlowCommands.addCommand(group, sender);
    }
  }

  /**
   * Ends a sample of about a second, and returns the interval in milliseconds, or 0 for none.
   *
   * @param cpuDemand the fraction of the sample in which the thread ran or waited for a core
   * @param groupCount the number of groups in the shard
   */
  int finishSample(double cpuDemand, int groupCount) {
    int slowCount = slowCommands.getTrimmedCount(groupCount);
    int nearlySlowCount = nearlySlowCommands.getTrimmedCount(groupCount);
    boolean lacksCpu = cpuDemand > MIN_OVERLOADED_DEMAND;
    boolean isOverloaded = lacksCpu && slowCount > OVERLOADED_SLOW_FRACTION * commandCount;
    overloadedSampleCount =
        Math.max(
            0,
            Math.min(MIN_OVERLOADED_SAMPLE_COUNT, overloadedSampleCount + (isOverloaded ? 1 : -1)));
    if (intervalMillis == 0) {
      intervalMillis =
          overloadedSampleCount == MIN_OVERLOADED_SAMPLE_COUNT ? MIN_INTERVAL_MILLIS : 0;
    } else if (lacksCpu && slowCount > MAX_SLOW_FRACTION * commandCount) {
      intervalMillis = Math.min(ReplicaFrame.Backoff.MAX_INTERVAL_MILLIS, intervalMillis * 3 / 2);
    } else if (cpuDemand < MIN_OVERLOADED_DEMAND / 2
        || nearlySlowCount <= OVERLOADED_SLOW_FRACTION * commandCount) {
      intervalMillis = intervalMillis <= MIN_INTERVAL_MILLIS ? 0 : intervalMillis * 4 / 5;
    }
    commandCount = 0;
    slowCommands = new SlowCommandCounter();
    nearlySlowCommands = new SlowCommandCounter();
    return intervalMillis;
  }
}
