package io.gridcast.monitoring.status;

import io.gridcast.provisioning.config.SiteLoss;
import io.gridcast.provisioning.config.Waiver;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.RolloutStatus;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The text form of a status: alarms, wormholes, and one line for each group, unhealthy first. */
public final class StatusTable {
  private static final int MAX_ALARM_LINES = 20;
  private static final String GROUP_FORMAT = "%5s  %-11s  %6s  %7s  %6s  %5s  %s";

  private StatusTable() {}

  public static List<String> formatLines(DeploymentStatus status) {
    return formatLines(status, new Timeline(Stream.empty(), System.currentTimeMillis()));
  }

  public static List<String> formatLines(DeploymentStatus status, Timeline timeline) {
    List<String> lines = new ArrayList<>();
    lines.add(formatSummary(status));
    if (status.getHealth() == Health.UNKNOWN) {
      lines.add(
          "A cell may serve its clients while its hosts in this directory are down or cut off:"
              + " run status on another host.");
    }
    status.cells().values().stream().findFirst().ifPresent(cell -> lines.add(formatSchedule(cell)));
    status
        .cells()
        .forEach(
            (cell, cellStatus) -> lines.add(formatRollout(status, cell, cellStatus.rollout())));
    lines.addAll(formatSites(status));
    lines.add(formatRootExposure(status));
    for (Waiver waiver : Waiver.values()) {
      if (status.hasWaiver(waiver)) {
        lines.add(
            "An inventory has %s, so %s.".formatted(waiver.getKey(), waiver.getConsequence()));
      }
    }
    List<DeploymentStatus.CellAlarm> alarms = status.getAlarms();
    for (DeploymentStatus.CellAlarm alarm : alarms.stream().limit(MAX_ALARM_LINES).toList()) {
      AlarmAdvice advice = AlarmAdvice.getAdvice(alarm.alarm().type());
      lines.add(formatAlarm(alarm));
      lines.add(
          "  For %s: %s %s"
              .formatted(
                  formatDuration(timeline.getDurationMillis(alarm)),
                  advice.problem(),
                  advice.action()));
    }
    if (alarms.size() > MAX_ALARM_LINES) {
      lines.add("... and " + (alarms.size() - MAX_ALARM_LINES) + " more alarms; --json lists all");
    }
    lines.add("");
    int nameWidth =
        status.hosts().stream()
            .mapToInt(host -> host.bundle().host().name().length())
            .max()
            .orElse(0);
    String hostFormat = "%-" + Math.max(nameWidth, 4) + "s  %4s  %8s  %s";
    lines.add(hostFormat.formatted("HOST", "CELL", "PID", "WORMHOLE"));
    for (HostReport host : status.hosts()) {
      lines.add(
          hostFormat.formatted(
              host.bundle().host().name(),
              host.getCell(),
              Objects.toString(host.pid(), "-"),
              host.describeState()));
    }
    if (!status.groups().isEmpty()) {
      lines.add("");
      lines.add(
          GROUP_FORMAT.formatted(
              "GROUP", "HEALTH", "VIEW", "MEMBERS", "FAULTS", "SHARD", "AGE OF SLOTS 0 TO 6"));
      status.groups().stream()
          .sorted(
              Comparator.comparing(GroupReport::getHealth)
                  .reversed()
                  .thenComparingInt(GroupReport::getMemberCount))
          .map(group -> formatGroup(group, timeline))
          .forEach(lines::add);
      lines.add(
          "FAULTS: how many more members may turn hostile or fail without harm, undetected ones included."
              + " A failed slot shows how long it has failed.");
    }
    return lines;
  }

  /** Formats a duration with at most two units, as in {@code 21m10s}. */
  public static String formatDuration(long millis) {
    long seconds = millis / 1000;
    if (seconds < 60) {
      return seconds + "s";
    }
    return seconds < 3600
        ? String.format(Locale.ROOT, "%dm%02ds", seconds / 60, seconds % 60)
        : String.format(Locale.ROOT, "%dh%02dm", seconds / 3600, seconds / 60 % 60);
  }

  public static String formatAlarm(DeploymentStatus.CellAlarm alarm) {
    return "ALARM %s in cell %s%s: %s"
        .formatted(
            StatusJson.formatLabel(alarm.alarm().type()),
            alarm.cell(),
            alarm.alarm().shard() < 0 ? "" : ", shard " + alarm.alarm().shard(),
            alarm.alarm().message().replaceAll("\\p{Cntrl}", "?"));
  }

  private static String formatSummary(DeploymentStatus status) {
    Map<Health, Long> counts =
        status.groups().stream()
            .collect(
                Collectors.groupingBy(GroupReport::getHealth, TreeMap::new, Collectors.counting()));
    String groups =
        counts.entrySet().stream()
            .map(count -> count.getValue() + " " + count.getKey().getLabel())
            .collect(Collectors.joining(", "));
    return status.getHealth().getLabel()
        + (counts.isEmpty() ? ": no wormhole answers" : "; groups: " + groups);
  }

  private static List<String> formatSites(DeploymentStatus status) {
    return Stream.concat(
            status.findInventoryMismatch().stream(),
            status.listSiteLosses().stream().map(SiteLoss::formatLine))
        .toList();
  }

  private static String formatSchedule(CellStatus cell) {
    String deadline = formatDuration(cell.rebuildDeadlineMillis());
    return cell.rebuildIntervalMillis() == 0
        ? "planned rebuilds are off, so exposure is unbounded; rebuild deadline " + deadline
        : "rebuild interval %s, deadline %s, exposure bound %s"
            .formatted(
                formatDuration(cell.rebuildIntervalMillis()),
                deadline,
                formatDuration(cell.exposureBoundMillis()));
  }

  private static String formatRootExposure(DeploymentStatus status) {
    List<String> trustedHosts = status.listTrustedHosts();
    if (!trustedHosts.isEmpty()) {
      return "Root is trusted on each host without a wormhole_address: "
          + String.join(", ", trustedHosts)
          + ".";
    }
    return status.getRootExposureBoundMillis() == 0
        ? "hosts are not reinstalled on a schedule, so root's exposure is unbounded"
        : "root's exposure bound " + formatDuration(status.getRootExposureBoundMillis());
  }

  private static String formatRollout(DeploymentStatus status, int cell, RolloutStatus rollout) {
    List<GroupReport> groups =
        status.groups().stream().filter(group -> group.cell() == cell).toList();
    List<GroupReport> shards =
        status.listShards().stream().filter(shard -> shard.cell() == cell).toList();
    return "cell %s: image %.12s in %s of %s slots, application %.12s active in %s of %s groups"
        .formatted(
            cell,
            rollout.pinnedImage(),
            shards.stream()
                .flatMap(shard -> shard.committed().slots().stream())
                .filter(slot -> slot.image().equals(rollout.pinnedImage()))
                .count(),
            shards.size() * Thresholds.SLOT_COUNT,
            rollout.application(),
            groups.stream()
                .filter(group -> group.getApplication().equals(rollout.application()))
                .count(),
            groups.size());
  }

  private static String formatGroup(GroupReport group, Timeline timeline) {
    return GROUP_FORMAT.formatted(
        group.getGroup(),
        group.getHealth().getLabel(),
        group.committed().view().number(),
        group.getMemberCount() + "/" + Thresholds.SLOT_COUNT,
        Objects.toString(group.findTolerableFaultCount(), "-"),
        group.getShard(),
        group.replicas().stream()
            .map(
                replica ->
                    "%-6s".formatted(formatSlot(replica, timeline.getFailedMillis(group, replica))))
            .collect(Collectors.joining(" "))
            .stripTrailing());
  }

  private static String formatSlot(ReplicaReport replica, long failedMillis) {
    ShardStatus.Slot slot = replica.committed();
    List<String> notes = new ArrayList<>();
    if (!replica.isMember()) {
      notes.add(StatusJson.formatLabel(slot.state()));
    } else if (!replica.isActive()) {
      notes.add(StatusJson.formatLabel(slot.progress()));
    }
    if (slot.successor().isPresent()) {
      notes.add("successor");
    }
    if (!slot.suspicion().isEmpty()) {
      notes.add("suspect");
    }
    if (slot.overdue()) {
      notes.add("OVERDUE");
    }
    return formatDuration(replica.isFailed() ? failedMillis : slot.ageMillis())
        + (notes.isEmpty() ? "" : "(" + String.join(",", notes) + ")");
  }
}
