package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.monitoring.audit.AuditFormat;
import io.gridcast.monitoring.status.AuditReader;
import io.gridcast.monitoring.status.PlacementHistory;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.AuditEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the audit log. */
@Command(
    name = "audit",
    description =
        "Print the views, exclusions and rebuilds that this machine's hosts logged, oldest first.")
public final class AuditCommand extends OperatorCommand {
  @Mixin private DeploymentOption deployment = new DeploymentOption();

  @Option(
      names = "--group",
      paramLabel = "G",
      description = "Only the events of the shard that held this group at their time.")
  private @Nullable Integer group;

  @Option(
      names = "--event",
      paramLabel = "TYPE",
      split = ",",
      description =
          "Only these events: ${COMPLETION-CANDIDATES}. REBUILD_SKIPPED is only in the logs of 0.1.0.")
  private List<AuditEvent.Type> types = new ArrayList<>();

  @Option(names = "--json", description = "Print JSON Lines, one for each event and group.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    List<HostBundle> hosts = deployment.openHostBundles();
    if (group != null) {
      int cell = getLocalCell(hosts, group);
      hosts = hosts.stream().filter(host -> host.host().cell() == cell).toList();
    }
    if (hosts.stream().noneMatch(host -> Files.exists(host.getLogDirectory()))) {
      throw new IOException(
          "no host"
              + (group == null ? "" : " of group=" + group)
              + " has run from directory="
              + deployment.getDirectory()
              + ", so it has no audit log");
    }
    // The hosts of a cell log the same events, but one that was down may lack some.
    Map<AuditEvent, Placement.Shard> events = new LinkedHashMap<>();
    for (HostBundle host : hosts) {
      try (AuditReader reader = new AuditReader(host.getLogDirectory())) {
        PlacementHistory history = PlacementHistory.readHistory(host.withStoredPlacement());
        for (AuditReader.Entry entry : reader.readNewEntries()) {
          entry
              .findShard(history)
              .filter(shard -> isSelected(entry.event(), shard))
              .ifPresent(shard -> events.put(entry.event(), shard));
        }
        if (reader.getMalformedLineCount() > 0) {
          printNote(
              "warning: skipped malformedLineCount="
                  + reader.getMalformedLineCount()
                  + " in the audit log of host="
                  + host.host().name());
        }
      }
    }
    if (!json) {
      printLine(AuditFormat.formatHeading());
    }
    events.entrySet().stream()
        .sorted(
            Map.Entry.comparingByKey(
                Comparator.comparingLong(AuditEvent::timestampMicros)
                    .thenComparingLong(AuditEvent::cellIndex)))
        .forEach(entry -> printEvent(entry.getKey(), entry.getValue()));
    return 0;
  }

  private void printEvent(AuditEvent event, Placement.Shard shard) {
    if (!json) {
      printLine(AuditFormat.formatText(event, shard));
      return;
    }
    if (shard.groups().isEmpty()) {
      printLine(AuditFormat.formatJson(event, shard.id(), null));
    }
    for (int affectedGroup : group == null ? shard.groups() : List.of(group)) {
      printLine(AuditFormat.formatJson(event, shard.id(), affectedGroup));
    }
  }

  private boolean isSelected(AuditEvent event, Placement.Shard shard) {
    return (group == null || shard.groups().contains(group))
        && (types.isEmpty() || types.contains(event.type()));
  }
}
