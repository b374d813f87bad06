package io.gridcast.wormhole.core;

import io.gridcast.wormhole.WormholePorts;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntConsumer;

/** Flushes the replicas' device. One flush serves every request that preceded its start. */
final class SharedFlush {
  private final WormholePorts ports;
  private final IntConsumer onShardFlushed;
  private Set<Integer> waitingShards = new LinkedHashSet<>();
  private long startedNumber;
  private long finishedNumber;

  SharedFlush(WormholePorts ports, IntConsumer onShardFlushed) {
    this.ports = ports;
    this.onShardFlushed = onShardFlushed;
  }

  /** Returns the number of a flush that has not started yet. */
  long requestFlush(int shard) {
    waitingShards.add(shard);
    return startedNumber + 1;
  }

  boolean isFinished(long number) {
    return number <= finishedNumber;
  }

  void startIfRequested() {
    if (waitingShards.isEmpty() || finishedNumber < startedNumber) {
      return;
    }
    Set<Integer> shards = waitingShards;
    waitingShards = new LinkedHashSet<>();
    startedNumber++;
    ports.flushReplicaDevice(
        () -> {
          finishedNumber++;
          shards.forEach(onShardFlushed::accept);
        });
  }
}
