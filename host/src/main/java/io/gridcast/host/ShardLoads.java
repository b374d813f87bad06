package io.gridcast.host;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Compares the shards' loads by the entries that the wormhole has committed. A replica's CPU time
 * would be more exact, but a hostile one could spin to raise it.
 */
final class ShardLoads {
  /** Bounds what the clients of one shard can take from the others' part of a saturated host. */
  private static final double MAX_RELATIVE_LOAD = 3;

  private static final double MIN_EXCESS_LOAD = 1.25;

  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  /** A replica's fixed cost. It also keeps a quiet cell's few entries from changing the result. */
  private static final double BASE_ENTRIES_PER_SECOND = 100;

  private final Map<Integer, Double> relativeLoads = new HashMap<>();
  private Map<Integer, Long> startIndexes = Map.of();
  private long startNanos;

  /** {@code lastIndexes} has the last index of each shard's log. */
  void addSample(Map<Integer, Long> lastIndexes, long nowNanos) {
    if (!startIndexes.isEmpty() && nowNanos - startNanos < SAMPLE_NANOS) {
      return;
    }
    double seconds = Math.max(SAMPLE_NANOS, nowNanos - startNanos) / 1e9;
    relativeLoads.clear();
    lastIndexes.forEach(
        (shard, index) -> {
          long entryCount = Math.max(0, index - startIndexes.getOrDefault(shard, index));
          relativeLoads.put(shard, BASE_ENTRIES_PER_SECOND + (double) entryCount / seconds);
        });
    double meanRate = relativeLoads.values().stream().mapToDouble(rate -> rate).average().orElse(1);
    relativeLoads.replaceAll((shard, rate) -> Math.min(MAX_RELATIVE_LOAD, rate / meanRate));
    startIndexes = Map.copyOf(lastIndexes);
    startNanos = nowNanos;
  }

  /** Returns the shard's load as a multiple of the mean, or 0 unless it is well above that. */
  double getExcessLoad(int shard) {
    double relativeLoad = relativeLoads.getOrDefault(shard, 0.0);
    return relativeLoad < MIN_EXCESS_LOAD ? 0 : relativeLoad;
  }
}
