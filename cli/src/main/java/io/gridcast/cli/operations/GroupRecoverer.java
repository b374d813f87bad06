package io.gridcast.cli.operations;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.admin.ShardRecovery;
import io.gridcast.wormhole.admin.ShardRecovery.Step;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Orders the steps of {@link ShardRecovery} for the groups of the cells that have a coordinator.
 */
final class GroupRecoverer {
  private static final long POLL_INTERVAL_MILLIS = 250;

  private final List<HostBundle> hosts;
  private final Consumer<String> output;

  /** The groups that have not been seen to serve. One that has is never ordered anything. */
  private final Map<Integer, Integer> cellsByGroup = new TreeMap<>();

  private final Map<Integer, ShardRecovery> lastSteps = new HashMap<>();
  private final Map<Integer, ShardRecovery> printedSteps = new HashMap<>();
  private String lastError = "";

  GroupRecoverer(List<HostBundle> hosts, DeploymentStatus status, Consumer<String> output) {
    this.hosts = hosts;
    this.output = output;
    for (HostReport host : status.hosts()) {
      if (host.status() != null && host.status().cell().log().coordinatorHost() >= 0) {
        host.bundle().getGroups().forEach(group -> cellsByGroup.put(group, host.getCell()));
      }
    }
  }

  boolean isFinished() {
    return cellsByGroup.isEmpty();
  }

  /** Returns false if a group has no quorum after {@code timeout}. */
  boolean recoverGroups(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (pollGroups(true); !isFinished(); pollGroups(true)) {
      if (cellsByGroup.keySet().stream().allMatch(this::isUnrecoverable)) {
        throw new RefusedException(describeGroups());
      } else if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return true;
  }

  void pollGroups(boolean acceptsDataLoss) {
    DeploymentStatus status = StatusCollector.collectStatus(hosts);
    lastError = "";
    for (Map.Entry<Integer, Integer> entry : new TreeMap<>(cellsByGroup).entrySet()) {
      try {
        AdminClient wormhole = OperatorCommand.selectWormhole(status, entry.getValue());
        int group = entry.getKey();
        // A step is printed before it is ordered, since the order's answer can be lost.
        ShardRecovery planned = wormhole.recoverShard(group, false);
        handleStep(group, planned, acceptsDataLoss);
        if (acceptsDataLoss && needsOrder(planned)) {
          handleStep(group, wormhole.recoverShard(group, true), true);
        }
      } catch (IOException | RefusedException e) {
        lastError = "; " + e.getMessage(); // An election or a restart ends before the timeout.
      }
    }
  }

  String describeGroups() {
    return cellsByGroup.keySet().stream().map(this::describeGroup).collect(Collectors.joining("; "))
        + lastError;
  }

  private boolean isUnrecoverable(int group) {
    ShardRecovery recovery = lastSteps.get(group);
    return recovery != null && recovery.step() == Step.IMPOSSIBLE;
  }

  void handleStep(int group, ShardRecovery recovery, boolean isOrdered) {
    lastSteps.put(group, recovery);
    ShardRecovery printed = printedSteps.get(group);
    if (recovery.step() == Step.NONE) {
      cellsByGroup.remove(group);
      if (printed != null) {
        output.accept("group=" + group + " serves clients again");
      }
    } else if (isOrdered
        && needsOrder(recovery)
        && (printed == null
            || printed.step() != recovery.step()
            || printed.keptIndex() != recovery.keptIndex())) {
      printedSteps.put(group, recovery);
      output.accept(describeGroup(group));
    }
  }

  private static boolean needsOrder(ShardRecovery recovery) {
    return recovery.step() == Step.TRUNCATE_LOG || recovery.step() == Step.RESTORE_OLDER_CHECKPOINT;
  }

  private String describeGroup(int group) {
    ShardRecovery recovery = lastSteps.get(group);
    return "group="
        + group
        + " "
        + (recovery == null ? "has no known state" : describeStep(recovery));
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
