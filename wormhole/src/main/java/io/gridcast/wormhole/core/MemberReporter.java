package io.gridcast.wormhole.core;

import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.WormholeCall.Accusation;
import io.gridcast.wormhole.api.WormholeCall.FirstPlacement;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * One incarnation's accusations, and its votes but those for batches, sent as one bounded report.
 */
final class MemberReporter {
  /** The interval at which a report is repeated while any part of it is undecided. */
  static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int REPORTS_PER_SECOND = 20;
  private static final int REPORT_BURST = 8;

  private record TimedAccusation(Accusation accusation, long expiresAtNanos) {}

  private final ReportOutbox outbox;
  private final long incarnation;
  private final TokenBucket budget;
  private final NavigableMap<Long, Checkpoint> checkpoints = new TreeMap<>();
  private final Map<Integer, TimedAccusation> accusations = new TreeMap<>();

  private List<FirstPlacement> placementVotes = List.of();
  private long dueAtNanos = Long.MIN_VALUE;

  MemberReporter(ReportOutbox outbox, long incarnation, long nowNanos) {
    this.outbox = outbox;
    this.incarnation = incarnation;
    budget = new TokenBucket(REPORTS_PER_SECOND, REPORT_BURST, nowNanos);
  }

  void addCheckpoint(Checkpoint checkpoint) {
    if (checkpoints.putIfAbsent(checkpoint.index(), checkpoint) == null) {
      resendReport();
    }
    if (checkpoints.size() > Budgets.CHECKPOINT_WINDOW) {
      checkpoints.pollFirstEntry();
    }
  }

  void addAccusation(Accusation accusation, long nowNanos) {
    if (accusations.put(
            accusation.slot(), new TimedAccusation(accusation, nowNanos + Budgets.ACCUSATION_NANOS))
        == null) {
      resendReport();
    }
  }

  void setPlacementVotes(List<FirstPlacement> votes) {
    placementVotes = votes;
    resendReport();
  }

  void resendReport() {
    dueAtNanos = Long.MIN_VALUE;
  }

  /** Returns when to call again. */
  long sendIfDue(ShardState shard, long nowNanos) {
    if (nowNanos < dueAtNanos) {
      return dueAtNanos;
    }
    checkpoints.headMap(shard.checkpoint.index(), true).clear();
    boolean withdrawn =
        accusations
            .values()
            .removeIf(
                timed ->
                    nowNanos >= timed.expiresAtNanos()
                        || !shard.slots[timed.accusation().slot()].isRunning(
                            timed.accusation().incarnation()));

    long waitNanos = budget.getWaitNanos(1, nowNanos);
    if (!withdrawn && checkpoints.isEmpty() && accusations.isEmpty() && placementVotes.isEmpty()) {
      dueAtNanos = Long.MAX_VALUE;
    } else if (waitNanos > 0) {
      dueAtNanos = nowNanos + waitNanos;
    } else {
      budget.take(1, nowNanos);
      List<Accusation> active =
          accusations.values().stream().map(TimedAccusation::accusation).toList();
      outbox.trySend(
          new Command.MemberReport(
              shard.id, incarnation, List.copyOf(checkpoints.values()), active, placementVotes));
      dueAtNanos = nowNanos + REPEAT_NANOS;
    }
    return dueAtNanos;
  }
}
