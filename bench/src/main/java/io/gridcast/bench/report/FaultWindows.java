package io.gridcast.bench.report;

import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.bench.workload.Workload;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** When the workload's faults held each slot. */
final class FaultWindows {
  private final Map<List<Integer>, List<Window>> windows = new HashMap<>();
  private final int cellCount;
  private final Set<Integer> failedHosts;

  private record Window(FaultKind kind, long incarnation, long startMicros, long endMicros) {}

  /** {@code failedHosts} failed at unknown times, so they count as failed throughout. */
  FaultWindows(
      Workload workload,
      List<HostRecord.Strike> strikes,
      MembershipHistory membership,
      int cellCount,
      Set<Integer> failedHosts) {
    this.cellCount = cellCount;
    this.failedHosts = failedHosts;
    for (HostRecord.Strike strike : strikes) {
      FaultKind kind = workload.faults().get(strike.fault()).kind();
      if (kind == FaultKind.REBUILD) {
        continue;
      }
      for (IncarnationId victim : strike.victims()) {
        // The fault of one process ends with it. That of a host also holds the successors.
        long removalMicros =
            kind.targetsHosts()
                ? Long.MAX_VALUE
                : membership.getRemovalMicros().getOrDefault(victim, Long.MAX_VALUE);
        windows
            .computeIfAbsent(List.of(victim.shard(), victim.slot()), unused -> new ArrayList<>())
            .add(
                new Window(
                    kind,
                    victim.incarnation(),
                    strike.startMicros(),
                    Math.min(strike.endMicros(), removalMicros)));
      }
    }
  }

  /**
   * Returns whether {@code replica} ever ran hostile code, or a fault held it within the interval.
   */
  boolean isIncarnationFaulty(IncarnationId replica, long fromMicros, long toMicros) {
    return hasWindow(
        replica.shard(),
        replica.slot(),
        window ->
            (window.kind.targetsHosts() || window.incarnation == replica.incarnation())
                && (window.kind.isAttack() || overlapsInterval(window, fromMicros, toMicros)));
  }

  boolean isSlotFaulty(int shard, int slot, long fromMicros, long toMicros) {
    return hasWindow(shard, slot, window -> overlapsInterval(window, fromMicros, toMicros));
  }

  /**
   * Returns whether a fault held a later incarnation than {@code predecessor} within the interval.
   */
  boolean isSuccessorFaulty(IncarnationId predecessor, long fromMicros, long toMicros) {
    return hasWindow(
        predecessor.shard(),
        predecessor.slot(),
        window ->
            (window.kind.targetsHosts() || window.incarnation > predecessor.incarnation())
                && overlapsInterval(window, fromMicros, toMicros));
  }

  /** Returns whether faults in the interval left fewer than a quorum beside {@code slot}. */
  boolean lacksQuorum(int shard, int slot, long fromMicros, long toMicros) {
    return IntStream.range(0, Thresholds.SLOT_COUNT)
            .filter(other -> other != slot && !isSlotFaulty(shard, other, fromMicros, toMicros))
            .count()
        < Thresholds.QUORUM;
  }

  boolean isOnFailedHost(int shard, int slot) {
    return failedHosts.contains(shard % cellCount * Thresholds.SLOT_COUNT + slot);
  }

  private boolean hasWindow(int shard, int slot, Predicate<Window> filter) {
    return isOnFailedHost(shard, slot)
        || windows.getOrDefault(List.of(shard, slot), List.of()).stream().anyMatch(filter);
  }

  private static boolean overlapsInterval(Window window, long fromMicros, long toMicros) {
    return window.startMicros < toMicros && fromMicros < window.endMicros;
  }
}
