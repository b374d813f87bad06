package io.gridcast.replica;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.ReplicaCounter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * One group's late messages: for each client, the greater of what this replica has counted and what
 * the client has reported. A report counts only after a stall that the replica has seen itself, so
 * neither a client's own network nor a false report raises an alert.
 */
public final class LateMessageTotal {
  /** How long after a stall its reports count, and a client's tally is kept. */
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Bounds what one false tally adds. */
  static final long MAX_REPORTED_COUNT = 1_000_000;

  private final Counters shardCounters;
  private final StallDetector stalls;
  private final Map<ClientId, Tally> tallies = new HashMap<>();
  private long countedAtNanos = Long.MIN_VALUE;
  private long total;

  private static final class Tally {
    long ownCount;
    long reportedCount;
    long changedAtNanos;

    long getCount() {
      return Math.max(ownCount, reportedCount);
    }
  }

  LateMessageTotal(Counters shardCounters, StallDetector stalls) {
    this.shardCounters = shardCounters;
    this.stalls = stalls;
  }

  long getTotal() {
    return total;
  }

  void addOwnCount(ClientId client, long messageCount, long nowNanos) {
    countedAtNanos = nowNanos;
    addCounts(client, messageCount, 0, nowNanos);
  }

  public void addReport(ClientId client, int messageCount, long nowNanos) {
    long startNanos = nowNanos - WINDOW_NANOS;
    if (countedAtNanos > startNanos || stalls.hasStallSince(startNanos)) {
      addCounts(client, 0, messageCount, nowNanos);
    }
  }

  void removeIdleClients(long nowNanos) {
    tallies.values().removeIf(tally -> nowNanos - tally.changedAtNanos > WINDOW_NANOS);
  }

  private void addCounts(ClientId client, long ownCount, long reportedCount, long nowNanos) {
    Tally tally = tallies.computeIfAbsent(client, key -> new Tally());
    long previousCount = tally.getCount();
    tally.ownCount += ownCount;
    tally.reportedCount = Math.min(MAX_REPORTED_COUNT, tally.reportedCount + reportedCount);
    tally.changedAtNanos = nowNanos;
    total += tally.getCount() - previousCount;
    shardCounters.add(ReplicaCounter.LATE_REQUESTS, tally.getCount() - previousCount);
  }
}
