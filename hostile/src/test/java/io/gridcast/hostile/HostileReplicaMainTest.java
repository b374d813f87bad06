package io.gridcast.hostile;

import static io.gridcast.hostile.HostileCells.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.LocalCell;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.wormhole.api.Thresholds;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes on loopback: the order channel, and a stolen key before and after its rebuild. */
class HostileReplicaMainTest {
  private static final int SLOT = 6;

  @TempDir Path directory;

  @Test
  void stolenKeyIsAcceptedOnlyUntilTheRebuild() throws Exception {
    try (LocalCell cell = HostileCells.startCell(directory, Isolation.createDisabled())) {
      Deployment deployment = cell.getDeployment();
      cell.waitUntilReady(HostileCells.TIMEOUT);
      Host host = cell.getHosts().get(SLOT);
      Path replicaDirectory = host.getBundle().getReplicaDirectory(0, 0);
      HostileCells.orderAttack(host, replicaDirectory, AttackKind.STOLEN_KEYS);
      waitUntil(
          () ->
              OrderChannel.readReport(replicaDirectory)
                  .filter(report -> report.actionCounts().containsValue(1L))
                  .isPresent());
      StolenKeys keys = StolenKeys.read(replicaDirectory).orElseThrow();

      try (Impostor impostor = Impostor.start(keys, deployment.getGroupDescriptor(0))) {
        waitUntil(() -> impostor.getAcceptedCount() > 0);
      }
      HostileCells.rebuildSlot(cell, SLOT);
      cell.waitUntilReady(HostileCells.TIMEOUT);

      try (Impostor impostor = Impostor.start(keys, deployment.getGroupDescriptor(0))) {
        waitUntil(() -> impostor.getActionCount() >= 4 * 2 * Thresholds.SLOT_COUNT);
        assertThat(impostor.getAcceptedCount()).isZero();
      }
    }
  }
}
