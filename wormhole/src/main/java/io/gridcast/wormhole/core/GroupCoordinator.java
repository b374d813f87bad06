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
      getTally(group).onVote(group, host, batch.vote());
    } else if (command instanceof Command.MemberReport report) {
      GroupState group = state.getGroup(report.group());
      getTally(group).onReport(group, host, report, nowNanos);
    } else {
      queue.addCommand(command);
    }
  }

  void onApplied(Command command) {
    if (command instanceof Command.Batch batch) {
      GroupState group = state.getGroup(batch.group());
      getTally(group).onBatchApplied(group, batch.vote());
    }
    // Once the log is current, every batch comes from a tally here.
    if (command instanceof Command.GroupCommand changed
        && !(command instanceof Command.Batch && log.isCurrent())) {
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

  private GroupTally getTally(GroupState group) {
    return tallies.computeIfAbsent(group.id, id -> new GroupTally(group, queue));
  }
}
