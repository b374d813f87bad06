package io.gridcast.cli.operations;

import io.gridcast.monitoring.status.StatusTable;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.config.LatencyPlan;
import io.gridcast.provisioning.config.LoadPlan;
import io.gridcast.provisioning.config.RecoveryPlan;
import io.gridcast.provisioning.config.RecoverySpec;
import io.gridcast.provisioning.config.ReimageSpec;
import io.gridcast.provisioning.config.ShardLayout;
import io.gridcast.provisioning.config.SiteLoss;
import io.gridcast.provisioning.config.StoragePlan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints a {@link RecoveryPlan}, a {@link LoadPlan} and a {@link StoragePlan}. */
@Command(
    name = "plan",
    description = {
      "Compute a cell's shards, its exposure bound, and what each host needs.",
      "Options override the inventory's values, which override the defaults."
    },
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:Rebuilds meet their deadline, a host carries the updates, and no site's loss stops a cell.",
      "1:One of those fails. `init`, `start` and `dev` refuse late rebuilds.",
      "2:The command could not run."
    })
public final class PlanCommand extends OperatorCommand {
  @Option(names = "--inventory", paramLabel = "FILE", description = "An inventory to check.")
  private @Nullable Path inventoryFile;

  @Option(
      names = "--state-mib",
      paramLabel = "MIB",
      description = "One group's state. Default: 5120.")
  private @Nullable Long stateMib;

  @Option(
      names = "--link-mbit",
      paramLabel = "MBIT/S",
      description = "A host's link rate. Default: 10000.")
  private @Nullable Long linkMbitPerSecond;

  @Option(
      names = "--disk-mb",
      paramLabel = "MB/S",
      description = "A disk's rate of synced writes. Default: the link rate.")
  private @Nullable Long diskMbPerSecond;

  @Option(
      names = "--disk-gb",
      paramLabel = "GB",
      description = "A disk's size. Default: unchecked.")
  private @Nullable Long diskGb;

  @Option(
      names = "--read-ms",
      paramLabel = "MS",
      description = "A disk's latency for one read. Default: ${DEFAULT-VALUE}.")
  private double readMillis = 1;

  @Option(
      names = "--sync-ms",
      paramLabel = "MS",
      description = "A disk's latency for one sync. Default: ${DEFAULT-VALUE}.")
  private double syncMillis = 1;

  @Option(
      names = "--round-trip-ms",
      paramLabel = "MS",
      description = "The longest round trip between two hosts. Default: 1.")
  private @Nullable Double hostRoundTripMillis;

  @Option(
      names = "--client-round-trip-ms",
      paramLabel = "MS",
      description = "The round trip between a client and the hosts. Default: as between hosts.")
  private @Nullable Double clientRoundTripMillis;

  @Option(
      names = "--groups-per-host",
      paramLabel = "N",
      description = "The groups of one cell. Default: 1.")
  private @Nullable Long groupsPerHost;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "The shards of one cell. Default: as for a new deployment.")
  private @Nullable Long shardsPerHost;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "A host's cores. Default: ${DEFAULT-VALUE}.")
  private long coreCount = 8;

  @Option(
      names = "--memory-gib",
      paramLabel = "GIB",
      description = "A host's memory. Default: ${DEFAULT-VALUE}.")
  private long memoryGib = 32;

  @Option(
      names = "--transfers-per-host",
      paramLabel = "N",
      description = "Concurrent rebuilds on a host. Default: 8.")
  private @Nullable Long transfersPerHost;

  @Option(
      names = "--rebuild-interval",
      paramLabel = "SECONDS",
      description = "The time between a shard's rebuilds. Default: 170.")
  private @Nullable Double rebuildIntervalSeconds;

  @Option(
      names = "--rebuild-deadline",
      paramLabel = "SECONDS",
      description =
          "The time for one rebuild. Default: 120, or a third of a given interval and at most 60.")
  private @Nullable Double rebuildDeadlineSeconds;

  @Option(
      names = "--update-rate",
      paramLabel = "N/S",
      description = "The updates of one group in a second. Default: 83.")
  private long updatesPerSecond = 83;

  @Option(
      names = "--update-bytes",
      paramLabel = "BYTES",
      description = "The keys, values and events that one update stores. Default: 250.")
  private long updateBytes = 250;

  @Override
  public Integer call() {
    Inventory inventory = inventoryFile == null ? null : InventoryFile.read(inventoryFile);
    checkOptions();
    RecoverySpec spec = createSpec(inventory == null ? RecoverySpec.DEFAULT : inventory.recovery());
    List<Placement.Shard> shards = createShards(inventory, spec);
    long transferBytesPerSecond =
        RecoveryPlan.computeUsableRate(
            Math.min(
                spec.getLinkBytesPerSecond(),
                diskMbPerSecond == null ? Long.MAX_VALUE : diskMbPerSecond * 1_000_000));
    RecoveryPlan plan = RecoveryPlan.compute(spec, shards, transferBytesPerSecond);
    LoadPlan load = new LoadPlan(shards, updatesPerSecond, updateBytes, spec.stateMib());

    StoragePlan storage =
        new StoragePlan(
            shards,
            spec.stateMib(),
            updatesPerSecond,
            readMillis,
            diskMbPerSecond == null
                ? transferBytesPerSecond
                : RecoveryPlan.computeUsableRate(diskMbPerSecond * 1_000_000));
    printPlan(spec, transferBytesPerSecond, plan, load);
    if (inventory != null) {
      printRootExposure(inventory);
    }
    printStorage(storage);
    printLatency(inventory);
    List<String> violations = new ArrayList<>(plan.violations());
    if (inventory != null) {
      printSites(inventory);
      SiteLoss.listPlannedLosses(inventory).stream()
          .filter(SiteLoss::stopsCell)
          .forEach(loss -> violations.add(loss.describeViolation()));
    }
    violations.addAll(load.listViolations(coreCount, memoryGib, plan.concurrentTransfers()));
    violations.addAll(
        storage.listViolations(
            diskGb == null ? Long.MAX_VALUE : diskGb * 1_000_000_000, plan.deadlineSeconds()));
    ReimageSpec reimage = inventory == null ? ReimageSpec.DEFAULT : inventory.isolation().reimage();
    if (reimage.isScheduled() && plan.hostRebuildSeconds() > reimage.getHalfWindow().toSeconds()) {
      violations.add(
          "reimage_period_s=%s leaves a host %s s to fetch its state, which takes %.0f s"
              .formatted(
                  reimage.periodSeconds(),
                  reimage.getHalfWindow().toSeconds(),
                  plan.hostRebuildSeconds()));
    }
    violations.forEach(violation -> printLine("refused: " + violation));
    if (violations.isEmpty()) {
      printLine("feasible: rebuilds meet their deadline");
    }
    return violations.isEmpty() ? 0 : 1;
  }

  private void printLatency(@Nullable Inventory inventory) {
    double hostMillis =
        Objects.requireNonNullElse(
            hostRoundTripMillis,
            inventory == null ? Inventory.DEFAULT_ROUND_TRIP_MILLIS : inventory.roundTripMillis());
    LatencyPlan latency =
        new LatencyPlan(
            hostMillis, Objects.requireNonNullElse(clientRoundTripMillis, hostMillis), syncMillis);
    printFormatted(
        "round trips          %.1f ms between hosts, %.1f ms to a client",
        latency.hostRoundTripMillis(), latency.clientRoundTripMillis());
    printFormatted(
        "command latency      about %s until its substation may act, and %s without a standing claim",
        formatLatency(latency.getCommandMillis()),
        formatLatency(latency.getClaimedCommandMillis()));
  }

  private static String formatLatency(double millis) {
    return Math.round(millis) + (millis > LatencyPlan.DEADLINE_MILLIS ? " ms (LATE)" : " ms");
  }

  private void printSites(Inventory inventory) {
    List<SiteLoss> losses = SiteLoss.listPlannedLosses(inventory);
    if (losses.isEmpty()) {
      printLine("sites                fewer than 2 are named, so no site's loss is checked");
      return;
    }
    for (int cell = 0; cell < inventory.getCellCount(); cell++) {
      printFormatted(
          "cell %-15d hosts %s",
          cell, inventory.getCellHosts(cell).stream().map(HostSpec::name).toList());
    }
    losses.forEach(loss -> printLine(loss.formatLine()));
    if (inventory.getCellCount() > 1) {
      printLine(
          "hosts without a cell key are spread as in a new deployment; for an existing one, plan its deployment.toml");
    }
  }

  private void printRootExposure(Inventory inventory) {
    long boundMillis = inventory.getRootExposureBound(0).toMillis();
    String bound = "none, without a fence_command and a reimage_period_s";
    if (boundMillis > 0) {
      bound = StatusTable.formatDuration(boundMillis);
    } else if (!inventory.getCellHosts(0).stream().allMatch(HostSpec::hasSeparateWormhole)) {
      bound = "none: root is trusted on a host without a wormhole_address";
    }
    printLine("root's bound         " + bound);
  }

  private void checkOptions() {
    checkRange("--cores", coreCount, 1, 1 << 20);
    checkRange("--memory-gib", memoryGib, 1, 1 << 20);
    checkRange("--state-mib", stateMib, 0, RecoverySpec.MAX_STATE_MIB);
    checkRange("--link-mbit", linkMbitPerSecond, 1, RecoverySpec.MAX_LINK_MBIT_PER_SECOND);
    checkRange("--disk-mb", diskMbPerSecond, 1, 1_000_000);
    checkRange("--disk-gb", diskGb, 1, 1_000_000_000);
    checkMillis("--read-ms", readMillis);
    checkMillis("--sync-ms", syncMillis);
    checkMillis("--round-trip-ms", hostRoundTripMillis);
    checkMillis("--client-round-trip-ms", clientRoundTripMillis);
    checkRange("--update-rate", updatesPerSecond, 0, 1_000_000);
    checkRange("--update-bytes", updateBytes, 0, 16 << 20);
    checkRange("--groups-per-host", groupsPerHost, 1, Inventory.MAX_GROUPS_PER_CELL);
    checkRange(
        "--transfers-per-host",
        transfersPerHost,
        RecoverySpec.MIN_TRANSFERS_PER_HOST,
        RecoverySpec.MAX_TRANSFERS_PER_HOST);
  }

  private RecoverySpec createSpec(RecoverySpec stored) {
    RecoverySpec base =
        rebuildIntervalSeconds == null ? stored : stored.withInterval(rebuildIntervalSeconds);
    return new RecoverySpec(
        base.rebuildIntervalSeconds(),
        Objects.requireNonNullElse(rebuildDeadlineSeconds, base.rebuildDeadlineSeconds()),
        Objects.requireNonNullElse(stateMib, base.stateMib()),
        base.streamMib(),
        base.retentionSeconds(),
        linkMbitPerSecond == null ? base.linkMbitPerSecond() : linkMbitPerSecond.doubleValue(),
        transfersPerHost == null ? base.transfersPerHost() : transfersPerHost.intValue(),
        List.of(),
        List.of());
  }

  /** Returns the shards of cell 0, which has the most groups. */
  private List<Placement.Shard> createShards(@Nullable Inventory inventory, RecoverySpec spec) {
    List<Integer> groups = inventory == null ? List.of(0) : inventory.getCellGroups(0);
    if (groupsPerHost != null) {
      groups = IntStream.range(0, groupsPerHost.intValue()).boxed().toList();
    }
    checkRange("--shards", shardsPerHost, 1, groups.size());
    int shardCount = inventory == null ? 0 : inventory.shardsPerCell();
    return ShardLayout.divideGroups(
        spec, groups, shardsPerHost == null ? shardCount : shardsPerHost.intValue());
  }

  private void printPlan(
      RecoverySpec spec, long transferBytesPerSecond, RecoveryPlan plan, LoadPlan load) {
    printFormatted("state per group      %d MiB", spec.stateMib());
    printFormatted(
        "transfer rate        %.0f MB/s, %.0f%% of the slower of link and disk",
        transferBytesPerSecond / 1e6, 100 * RecoveryPlan.TRANSFER_EFFICIENCY);
    printFormatted("groups per host      %d", plan.groupsPerHost());
    for (Placement.Shard shard : load.shards()) {
      printFormatted("shard %-14d groups %s", shard.id(), shard.groups());
    }
    printFormatted("rebuild interval     %.1f s", spec.rebuildIntervalSeconds());
    printFormatted("rebuild deadline     %.1f s", plan.deadlineSeconds());
    printFormatted(
        "rebuild time         %.1f s alone, %.1f s with %d at once",
        plan.rebuildSeconds(), plan.worstRebuildSeconds(), plan.concurrentTransfers());
    printFormatted(
        "whole host           %.0f s to rebuild its replicas, beside the schedule",
        plan.hostRebuildSeconds());
    printFormatted(
        "bandwidth per host   %.0f Mbit/s each way on average, for planned rebuilds",
        plan.plannedMbitPerSecond());
    printFormatted(
        "reactive rebuilds    up to %.0f Mbit/s more, if all exclusions fall on one host",
        plan.reactiveMbitPerSecond());
    printFormatted(
        "cores                %d, of which %d updates/s use %.1f",
        load.getRequiredCores(), load.getCellUpdatesPerSecond(), load.getUsedCores());
    printFormatted(
        "memory               %d GiB, without cached files",
        load.getRequiredMemoryGib(plan.concurrentTransfers()));
    printDiskWrites(plan, load);
    printLine(
        "exposure bound       "
            + (plan.exposureBoundSeconds() == 0
                ? "none: planned rebuilds are off"
                : String.format(
                    Locale.ROOT,
                    "%.0f s (%s) = 7 x interval + deadline + lease",
                    plan.exposureBoundSeconds(),
                    StatusTable.formatDuration(Math.round(plan.exposureBoundSeconds() * 1000)))));
  }

  private void printStorage(StoragePlan storage) {
    printFormatted("disk space           %.0f GB", storage.getRequiredDiskBytes() / 1e9);
    printFormatted(
        "disk reads           up to %d a second, of %.1f ms each",
        storage.getReadsPerSecond(), readMillis);
    printFormatted(
        "with files reused    %.0f s to rebuild a replica, and %.0f s if all are new",
        storage.getRebuildSeconds(), storage.getVerificationSeconds());
    printFormatted("host restart         %.0f s until it votes", storage.getRestartSeconds());
  }

  private void printDiskWrites(RecoveryPlan plan, LoadPlan load) {
    double updateTerabytes = load.getDailyWriteBytes() / 1e12;
    double plannedTerabytes = RecoveryPlan.computeDailyBytes(plan.plannedMbitPerSecond()) / 1e12;
    double reactiveTerabytes = RecoveryPlan.computeDailyBytes(plan.reactiveMbitPerSecond()) / 1e12;
    printFormatted(
        "disk writes          %.2f TB a day for %d updates/s of %d bytes in each group",
        updateTerabytes, updatesPerSecond, updateBytes);
    printFormatted(
        "with no file reused  %.2f TB a day with planned rebuilds, up to %.2f TB with reactive ones",
        updateTerabytes + plannedTerabytes, updateTerabytes + plannedTerabytes + reactiveTerabytes);
  }

  private static void checkMillis(String option, @Nullable Double value) {
    if (value != null && !(value >= 0 && value <= 1000)) {
      throw new ConfigurationException(option + "=" + value + ": expected 0 to 1000");
    }
  }

  private static void checkRange(String option, @Nullable Long value, long minimum, long maximum) {
    if (value != null && (value < minimum || value > maximum)) {
      throw new ConfigurationException(
          option + "=" + value + ": expected " + minimum + " to " + maximum);
    }
  }
}
