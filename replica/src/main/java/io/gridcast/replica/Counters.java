package io.gridcast.replica;

import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.wormhole.api.WormholeCall;

/** What a replica reports about itself to the operator, through its wormhole. */
public final class Counters {
  private static final ReplicaCounter[] COUNTERS = ReplicaCounter.values();

  private final long[] values = new long[COUNTERS.length];
  private final long[] reportedValues = new long[COUNTERS.length];
  private final LatencyWindow latencies;

  Counters(long nowNanos) {
    latencies = new LatencyWindow(nowNanos);
  }

  public void increment(ReplicaCounter counter) {
    add(counter, 1);
  }

  public void add(ReplicaCounter counter, long amount) {
    values[counter.ordinal()] += amount;
  }

  public void set(ReplicaCounter counter, long value) {
    values[counter.ordinal()] = value;
  }

  public long get(ReplicaCounter counter) {
    return values[counter.ordinal()];
  }

  void recordLatency(long latencyNanos) {
    latencies.recordLatency(latencyNanos);
  }

  void reportChanges(WormholePort wormhole, long nowNanos) {
    latencies.advanceTo(nowNanos);
    set(ReplicaCounter.LATENCY_P50_MICROS, latencies.getP50Micros());
    set(ReplicaCounter.LATENCY_P99_MICROS, latencies.getP99Micros());
    for (int index = 0; index < values.length; index++) {
      if (values[index] != reportedValues[index]) {
        reportedValues[index] = values[index];
        wormhole.send(new WormholeCall.CounterReport(index, values[index]));
      }
    }
  }
}
