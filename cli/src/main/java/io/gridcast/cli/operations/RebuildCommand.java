package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.ShardLayout;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Orders one rebuild and follows it. */
@Command(
    name = "rebuild",
    description = {
      "Wipe one replica and rebuild it from the pinned image, showing its progress.",
      "The replica holds all groups of G's shard."
    },
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:The slot is a member again.",
      "1:The timeout passed; the order remains in force.",
      "2:The order was refused, or the command could not run."
    })
public final class RebuildCommand extends OperatorCommand {
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final double BYTES_PER_MIB = 1 << 20;

  @Mixin private DeploymentOption deployment = new DeploymentOption();

  @Option(names = "--group", required = true, paramLabel = "G", description = "The group.")
  private int group;

  @Option(names = "--slot", required = true, paramLabel = "I", description = "The slot, 0 to 6.")
  private int slot;

  @Option(
      names = "--wait",
      description = "If the rebuild would cost the quorum, wait for members instead of refusing.")
  private boolean queueIfUnsafe;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to follow the rebuild. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 300;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (slot < 0 || slot >= Thresholds.SLOT_COUNT) {
      throw new ConfigurationException("--slot=" + slot + ": expected 0 to 6");
    }
    if (timeoutSeconds < 1) {
      throw new ConfigurationException("--timeout=" + timeoutSeconds + ": expected at least 1");
    }
    List<HostBundle> hosts = deployment.openHostBundles();
    int cell = getLocalCell(hosts, group);
    DeploymentStatus status = StatusCollector.waitForCoordinator(hosts, cell);
    Placement.Shard shard = hosts.get(0).inventory().getShardOfGroup(group);
    long previousCount = selectWormhole(status, cell).orderRebuild(shard.id(), slot, queueIfUnsafe);
    if (shard.groups().size() > 1) {
      printNote("this rebuilds slot=" + slot + " of the whole " + ShardLayout.describeShard(shard));
    }
    return followRebuild(hosts, previousCount);
  }

  private int followRebuild(List<HostBundle> hosts, long previousCount)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    String lastProgress = "";
    while (true) {
      Optional<GroupReport> report = StatusCollector.collectStatus(hosts).findGroup(group);
      double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
      String progress =
          report.map(found -> describeProgress(found, previousCount)).orElse("no wormhole answers");
      if (!progress.equals(lastProgress)) {
        printFormatted("%5.1f s  group %d slot %d: %s", elapsedSeconds, group, slot, progress);
        lastProgress = progress;
      }
      if (report.isPresent() && report.get().replicas().get(slot).isRebuiltSince(previousCount)) {
        return 0;
      }
      if (elapsedSeconds > timeoutSeconds) {
        printNote(
            "not finished after --timeout=" + timeoutSeconds + "; the order remains in force");
        return 1;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private String describeProgress(GroupReport report, long previousCount) {
    ReplicaReport replica = report.replicas().get(slot);
    ShardStatus.Slot committed = replica.committed();
    if (replica.isRebuiltSince(previousCount)) {
      return "rebuilt; incarnation %s is a member of view %s"
          .formatted(committed.incarnation(), report.committed().view().number());
    }
    if (committed.rebuildCount() <= previousCount) {
      int rebuildingSlot = report.committed().rebuildingSlot();
      return rebuildingSlot >= 0 && rebuildingSlot != slot
          ? "waiting for the rebuild of slot " + rebuildingSlot
          : "waiting for %s other members and for its host's capacity; members=%s"
              .formatted(Thresholds.QUORUM, report.getMemberCount());
    }
    String prefix = committed.overdue() ? "OVERDUE, " : "";
    ReplicaReport.Successor successor = replica.successor();
    if (successor != null) {
      return prefix
          + "a successor is "
          + (successor.local() == null ? "joining" : describeTransfer(successor::getCounter));
    }
    if (committed.state() != Member.State.JOINING) {
      return prefix
          + report.alarms().stream()
              .filter(alarm -> alarm.slot() == slot)
              .map(CellStatus.Alarm::message)
              .findFirst()
              .orElse("removed from the view; wiping and starting");
    }
    return prefix + (replica.local() == null ? "joining" : describeTransfer(replica::getCounter));
  }

  private static String describeTransfer(ToLongFunction<ReplicaCounter> counters) {
    return String.format(
        Locale.ROOT,
        "joining; fetched %.0f MiB, %.0f MiB remaining",
        counters.applyAsLong(ReplicaCounter.TRANSFER_FETCHED_BYTES) / BYTES_PER_MIB,
        counters.applyAsLong(ReplicaCounter.TRANSFER_REMAINING_BYTES) / BYTES_PER_MIB);
  }
}
