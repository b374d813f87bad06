package io.gridcast.cli.operations;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ShardLayout;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.admin.ShardRecovery;
import io.gridcast.wormhole.admin.ShardRecovery.Step;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Orders the steps of {@link ShardRecovery} for the shards of the cells that have a coordinator.
 */
final class ShardRecoverer {
  private static final long POLL_INTERVAL_MILLIS = 250;

  /** A replica's report of its groups can follow that of a missing entry by seconds. */
  private static final int COUNTER_DELAY_POLLS = 20;

  private final List<HostBundle> hosts;
  private final Consumer<String> output;
  private final Map<Integer, Placement.Shard> shardsById = new HashMap<>();
  private final List<Integer> namedShards;

  /** The shards that have not been seen to serve. One that has is never ordered anything. */
  private final Map<Integer, Integer> cellsByShard = new TreeMap<>();

  private final Map<Integer, ShardRecovery> lastSteps = new HashMap<>();
  private final Map<Integer, ShardRecovery> printedSteps = new HashMap<>();
  private final Set<Integer> discardedGroups = new HashSet<>();

  /** By shard, the groups that have moved there, and of which no local replica has any rows. */
  private final Map<Integer, List<Integer>> emptiedGroups = new HashMap<>();

  /** By shard, what a truncation means for the groups that have a copy in a former shard. */
  private final Map<Integer, String> moveNotes = new HashMap<>();

  private String lastError = "";

  /** Without {@code namedShards} it covers all shards, but truncates only those of one group. */
  ShardRecoverer(
      List<HostBundle> hosts,
      DeploymentStatus status,
      List<Integer> namedShards,
      Consumer<String> output) {
    this.hosts = hosts;
    this.output = output;
    this.namedShards = namedShards;
    for (HostReport host : status.hosts()) {
      if (host.status() != null && host.status().cell().log().coordinatorHost() >= 0) {
        for (Placement.Shard shard : host.shards()) {
          shardsById.put(shard.id(), shard);
          if (namedShards.isEmpty() || namedShards.contains(shard.id())) {
            cellsByShard.put(shard.id(), host.getCell());
          }
        }
      }
    }
  }

  /** Permits a truncation that loses all data of {@code groups}. */
  void permitDiscarding(List<Integer> groups) {
    discardedGroups.addAll(groups);
  }

  boolean isFinished() {
    return cellsByShard.isEmpty();
  }

  /** Returns false if a shard has no quorum after {@code timeout}. */
  boolean recoverShards(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    int blockedCount = 0;
    for (pollShards(true); !isFinished(); pollShards(true)) {
      blockedCount =
          cellsByShard.keySet().stream().allMatch(this::isBlocked) ? blockedCount + 1 : 0;
      if (blockedCount
          > (emptiedGroups.values().stream().allMatch(List::isEmpty) ? 0 : COUNTER_DELAY_POLLS)) {
        throw new RefusedException(describeShards());
      } else if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return true;
  }

  void pollShards(boolean acceptsDataLoss) {
    DeploymentStatus status = StatusCollector.collectStatus(hosts);
    lastError = "";
    for (Map.Entry<Integer, Integer> entry : new TreeMap<>(cellsByShard).entrySet()) {
      try {
        AdminClient wormhole = OperatorCommand.selectWormhole(status, entry.getValue());
        int shard = entry.getKey();
        // A step is printed before it is ordered, since the order's answer can be lost.
        ShardRecovery planned = wormhole.recoverShard(shard, false);
        recordMoves(
            shard, status.listDepartedGroups(shard), status.listMovedGroupsWithOlderCopy(shard));
        boolean isOrdered =
            planStep(shard, planned, status.listMovedGroupsWithoutData(shard), acceptsDataLoss);
        if (isOrdered && needsOrder(planned)) {
          handleStep(shard, wormhole.recoverShard(shard, true), true);
        }
      } catch (IOException | RefusedException e) {
        lastError = "; " + e.getMessage(); // An election or a restart ends before the timeout.
      }
    }
  }

  /** A group whose move is undone continues from its source's copy, whose loss may be earlier. */
  void recordMoves(int shard, List<Integer> departedGroups, List<Integer> groupsWithOlderCopy) {
    String note = "";
    if (!departedGroups.isEmpty()) {
      note +=
          "; groups=%s have moved away, and lose the same messages if their move is undone"
              .formatted(departedGroups);
    }
    if (!groupsWithOlderCopy.isEmpty()) {
      note +=
          ("; groups=%s have rows only in a former shard, so they also lose the earlier messages"
                  + " that its copy lacks, as after a truncation of that shard")
              .formatted(groupsWithOlderCopy);
    }
    moveNotes.put(shard, note);
  }

  /** Takes the shard's next step, and returns whether it may be ordered. */
  boolean planStep(
      int shard, ShardRecovery planned, List<Integer> groupsWithoutData, boolean acceptsDataLoss) {
    // A replica that reports a missing entry has applied exactly what the truncation keeps.
    emptiedGroups.put(shard, planned.step() == Step.TRUNCATE_LOG ? groupsWithoutData : List.of());
    boolean isOrdered =
        acceptsDataLoss && !lacksConfirmation(shard) && !emptiesUnconfirmedGroup(shard);
    handleStep(shard, planned, isOrdered);
    return isOrdered;
  }

  private boolean emptiesUnconfirmedGroup(int shard) {
    return !discardedGroups.containsAll(emptiedGroups.getOrDefault(shard, List.of()));
  }

  String describeShards() {
    return cellsByShard.keySet().stream().map(this::describeShard).collect(Collectors.joining("; "))
        + lastError;
  }

  private boolean lacksConfirmation(int id) {
    Placement.Shard shard = shardsById.get(id);
    return namedShards.isEmpty() && shard != null && shard.groups().size() > 1;
  }

  private String formatName(int id) {
    Placement.Shard shard = shardsById.get(id);
    return shard == null ? "shard=" + id : ShardLayout.describeShard(shard);
  }

  private boolean isBlocked(int shard) {
    ShardRecovery recovery = lastSteps.get(shard);
    return recovery != null
        && (recovery.step() == Step.IMPOSSIBLE
            || (needsOrder(recovery) && lacksConfirmation(shard))
            || emptiesUnconfirmedGroup(shard));
  }

  void handleStep(int shard, ShardRecovery recovery, boolean isOrdered) {
    lastSteps.put(shard, recovery);
    ShardRecovery printed = printedSteps.get(shard);
    if (recovery.step() == Step.NONE) {
      cellsByShard.remove(shard);
      if (printed != null) {
        output.accept(formatName(shard) + " serves clients again");
      }
    } else if (isOrdered
        && needsOrder(recovery)
        && (printed == null
            || printed.step() != recovery.step()
            || printed.keptIndex() != recovery.keptIndex())) {
      printedSteps.put(shard, recovery);
      output.accept(describeShard(shard));
    }
  }

  private static boolean needsOrder(ShardRecovery recovery) {
    return recovery.step() == Step.TRUNCATE_LOG || recovery.step() == Step.RESTORE_OLDER_CHECKPOINT;
  }

  private String describeShard(int shard) {
    ShardRecovery recovery = lastSteps.get(shard);
    if (recovery == null) {
      return formatName(shard) + " has no known state";
    }
    return formatName(shard)
        + " "
        + describeStep(recovery)
        + (recovery.step() == Step.TRUNCATE_LOG ? moveNotes.getOrDefault(shard, "") : "")
        + describeEmptiedGroups(shard)
        + (needsOrder(recovery) && lacksConfirmation(shard)
            ? "; that affects all those groups, and needs --shard " + shard
            : "");
  }

  private String describeEmptiedGroups(int shard) {
    List<Integer> groups = emptiedGroups.getOrDefault(shard, List.of());
    if (groups.isEmpty()) {
      return "";
    }
    return "; that loses all data of groups=%s, which moved there later, so they then need `gridcast restore`"
            .formatted(groups)
        + (emptiesUnconfirmedGroup(shard)
            ? "; confirm with --discard-groups "
                + groups.stream().map(String::valueOf).collect(Collectors.joining(","))
            : "");
  }

  private static String describeStep(ShardRecovery recovery) {
    Set<Integer> hostIndexes = recovery.missingIndexes().keySet();
    return switch (recovery.step()) {
      case NONE, WAIT -> describeReports(recovery.missingIndexes());
      case RESTORE_OLDER_CHECKPOINT ->
          "tries an older checkpoint: none of hosts=%s has checkpointIndex=%s"
              .formatted(hostIndexes, recovery.keptIndex());
      case TRUNCATE_LOG ->
          "gives up indexes=%s..%s%s: none of hosts=%s has the first of them"
              .formatted(
                  recovery.keptIndex() + 1,
                  recovery.lastIndex(),
                  recovery.lostSinceMicros() == 0
                      ? ""
                      : ", the messages since "
                          + Instant.EPOCH.plus(recovery.lostSinceMicros(), ChronoUnit.MICROS),
                  hostIndexes);
      case IMPOSSIBLE ->
          ("cannot be recovered, and its log is unchanged: none of hosts=%s has checkpointIndex=%s"
                  + " or a later one, and the cell knows no older one that the pinned image can run")
              .formatted(hostIndexes, recovery.keptIndex());
    };
  }

  private static String describeReports(Map<Integer, Long> missingIndexes) {
    Map<Long, Set<Integer>> hostsByIndex = new TreeMap<>();
    missingIndexes.forEach(
        (host, index) -> hostsByIndex.computeIfAbsent(index, unused -> new TreeSet<>()).add(host));
    return hostsByIndex.entrySet().stream()
        .map(
            entry ->
                "hosts="
                    + entry.getValue()
                    + (entry.getKey() == 0
                        ? " report no missing data"
                        : " lack index=" + entry.getKey()))
        .collect(
            Collectors.joining(
                ", ",
                "does not serve, and is truncated only if all running hosts lack the same index: ",
                ""));
  }
}
