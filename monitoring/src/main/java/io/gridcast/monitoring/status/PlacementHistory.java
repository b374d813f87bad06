package io.gridcast.monitoring.status;

import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.InheritedOwnership;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which shard held each group of a cell at an earlier time. A placement has only a group's last
 * change, so each host keeps the earlier ones in a file.
 *
 * @param shards those of the current placement
 * @param changes oldest first
 */
public record PlacementHistory(List<Placement.Shard> shards, List<Change> changes) {
  private static final int MAX_CHANGE_COUNT = 10_000;
  private static final String LINE_FORMAT = "v1 group=%s id=%s source=%s target=%s time_ms=%s\n";
  private static final Pattern LINE_PATTERN =
      Pattern.compile(
          LINE_FORMAT.formatted(
              "(\\d{1,9})", "(\\d{1,18})", "(\\d{1,9})", "(\\d{1,9})", "(\\d{1,18})"));

  /** A {@link GroupAssignment} that has taken effect. An addition has equal shards. */
  public record Change(int group, long id, int sourceShard, int targetShard, long timeMillis) {}

  public static PlacementHistory readHistory(HostBundle host) {
    return mergeChanges(host, readChanges(host).stream(), List.of());
  }

  /** Stores the changes of both placements. Call it before {@code next} replaces the other. */
  public static void recordPlacement(HostBundle previous, HostBundle next) throws IOException {
    List<Change> changes =
        mergeChanges(next, readHistory(previous).changes.stream(), listAssignments(previous))
            .changes;
    if (!changes.equals(readChanges(next))) {
      InheritedOwnership.writeFile(
          getFile(next),
          changes.stream().map(PlacementHistory::formatChange).collect(Collectors.joining()));
    }
  }

  public long getLastChangeId() {
    return changes.stream().mapToLong(Change::id).max().orElse(0);
  }

  /** Returns the groups that {@code shard} served at {@code timeMillis}, in ascending order. */
  public List<Integer> listGroups(int shard, long timeMillis) {
    SortedSet<Integer> groups = new TreeSet<>();
    shards.stream()
        .filter(found -> found.id() == shard)
        .forEach(found -> groups.addAll(found.groups()));
    for (int index = changes.size() - 1;
        index >= 0 && changes.get(index).timeMillis > timeMillis;
        index--) {
      Change change = changes.get(index);
      if (change.sourceShard == shard && change.targetShard != shard) {
        groups.add(change.group);
      } else {
        groups.remove(change.group);
      }
    }
    return List.copyOf(groups);
  }

  /**
   * A placement's version is the time of its signature. A host that has not followed a move knows
   * only when it began, which is the assignment's id.
   */
  private static PlacementHistory mergeChanges(
      HostBundle host, Stream<Change> knownChanges, List<GroupAssignment> previousAssignments) {
    Map<List<Long>, Change> changes = new LinkedHashMap<>();
    knownChanges.forEach(change -> changes.put(List.of((long) change.group, change.id), change));
    for (GroupAssignment assignment : listAssignments(host)) {
      if (assignment.phase() != GroupAssignment.Phase.COPYING) {
        boolean wasFollowed =
            previousAssignments.stream()
                .anyMatch(other -> other.advanceTo(assignment.phase()).equals(assignment));
        changes.putIfAbsent(
            List.of((long) assignment.group(), assignment.id()),
            new Change(
                assignment.group(),
                assignment.id(),
                assignment.sourceShard(),
                assignment.targetShard(),
                wasFollowed ? host.findPlacement().orElseThrow().version() : assignment.id()));
      }
    }
    return new PlacementHistory(
        host.getShards(),
        changes.values().stream()
            .sorted(Comparator.comparingLong(Change::timeMillis))
            .skip(Math.max(0, changes.size() - MAX_CHANGE_COUNT))
            .toList());
  }

  private static List<GroupAssignment> listAssignments(HostBundle host) {
    return host.findPlacement().map(Placement::assignments).orElse(List.of());
  }

  private static String formatChange(Change change) {
    return LINE_FORMAT.formatted(
        change.group, change.id, change.sourceShard, change.targetShard, change.timeMillis);
  }

  private static List<Change> readChanges(HostBundle host) {
    Matcher line;
    try {
      line = LINE_PATTERN.matcher(Files.readString(getFile(host), StandardCharsets.ISO_8859_1));
    } catch (IOException absent) {
      return List.of();
    }
    List<Change> changes = new ArrayList<>();
    while (line.find()) {
      changes.add(
          new Change(
              Integer.parseInt(line.group(1)),
              Long.parseLong(line.group(2)),
              Integer.parseInt(line.group(3)),
              Integer.parseInt(line.group(4)),
              Long.parseLong(line.group(5))));
    }
    return changes;
  }

  private static Path getFile(HostBundle host) {
    return host.getStateDirectory().resolve("placement-history");
  }
}
