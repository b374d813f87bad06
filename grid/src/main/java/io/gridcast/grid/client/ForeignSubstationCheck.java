package io.gridcast.grid.client;

import io.gridcast.base.BootClock;
import io.gridcast.client.SubstationGroups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the selected substations that may be in a cell of which the bundle has no group. Only that
 * cell lists such an assignment, so the evidence is that the default group lacks the substation.
 */
final class ForeignSubstationCheck {
  private static final int MIN_INTERVAL_SECONDS = 5;

  private record Probe(CompletableFuture<Boolean> isAbsent, long sentAtNanos) {}

  private final GroupSelector selector;
  private final Map<Integer, Probe> probes = new HashMap<>();
  private final Set<Integer> reportedSubstations = new HashSet<>();

  ForeignSubstationCheck(GroupSelector selector) {
    this.selector = selector;
  }

  /**
   * Returns one failure for each such substation, once. It does not block.
   *
   * @param clients gives a group's client, or null if the group is not followed
   */
  List<FleetEvent.Failure> pollFailures(IntFunction<@Nullable GridClient> clients) {
    SubstationGroups assignments = selector.assignments();
    List<Integer> substations =
        selector.substations().stream()
            .filter(each -> !assignments.isAssigned(each) && !reportedSubstations.contains(each))
            .toList();
    List<Integer> groups = substations.isEmpty() ? List.of() : assignments.listForeignGroups();
    if (groups.isEmpty()) {
      return List.of();
    }
    // That is at most one query a second, on average.
    long intervalNanos =
        TimeUnit.SECONDS.toNanos(Math.max(MIN_INTERVAL_SECONDS, substations.size()));
    List<FleetEvent.Failure> failures = new ArrayList<>();
    for (int substation : substations) {
      GridClient grid = clients.apply(assignments.getGroup(substation));
      if (grid != null && pollAbsence(grid, substation, intervalNanos)) {
        reportedSubstations.add(substation);
        String reason =
            "substation-%s is not in its default group, and may be in one of groups=%s, which the bundle lacks"
                .formatted(substation, groups);
        failures.add(new FleetEvent.Failure(groups.get(0), reason));
      }
    }
    return failures;
  }

  /** Any other outcome is asked for again, since a substation can leave its default group. */
  private boolean pollAbsence(GridClient grid, int substation, long intervalNanos) {
    Probe probe = probes.get(substation);
    if (probe != null && probe.isAbsent().getNow(false)) {
      return true;
    }
    long nowNanos = BootClock.getNanos();
    if (probe == null
        || (probe.isAbsent().isDone() && nowNanos - probe.sentAtNanos() >= intervalNanos)) {
      CompletableFuture<Boolean> isAbsent =
          grid.probeAbsence(substation).exceptionally(failure -> false);
      probes.put(substation, new Probe(isAbsent, nowNanos));
    }
    return false;
  }
}
