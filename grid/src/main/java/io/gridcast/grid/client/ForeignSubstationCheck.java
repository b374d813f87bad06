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
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Probe(CompletableFuture<Boolean> isAbsent, long sentAtNanos) {}

  private final GroupSelector selector;
  private final Map<Integer, Probe> probes = new HashMap<>();
  private final Set<Integer> answeredSubstations = new HashSet<>();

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
            .filter(each -> !assignments.isAssigned(each) && !answeredSubstations.contains(each))
            .toList();
    List<Integer> groups = substations.isEmpty() ? List.of() : assignments.listForeignGroups();
    if (groups.isEmpty()) {
      return List.of();
    }
    List<FleetEvent.Failure> failures = new ArrayList<>();
    for (int substation : substations) {
      GridClient grid = clients.apply(assignments.getGroup(substation));
      if (grid != null && pollAbsence(grid, substation)) {
        String reason =
            "substation-%s is not in its default group, and may be in one of groups=%s, which the bundle lacks"
                .formatted(substation, groups);
        failures.add(new FleetEvent.Failure(groups.get(0), reason));
      }
    }
    return failures;
  }

  private boolean pollAbsence(GridClient grid, int substation) {
    Probe probe = probes.get(substation);
    long nowNanos = BootClock.getNanos();
    if (probe == null
        || (probe.isAbsent().isCompletedExceptionally()
            && nowNanos - probe.sentAtNanos() >= RETRY_INTERVAL_NANOS)) {
      probes.put(substation, new Probe(grid.probeAbsence(substation), nowNanos));
    } else if (probe.isAbsent().isDone() && !probe.isAbsent().isCompletedExceptionally()) {
      answeredSubstations.add(substation);
      return probe.isAbsent().join();
    }
    return false;
  }
}
