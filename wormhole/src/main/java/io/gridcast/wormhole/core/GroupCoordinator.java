package io.gridcast.wormhole.core;

import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.log.CellLog;
import java.util.HashMap;
import java.util.Map;

/**
 * Turns the hosts' reports into commands. It holds only soft state, from a host's candidacy to the
 * end of its term.
 */
final class GroupCoordinator {
  final CommandQueue queue;

  private final CellLog log;
  private final CellState state;
  private final Map<Integer, GroupTally> tallies = new HashMap<>();
  private final Map<Integer, VoteTally> voteTallies = new HashMap<>();
  private final RebuildScheduler scheduler;

  GroupCoordinator(CoreSettings settings, CellLog log, CellState state, CommandQueue queue) {
    this.log = log;
    this.state = state;
    this.queue = queue;
    scheduler = new RebuildScheduler(settings, log, state, queue, this::getTally);
  }

  void onReport(int host, Command command, long nowNanos) {
    if (command instanceof Command.Batch batch) {
      GroupState group = state.getGroup(batch.group());
      // A host sends only a member's votes. It may have applied a void that a candidate has not.
      if (batch.voidIndex() > group.history.getVoidIndex()
          || (group.history.isOpen(batch) && !group.isThrottled())) {
        getVoteTally(group.id).addVote(host, batch, queue);
      }
    } else if (command instanceof Command.MemberReport report) {
      GroupState group = state.getGroup(report.group());
      getTally(group).onReport(group, host, report, nowNanos);
    } else if (command instanceof Command.Contradiction report) {
      GroupState group = state.getGroup(report.group());
      getTally(group).onContradiction(group, host, report.location(), nowNanos);
    } else {
      queue.addCommand(command);
    }
  }

  void onApplied(Command command) {
    if (command instanceof Command.Batch batch) {
      getVoteTally(batch.group()).onApplied(batch);
    } else if (command instanceof Command.GroupCommand changed) {
      GroupState group = state.getGroup(changed.group());
      getTally(group).onGroupChanged(group);
      scheduler.onApplied(command);
    }
  }

  void poll(long nowNanos) {
    if (log.isCurrent()) {
      scheduler.poll(nowNanos);
    }
  }

  private VoteTally getVoteTally(int group) {
    return voteTallies.computeIfAbsent(group, id -> new VoteTally());
  }

  private GroupTally getTally(GroupState group) {
    return tallies.computeIfAbsent(group.id, id -> new GroupTally(group, queue));
  }
}
