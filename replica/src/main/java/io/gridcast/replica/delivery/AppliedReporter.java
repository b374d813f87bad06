package io.gridcast.replica.delivery;

import io.gridcast.replica.ReplicaContext;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Reports the history digest at the last entry of each second of agreed time, and when idle. All
 * replicas report the same positions, so an observer can compare their digests.
 */
final class AppliedReporter {
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ReplicaContext context;
  private final ShardLogState shardState;

  /** Each waits until all groups have applied the entries through its index. */
  private final ArrayDeque<WormholeCall.AppliedReport> unsentReports = new ArrayDeque<>();

  private long capturedIndex;
  private long lastEntrySecond;
  private long lastEntryNanos;

  AppliedReporter(ReplicaContext context, ShardLogState shardState) {
    this.context = context;
    this.shardState = shardState;
  }

  void captureBefore(LogEntry entry, long nowNanos) {
    long second = TimeUnit.MICROSECONDS.toSeconds(entry.timestampMicros());
    if (second != lastEntrySecond) {
      captureReport();
    }
    lastEntrySecond = second;
    lastEntryNanos = nowNanos;
  }

  void sendReports(long appliedIndex, long nowNanos) {
    if (shardState.getLastIndex() != capturedIndex
        && context.isDue(lastEntryNanos + IDLE_NANOS, nowNanos)) {
      captureReport();
    }
    while (!unsentReports.isEmpty() && unsentReports.getFirst().index() <= appliedIndex) {
      context.getPorts().wormhole().send(unsentReports.removeFirst());
    }
  }

  private void captureReport() {
    if (shardState.getLastIndex() != capturedIndex) {
      capturedIndex = shardState.getLastIndex();
      unsentReports.add(
          new WormholeCall.AppliedReport(capturedIndex, shardState.getHistoryDigest()));
    }
  }
}
