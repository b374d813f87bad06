package io.gridcast.cli.operations;

import io.gridcast.base.Digest;
import io.gridcast.cli.DeploymentOption;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.Health;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Restarts a group that its application has stopped, with the pinned image's application. */
@Command(
    name = "replay",
    description = {
      "Restart a stopped group from its last checkpoint with the pinned application.",
      "Every later message is applied again, and its result may differ from what clients received."
    },
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:The group serves clients with the pinned application.",
      "1:The timeout passed.",
      "2:The order was refused, or the command could not run."
    })
public final class ReplayCommand extends OperatorCommand {
  private static final long POLL_INTERVAL_MILLIS = 100;

  @Mixin private DeploymentOption deployment = new DeploymentOption();

  @Option(names = "--group", required = true, paramLabel = "G", description = "The group.")
  private int group;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the group. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 300;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (timeoutSeconds < 1) {
      throw new ConfigurationException("--timeout=" + timeoutSeconds + ": expected at least 1");
    }
    List<HostBundle> hosts = deployment.openHostBundles();
    int cell = getLocalCell(hosts, group);
    DeploymentStatus status = StatusCollector.waitForCoordinator(hosts, cell);
    AdminClient wormhole = selectWormhole(status, cell);
    GroupReport stopped = status.findGroup(group).orElseThrow();
    if (!isStopped(stopped)) {
      throw new RefusedException(
          "group="
              + group
              + " serves clients and has not diverged; a rollout changes its application");
    }
    Digest version = wormhole.getStatus().cell().rollout().application();
    wormhole.orderReplay(group);
    printFormatted(
        "group=%s replays indexes=%s..%s with version=%s",
        group, stopped.committed().checkpointIndex() + 1, stopped.committed().lastIndex(), version);
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    while (System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
      GroupReport report = StatusCollector.collectStatus(hosts).findGroup(group).orElse(stopped);
      if (!isStopped(report)
          && report.getApplication().equals(version)
          && hasOnlyNewMembers(report, stopped)) {
        printFormatted("group=%s serves clients again", group);
        return 0;
      }
    }
    printNote("not finished after --timeout=" + timeoutSeconds + "; see `gridcast status`");
    return 1;
  }

  private static boolean isStopped(GroupReport report) {
    return report.getHealth() == Health.UNAVAILABLE
        || report.alarms().stream().anyMatch(alarm -> alarm.type() == AlarmType.DIVERGED);
  }

  private static boolean hasOnlyNewMembers(GroupReport report, GroupReport stopped) {
    return report.committed().slots().stream()
        .filter(slot -> report.committed().view().isMember(slot.slot()))
        .allMatch(
            slot ->
                slot.incarnation() > stopped.committed().slots().get(slot.slot()).incarnation());
  }
}
