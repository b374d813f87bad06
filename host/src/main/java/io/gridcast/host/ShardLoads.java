package io.gridcast.host;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Compares the shards' loads. Committed entries alone understate an overloaded shard, whose clients
 * put many messages in each, so the messages that its replica reports count too. A hostile replica
 * can inflate those, and thereby gets no more than its clients could give it.
 */
final class ShardLoads {
  /** Bounds what one shard can take from the others' part of a saturated host. */
  private static final double MAX_RELATIVE_LOAD = 3;

  private static final double MIN_EXCESS_LOAD = 1.25;

  /** Two of a replica's reports. */
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(1900);

  /** A replica's fixed cost. It also keeps a quiet cell's few entries from changing the result. */
  private static final double BASE_RATE_PER_SECOND = 100;

  /** {@code messageCount} is the replica's own word, and restarts with each incarnation. */
  record Totals(long entryCount, long messageCount) {}

  private final Map<Integer, Double> relativeLoads = new HashMap<>();
  private Map<Integer, Totals> startTotals = Map.of();
  private long startNanos;

  void addSample(Map<Integer, Totals> totalsByShard, long nowNanos) {
    if (!startTotals.isEmpty() && nowNanos - startNanos < SAMPLE_NANOS) {
      return;
    }
    double seconds = Math.max(SAMPLE_NANOS, nowNanos - startNanos) / 1e9;
    relativeLoads.clear();
    totalsByShard.forEach(
        (shard, totals) -> {
          Totals start = startTotals.getOrDefault(shard, totals);
          double count =
              Math.max(
                  (double) totals.entryCount - (double) start.entryCount,
                  (double) totals.messageCount - (double) start.messageCount);
          relativeLoads.put(shard, BASE_RATE_PER_SECOND + Math.max(0, count) / seconds);
        });
    // One inflated report would raise a mean until no correct shard stands out.
    double medianRate =
        relativeLoads.values().stream()
            .sorted()
            .skip(Math.max(0, relativeLoads.size() - 1) / 2)
            .findFirst()
            .orElse(1.0);
    relativeLoads.replaceAll((shard, rate) -> Math.min(MAX_RELATIVE_LOAD, rate / medianRate));
    startTotals = Map.copyOf(totalsByShard);
    startNanos = nowNanos;
  }

  /** Returns the shard's load as a multiple of the median, or 0 unless it is well above that. */
  double getExcessLoad(int shard) {
    double relativeLoad = relativeLoads.getOrDefault(shard, 0.0);
    return relativeLoad < MIN_EXCESS_LOAD ? 0 : relativeLoad;
  }
}
