package io.gridcast.cli.operations;

import io.gridcast.base.Digest;
import io.gridcast.cli.DeploymentOption;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.ShardLayout;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Restarts a shard that its application has stopped, with the pinned image's application. */
@Command(
    name = "replay",
    description = {
      "Restart a stopped shard from its last checkpoint with the pinned application.",
      "Every later message is applied again, and its result may differ from what clients received."
    },
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:The shard serves clients with the pinned application.",
      "1:The timeout passed.",
      "2:The order was refused, or the command could not run."
    })
public final class ReplayCommand extends OperatorCommand {
  private static final long POLL_INTERVAL_MILLIS = 100;

  @Mixin private DeploymentOption deployment = new DeploymentOption();

  @Option(
      names = "--group",
      paramLabel = "G",
      description = "The group, if its shard has no other.")
  private @Nullable Integer namedGroup;

  @Option(
      names = "--shard",
      paramLabel = "N",
      description = "The shard, all of whose groups are replayed.")
  private @Nullable Integer namedShard;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the shard. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 300;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (timeoutSeconds < 1) {
      throw new ConfigurationException("--timeout=" + timeoutSeconds + ": expected at least 1");
    }
    List<HostBundle> hosts = deployment.openHostBundles();
    Placement.Shard shard = selectShard(hosts);
    String name = ShardLayout.describeShard(shard);
    if (shard.groups().isEmpty()) {
      throw new RefusedException(name + " has no group to replay");
    }
    int group = shard.groups().get(0);
    int cell = getLocalCell(hosts, group);
    DeploymentStatus status = StatusCollector.waitForCoordinator(hosts, cell);
    AdminClient wormhole = selectWormhole(status, cell);
    GroupReport stopped = status.findGroup(group).orElseThrow();
    if (!stopped.isShardStoppedOrDiverged()) {
      throw new RefusedException(
          name + " serves clients and has not diverged; a rollout changes its application");
    }
    Digest version = wormhole.getStatus().cell().rollout().application();
    wormhole.orderReplay(shard.id());
    printFormatted(
        "%s replays indexes=%s..%s with version=%s",
        name, stopped.committed().checkpointIndex() + 1, stopped.committed().lastIndex(), version);
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    while (System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
      GroupReport report = StatusCollector.collectStatus(hosts).findGroup(group).orElse(stopped);
      if (!report.isShardStoppedOrDiverged()
          && report.getApplication().equals(version)
          && hasOnlyNewMembers(report, stopped)) {
        printLine(name + " serves clients again");
        return 0;
      }
    }
    printNote("not finished after --timeout=" + timeoutSeconds + "; see `gridcast status`");
    return 1;
  }

  /** A replay changes the history of every group of a shard, so it needs the shard's own name. */
  private Placement.Shard selectShard(List<HostBundle> hosts) {
    if (namedGroup == null) {
      if (namedShard == null) {
        throw new ConfigurationException("expected --shard or --group");
      }
      return getLocalShard(hosts, namedShard);
    }
    getLocalCell(hosts, namedGroup);
    Placement.Shard shard = hosts.get(0).inventory().getShardOfGroup(namedGroup);
    if (namedShard == null ? shard.groups().size() > 1 : namedShard != shard.id()) {
      throw new ConfigurationException(
          "a replay of group=%s changes the history of groups=%s; confirm with --shard %s"
              .formatted(namedGroup, shard.groups(), shard.id()));
    }
    return shard;
  }

  private static boolean hasOnlyNewMembers(GroupReport report, GroupReport stopped) {
    return report.committed().slots().stream()
        .filter(slot -> report.committed().view().isMember(slot.slot()))
        .allMatch(
            slot ->
                slot.incarnation() > stopped.committed().slots().get(slot.slot()).incarnation());
  }
}
