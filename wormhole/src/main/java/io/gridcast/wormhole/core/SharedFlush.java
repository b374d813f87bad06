package io.gridcast.wormhole.core;

import io.gridcast.wormhole.WormholePorts;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntConsumer;

/** Flushes the replicas' device. One flush serves every request that preceded its start. */
final class SharedFlush {
  /** On a busy host, more requests then share a flush. See journal/shared-flush.md. */
  private static final long MIN_INTERVAL_NANOS = 1_000_000;

  private final WormholePorts ports;
  private final IntConsumer onGroupFlushed;
  private Set<Integer> waitingGroups = new LinkedHashSet<>();
  private long startedNumber;
  private long finishedNumber;
  private long nextStartNanos = Long.MIN_VALUE;

  SharedFlush(WormholePorts ports, IntConsumer onGroupFlushed) {
    this.ports = ports;
    this.onGroupFlushed = onGroupFlushed;
  }

  /** Returns the number of a flush that has not started yet. */
  long requestFlush(int group) {
    waitingGroups.add(group);
    return startedNumber + 1;
  }

  boolean isFinished(long number) {
    return number <= finishedNumber;
  }

  /** Returns when to call again. */
  long startIfDue(long nowNanos) {
    if (waitingGroups.isEmpty() || finishedNumber < startedNumber) {
      return Long.MAX_VALUE;
    } else if (nowNanos < nextStartNanos) {
      return nextStartNanos;
    }
    Set<Integer> groups = waitingGroups;
    waitingGroups = new LinkedHashSet<>();
    nextStartNanos = nowNanos + MIN_INTERVAL_NANOS;
    startedNumber++;
    ports.flushReplicaDevice(
        () -> {
          finishedNumber++;
          groups.forEach(onGroupFlushed::accept);
        });
    return Long.MAX_VALUE;
  }
}
