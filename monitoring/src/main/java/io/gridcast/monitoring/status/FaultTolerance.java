package io.gridcast.monitoring.status;

import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What a shard can still lose, by its most pessimistic observer. So a forged answer, or a host that
 * has links which the others lack, cannot raise a count.
 *
 * @param observations the shard as each host has it whose log is current
 * @param offlineSlots the hosts that report that their own log is not current
 */
public record FaultTolerance(List<ShardStatus> observations, Set<Integer> offlineSlots) {
  /** Merges {@code statuses}, which maps the slots of one cell to their wormholes' answers. */
  public static FaultTolerance mergeStatuses(int shard, Map<Integer, CellStatus> statuses) {
    List<ShardStatus> observations = new ArrayList<>();
    Set<Integer> offlineSlots = new HashSet<>();
    statuses.forEach(
        (slot, status) -> {
          // A wormhole that is no voter yet may be replaying old views.
          if (status.log().isCurrent() && status.log().voter()) {
            status.shards().stream()
                .filter(found -> found.shard() == shard)
                .forEach(observations::add);
          } else {
            offlineSlots.add(slot);
          }
        });
    return new FaultTolerance(observations, offlineSlots);
  }

  /** Returns the active, unsuspected members outside {@code lostSlots}. */
  public int countWorkingMembers(Set<Integer> lostSlots) {
    return observations.stream()
        .mapToInt(shard -> countSlots(shard, lostSlots, this::isWorking))
        .min()
        .orElse(0);
  }

  /**
   * Returns how many more members may fail or turn hostile. A slot that is out of the view uses the
   * allowance for one rebuild until it is overdue, and then counts as one of the f faults. So does
   * a member that is suspected, silent or blocked.
   */
  public int countTolerableFaults() {
    int faultyCount =
        observations.stream()
            .mapToInt(
                shard ->
                    countSlots(
                        shard,
                        Set.of(),
                        slot ->
                            slot.overdue() || (isMember(slot) && !isActiveAndUnsuspected(slot))))
            .max()
            .orElse(0);
    return Math.max(
        0,
        Math.min(
            countWorkingMembers(Set.of()) - Thresholds.QUORUM,
            Thresholds.MAX_HOSTILE - faultyCount));
  }

  /** Returns whether any observer has a working member in one of {@code slots}. */
  boolean hasWorkingMember(Set<Integer> slots) {
    return observations.stream()
        .flatMap(shard -> shard.slots().stream())
        .anyMatch(slot -> slots.contains(slot.slot()) && isWorking(slot));
  }

  private boolean isWorking(ShardStatus.Slot slot) {
    return isMember(slot) && isActiveAndUnsuspected(slot) && !offlineSlots.contains(slot.slot());
  }

  private static boolean isMember(ShardStatus.Slot slot) {
    return slot.state() == Member.State.MEMBER;
  }

  private static boolean isActiveAndUnsuspected(ShardStatus.Slot slot) {
    return slot.progress() == Progress.ACTIVE && slot.suspicion().isEmpty();
  }

  private static int countSlots(
      ShardStatus shard, Set<Integer> lostSlots, Predicate<ShardStatus.Slot> filter) {
    return (int)
        shard.slots().stream()
            .filter(slot -> !lostSlots.contains(slot.slot()) && filter.test(slot))
            .count();
  }
}
