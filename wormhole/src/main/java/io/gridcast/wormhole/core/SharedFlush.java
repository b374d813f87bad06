package io.gridcast.wormhole.core;

import io.gridcast.wormhole.WormholePorts;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntConsumer;

/** Flushes the replicas' device. One flush serves every request that preceded its start. */
final class SharedFlush {
  private final WormholePorts ports;
  private final IntConsumer onGroupFlushed;
  private Set<Integer> waitingGroups = new LinkedHashSet<>();
  private long startedNumber;
  private long finishedNumber;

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

  void startIfRequested() {
    if (waitingGroups.isEmpty() || finishedNumber < startedNumber) {
      return;
    }
    Set<Integer> groups = waitingGroups;
    waitingGroups = new LinkedHashSet<>();
    startedNumber++;
    ports.flushReplicaDevice(
        () -> {
          finishedNumber++;
          groups.forEach(onGroupFlushed::accept);
        });
  }
}
