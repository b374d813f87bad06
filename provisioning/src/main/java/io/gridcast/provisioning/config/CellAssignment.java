package io.gridcast.provisioning.config;

import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Distributes the hosts of each site evenly over the cells. See journal/sites.md. */
final class CellAssignment {
  private CellAssignment() {}

  /**
   * Returns {@code hosts} in the same order. Those that {@code fixedCells} does not name keep the
   * cell of their position unless another assignment spreads a site better. The caller validates
   * the cells' sizes.
   */
  static List<HostSpec> assignCells(List<HostSpec> hosts, Map<String, Integer> fixedCells) {
    List<HostSpec> positional = applyCells(hosts, fixedCells);
    List<HostSpec> spread = applyCells(hosts, spreadSites(hosts, fixedCells));
    if (!hasFullCells(spread)) {
      return positional;
    }
    Map<String, Long> spreadCounts = countMaxHostsPerCell(spread, fixedCells);
    boolean isSpread =
        countMaxHostsPerCell(positional, fixedCells).entrySet().stream()
            .allMatch(site -> site.getValue() <= spreadCounts.getOrDefault(site.getKey(), 0L));
    return isSpread && hasFullCells(positional) ? positional : spread;
  }

  /** Gives each host the cell with the fewest hosts of its site, and then with the fewest hosts. */
  private static Map<String, Integer> spreadSites(
      List<HostSpec> hosts, Map<String, Integer> fixedCells) {
    Map<String, Integer> cells = new HashMap<>(fixedCells);
    int cellCount = hosts.size() / Thresholds.SLOT_COUNT;
    Map<Integer, List<String>> sitesByCell = new HashMap<>();
    Map<String, List<HostSpec>> unassignedBySite = new LinkedHashMap<>();
    for (HostSpec host : hosts) {
      Integer cell = fixedCells.get(host.name());
      if (cell == null) {
        unassignedBySite.computeIfAbsent(host.site(), site -> new ArrayList<>()).add(host);
      } else {
        sitesByCell.computeIfAbsent(cell, key -> new ArrayList<>()).add(host.site());
      }
    }
    for (HostSpec host : unassignedBySite.values().stream().flatMap(List::stream).toList()) {
      IntStream.range(0, cellCount)
          .mapToObj(
              cell -> Map.entry(cell, sitesByCell.computeIfAbsent(cell, key -> new ArrayList<>())))
          .filter(cell -> cell.getValue().size() < Thresholds.SLOT_COUNT)
          .min(
              Map.Entry.comparingByValue(
                  Comparator.<List<String>>comparingInt(
                          sites -> Collections.frequency(sites, host.site()))
                      .thenComparingInt(List::size)))
          .ifPresent(
              cell -> {
                cell.getValue().add(host.site());
                cells.put(host.name(), cell.getKey());
              });
    }
    return cells;
  }

  private static List<HostSpec> applyCells(List<HostSpec> hosts, Map<String, Integer> cells) {
    return hosts.stream()
        .map(host -> host.withCell(cells.getOrDefault(host.name(), host.cell())))
        .toList();
  }

  private static boolean hasFullCells(List<HostSpec> hosts) {
    return hosts.stream().collect(Collectors.groupingBy(HostSpec::cell)).values().stream()
        .allMatch(cellHosts -> cellHosts.size() == Thresholds.SLOT_COUNT);
  }

  /** Omits the cells of only fixed hosts, whose bad layout must not excuse that of a new cell. */
  private static Map<String, Long> countMaxHostsPerCell(
      List<HostSpec> hosts, Map<String, Integer> fixedCells) {
    Set<Integer> openCells =
        hosts.stream()
            .filter(host -> !fixedCells.containsKey(host.name()))
            .map(HostSpec::cell)
            .collect(Collectors.toSet());
    Map<String, Long> maxCounts = new HashMap<>();
    hosts.stream()
        .filter(host -> openCells.contains(host.cell()))
        .collect(
            Collectors.groupingBy(
                host -> Map.entry(host.site(), host.cell()), Collectors.counting()))
        .forEach((key, count) -> maxCounts.merge(key.getKey(), count, Math::max));
    return maxCounts;
  }
}
