package io.gridcast.cli.operations;

import io.gridcast.base.Digest;
import io.gridcast.host.Host;
import io.gridcast.host.ImageCaches;
import io.gridcast.host.LocalCell;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.RolloutStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Brings a development cell to the present build, through the same steps as any rollout. */
final class DevRollout {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private DevRollout() {}

  /** Returns once every replica is a member, and the build's application is active. */
  static void completeRollout(LocalCell cell, Consumer<String> log)
      throws IOException, InterruptedException {
    List<HostBundle> hosts = cell.getDeployment().getHostBundles();
    switchImage(cell, hosts.get(0), log);
    Foreground.waitUntilReady(hosts, log);
    deleteUnusedImages(waitForActivation(cell), hosts.get(0));
  }

  /** Pins the present build, and restarts the hosts, which then start every slot from it. */
  private static void switchImage(LocalCell cell, HostBundle host, Consumer<String> log)
      throws IOException, InterruptedException {
    DeploymentStatus status =
        Foreground.waitForStatus(
            cell.getDeployment().getHostBundles(), DevRollout::hasPinnedImage, log);
    Digest image = host.image();
    if (getRollout(status).pinnedImage().equals(image) && !getRollout(status).halted()) {
      return;
    }
    List<Digest> requiredVersions =
        status.groups().stream()
            .flatMap(group -> group.committed().applications().stream())
            .toList();
    if (!host.getImageStore().listApplications(image).containsAll(requiredVersions)) {
      image = cell.getDeployment().buildImage(null, requiredVersions);
    }
    ImageCaches.prepareImage(host, image);
    ImagePins.pinImage(
        OperatorCommand.selectWormhole(status, 0), host.getImageStore(), image, false);
    log.accept("restarting from the new image=" + image);
    Host.stopHosts(cell.getHosts());
    for (Host stoppedHost : cell.getHosts()) {
      stoppedHost.start();
    }
  }

  private static DeploymentStatus waitForActivation(LocalCell cell)
      throws IOException, InterruptedException {
    DeploymentStatus status = cell.waitForStatus(DevRollout::isActivationOver, TIMEOUT);
    for (DeploymentStatus.CellAlarm alarm : status.getAlarms()) {
      if (alarm.alarm().type() == CellStatus.AlarmType.ROLLOUT_HALTED) {
        throw new IOException(alarm.alarm().message());
      }
    }
    return status;
  }

  private static void deleteUnusedImages(DeploymentStatus status, HostBundle host)
      throws IOException {
    Set<Digest> images = new HashSet<>(List.of(host.image(), getRollout(status).pinnedImage()));
    status
        .groups()
        .forEach(
            group ->
                group
                    .committed()
                    .slots()
                    .forEach(slot -> images.addAll(List.of(slot.image(), slot.fallbackImage()))));
    host.getImageStore().deleteImagesExcept(images);
  }

  private static boolean hasPinnedImage(DeploymentStatus status) {
    return status.hosts().stream().anyMatch(HostReport::hasCoordinator)
        && getRollout(status).pinCount() > 0;
  }

  private static boolean isActivationOver(DeploymentStatus status) {
    return hasPinnedImage(status)
        && (getRollout(status).halted()
            || status.groups().stream()
                .allMatch(
                    group -> group.getApplication().equals(getRollout(status).application())));
  }

  private static RolloutStatus getRollout(DeploymentStatus status) {
    return Objects.requireNonNull(status.cells().get(0)).rollout();
  }
}
