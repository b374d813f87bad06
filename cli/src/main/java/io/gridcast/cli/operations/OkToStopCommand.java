package io.gridcast.cli.operations;

import io.gridcast.monitoring.source.StatusSource;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.StopCheck;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints a {@link StopCheck} for each cell of the named hosts. */
@Command(
    name = "ok-to-stop",
    description = {
      "Say whether hosts and their wormholes may stop for maintenance now.",
      "It changes and reserves nothing, and sees another failure only after some seconds."
    },
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:Each shard keeps enough working members, or has none on these hosts.",
      "1:Not safe, or the cell's state is unknown.",
      "2:The command could not run."
    })
final class OkToStopCommand extends OperatorCommand {
  @Parameters(paramLabel = "NAME", arity = "1..*", description = "The hosts that stop together.")
  private List<String> hostNames = new ArrayList<>();

  @Mixin private StatusSourceOption hosts = new StatusSourceOption();

  @Option(
      names = "--min-faults",
      paramLabel = "N",
      description = "The faults that each shard must still tolerate. Default: ${DEFAULT-VALUE}.")
  private int minFaultCount = Thresholds.MAX_HOSTILE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (minFaultCount < 0 || minFaultCount > Thresholds.MAX_HOSTILE) {
      throw new ConfigurationException(
          "--min-faults=" + minFaultCount + ": expected 0 to " + Thresholds.MAX_HOSTILE);
    }
    DeploymentStatus status;
    try (StatusSource source = hosts.openSource()) {
      status = source.get();
    }
    Inventory inventory = status.getInventory();
    Map<Integer, Set<Integer>> slotsByCell = new TreeMap<>();
    for (String name : hostNames) {
      HostSpec host = inventory.getHost(name);
      slotsByCell
          .computeIfAbsent(host.cell(), cell -> new HashSet<>())
          .add(inventory.getSlot(host));
    }
    List<StopCheck> checks =
        slotsByCell.entrySet().stream()
            .map(
                cell -> StopCheck.checkSlots(status, cell.getKey(), cell.getValue(), minFaultCount))
            .toList();
    boolean isSafe = checks.stream().allMatch(StopCheck::isSafe);
    printLine((isSafe ? "ok to stop " : "NOT ok to stop ") + String.join(", ", hostNames));
    checks.forEach(check -> check.lines().forEach(this::printLine));
    return isSafe ? 0 : 1;
  }
}
