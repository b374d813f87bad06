package io.gridcast.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.BootClock;
import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes on loopback: the order channel, and a stolen key before and after its rebuild. */
class HostileReplicaMainTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int SLOT = 6;

  @TempDir Path directory;

  @Test
  void stolenKeyIsAcceptedOnlyUntilTheRebuild() throws Exception {
    int basePort = Ports.findFreeRange(Inventory.getLocalPortCount(1));
    Deployment deployment =
        Deployment.createDevelopment(
            directory.resolve("cell"), Inventory.createLocal(1, basePort), null);
    LaunchOptions options =
        LaunchOptions.DEFAULT.withMainClasses(
            LaunchOptions.DEFAULT.wormholeMainClass(),
            HostileReplicaMain.class.getName(),
            HostileReplicaMain.class);
    try (LocalCell cell = LocalCell.start(deployment, options, Isolation.createDisabled())) {
      cell.waitUntilReady(TIMEOUT);
      Host host = cell.getHosts().get(SLOT);
      Path replicaDirectory = host.getBundle().getReplicaDirectory(0, 0);
      long incarnation = getMember(host).incarnation();
      OrderChannel.writeOrder(
          replicaDirectory,
          new AttackOrder(
              incarnation,
              List.of(Attack.createDefault(AttackKind.STOLEN_KEYS)),
              false,
              List.of(SLOT),
              1,
              1));
      waitUntil(
          () ->
              OrderChannel.readReport(replicaDirectory)
                  .filter(report -> report.actionCounts().containsValue(1L))
                  .isPresent());
      StolenKeys keys = StolenKeys.read(replicaDirectory).orElseThrow();

      try (Impostor impostor = Impostor.start(keys, deployment.getGroupDescriptor(0))) {
        waitUntil(() -> impostor.getAcceptedCount() > 0);
      }
      host.getAdminClient().orderRebuild(0, SLOT, true);
      waitUntil(
          () ->
              getMember(host).incarnation() > incarnation
                  && getMember(host).state() == Member.State.MEMBER);

      cell.waitUntilReady(TIMEOUT);

      try (Impostor impostor = Impostor.start(keys, deployment.getGroupDescriptor(0))) {
        waitUntil(() -> impostor.getActionCount() >= 4 * 2 * Thresholds.SLOT_COUNT);
        assertThat(impostor.getAcceptedCount()).isZero();
      }
    }
  }

  private static Member getMember(Host host) throws IOException {
    return host.getAdminClient().getStatus().cell().groups().get(0).view().slots().get(SLOT);
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = BootClock.getNanos() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(BootClock.getNanos() - deadlineNanos).as("timeout=%s", TIMEOUT).isNegative();
      Thread.sleep(20);
    }
  }
}
