package io.gridcast.monitoring.status;

import io.gridcast.provisioning.config.SiteLoss;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Whether some hosts of one cell may stop now, and the lines that explain it. */
public record StopCheck(boolean isSafe, List<String> lines) {
  /**
   * A stop is safe if each shard then serves, and either tolerates {@code minFaultCount} faults or
   * loses no working member.
   */
  public static StopCheck checkSlots(
      DeploymentStatus status, int cell, Set<Integer> slots, int minFaultCount) {
    Optional<String> mismatch = status.findInventoryMismatch();
    if (mismatch.isPresent()) {
      return createRefusal(mismatch.get());
    }
    if (!status.isLogCurrent(cell)) {
      return createRefusal("no host of cell %s that answers has a coordinator".formatted(cell));
    }
    for (GroupReport shard : status.listShards()) {
      if (shard.cell() == cell && shard.isShardStoppedOrDiverged()) {
        return createRefusal(
            "shard %s of cell %s has stopped or diverged".formatted(shard.getShard(), cell));
      }
    }
    boolean isSafe = true;
    int minMemberCount = Thresholds.SLOT_COUNT;
    for (FaultTolerance shard : status.listTolerances(cell)) {
      int memberCount = shard.countWorkingMembers(slots);
      int requiredCount = Thresholds.QUORUM + (shard.hasWorkingMember(slots) ? minFaultCount : 0);
      isSafe &= memberCount >= requiredCount;
      minMemberCount = Math.min(minMemberCount, memberCount);
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        "cell %s would have %s working members: %s"
            .formatted(cell, minMemberCount, SiteLoss.describeOutcome(minMemberCount)));
    status.listSiteLosses(cell, slots).stream()
        .filter(SiteLoss::stopsCell)
        .forEach(loss -> lines.add("and " + loss.formatLine()));
    return new StopCheck(isSafe, lines);
  }

  private static StopCheck createRefusal(String reason) {
    return new StopCheck(false, List.of(reason));
  }
}
