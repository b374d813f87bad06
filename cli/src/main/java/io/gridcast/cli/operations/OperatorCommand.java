package io.gridcast.cli.operations;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A subcommand that prints results on standard output and notes on standard error. */
abstract class OperatorCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  final void printLine(String line) {
    Objects.requireNonNull(spec).commandLine().getOut().println(line);
  }

  final void printFormatted(String format, Object... values) {
    printLine(String.format(Locale.ROOT, format, values));
  }

  final void printNote(String line) {
    Objects.requireNonNull(spec).commandLine().getErr().println(spec.qualifiedName() + ": " + line);
  }

  /** Returns the cell of {@code group}, and refuses a group that none of {@code hosts} carries. */
  static int getLocalCell(List<HostBundle> hosts, int group) {
    int cell = hosts.get(0).inventory().getCell(group);
    if (hosts.stream().noneMatch(host -> host.host().cell() == cell)) {
      hosts.get(0).requireGroup(group);
    }
    return cell;
  }

  /** Refuses a shard that none of {@code hosts} carries. */
  static Placement.Shard getLocalShard(List<HostBundle> hosts, int id) {
    List<Integer> ids =
        hosts.stream().flatMap(host -> host.getShardIds().stream()).distinct().sorted().toList();
    if (!ids.contains(id)) {
      throw new ConfigurationException("--shard=" + id + ": expected one of " + ids);
    }
    return hosts.get(0).inventory().getShard(id);
  }

  /** Returns a client of a wormhole of {@code cell} that hears a coordinator. */
  static AdminClient selectWormhole(DeploymentStatus status, int cell) throws IOException {
    return status.hosts().stream()
        .filter(host -> host.getCell() == cell && host.hasCoordinator())
        .max(Comparator.comparing(HostReport::isCoordinator))
        .orElseThrow(
            () -> new IOException("no running wormhole of cell=" + cell + " hears a coordinator"))
        .bundle()
        .createAdminClient(Duration.ofSeconds(10));
  }
}
