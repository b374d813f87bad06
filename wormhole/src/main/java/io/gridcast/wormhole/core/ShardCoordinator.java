package io.gridcast.wormhole.core;

import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.log.CellLog;
import java.util.HashMap;
import java.util.Map;

/**
 * Turns the hosts' reports into commands. It holds only soft state, from a host's candidacy to the
 * end of its term.
 */
final class ShardCoordinator {
  /** A shard with a batch in the last two rounds of a busy log is expected in the next. */
  private static final long ACTIVE_MICROS = 10_000;

  final CommandQueue queue;

  private final CellLog log;
  private final CellState state;
  private final Map<Integer, ShardTally> tallies = new HashMap<>();
  private final RebuildScheduler scheduler;

  ShardCoordinator(CoreSettings settings, CellLog log, CellState state, CommandQueue queue) {
    this.log = log;
    this.state = state;
    this.queue = queue;
    scheduler = new RebuildScheduler(settings, log, state, queue, this::getTally);
  }

  void onReport(int host, Command command, long nowNanos) {
    if (command instanceof Command.Batch batch) {
      ShardState shard = state.getShard(batch.shard());
      // A host sends only a member's votes. It may have applied a void that a candidate has not.
      if (batch.voteEpoch() > shard.history.getVoteEpoch()
          || (shard.history.isOpen(batch) && !shard.isThrottled())) {
        getTally(shard).votes.addVote(host, batch, queue);
      }
    } else if (command instanceof Command.MemberReport report) {
      ShardState shard = state.getShard(report.shard());
      getTally(shard).onReport(shard, host, report, nowNanos);
      if (state.firstPlacement.isEmpty() && !report.placementVotes().isEmpty()) {
        getTally(shard)
            .findFirstPlacement(shard)
            .map(Command.SetFirstPlacement::new)
            .ifPresent(queue::addCommand);
      }
    } else if (command instanceof Command.Contradiction report) {
      ShardState shard = state.getShard(report.shard());
      getTally(shard).onContradiction(shard, host, report.location(), nowNanos);
    } else {
      queue.addCommand(command);
    }
  }

  void onApplied(Command command) {
    if (command instanceof Command.Batch batch) {
      getTally(state.getShard(batch.shard())).votes.onApplied(batch);
    } else if (command instanceof Command.ShardCommand changed) {
      ShardState shard = state.getShard(changed.shard());
      getTally(shard).onShardChanged(shard);
      scheduler.onApplied(command);
    }
  }

  /** A busy replica votes once after each commit. Returns whether all shards have done that. */
  boolean isRoundComplete() {
    for (ShardState shard : state.shards.values()) {
      if (state.nowMicros - shard.lastBatchMicros < ACTIVE_MICROS
          && !getTally(shard).votes.hasDecidedSinceCommit) {
        return false;
      }
    }
    return true;
  }

  void poll(long nowNanos) {
    if (log.isCurrent()) {
      scheduler.poll(nowNanos);
    }
  }

  private ShardTally getTally(ShardState shard) {
    return tallies.computeIfAbsent(shard.id, id -> new ShardTally(shard, queue));
  }
}
