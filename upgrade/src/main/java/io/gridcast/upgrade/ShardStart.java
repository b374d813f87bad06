package io.gridcast.upgrade;

import io.gridcast.protocol.GroupOrigin;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The position after which every shard's log begins: the highest numbers of any group in the cell.
 * A shard has the id of a group that it may not hold, and the wormholes keep their keys. With a
 * lower view number, that group's old certificates would pass for newer views of the shard.
 *
 * @param lastView has each slot's highest incarnation
 */
record ShardStart(long lastIndex, View lastView, long cellMicros) {
  /** {@code log} has at least one group. */
  static ShardStart computeStart(ReleasedLog log) {
    long lastIndex = 1; // Index 0 is that of the empty state.
    long viewNumber = 0;
    for (ReleasedLog.Group group : log.groups()) {
      lastIndex = Math.max(lastIndex, group.tail().getLastIndex());
      viewNumber = Math.max(viewNumber, group.view().number());
    }
    List<Member> members =
        IntStream.range(0, Thresholds.SLOT_COUNT)
            .mapToObj(slot -> selectNewestMember(log, slot))
            .toList();
    return new ShardStart(lastIndex, new View(viewNumber, members), log.cellMicros());
  }

  /** Returns the origin with which the group's indexes and view numbers continue without a gap. */
  GroupOrigin createOrigin(ReleasedLog.Group group) {
    return GroupOrigin.INITIAL.enterShard(
        group.forks(),
        new Fork(group.tail().getLastIndex(), cellMicros),
        lastIndex,
        group.view().number() - lastView.number(),
        cellMicros);
  }

  private static Member selectNewestMember(ReleasedLog log, int slot) {
    return Collections.max(
        log.groups().stream().map(group -> group.view().slots().get(slot)).toList(),
        Comparator.comparingLong(Member::incarnation));
  }
}
