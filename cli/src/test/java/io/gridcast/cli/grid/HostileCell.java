package io.gridcast.cli.grid;

import io.gridcast.grid.message.GridUpdate;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.AttackOrder;
import io.gridcast.hostile.HostileReplicaMain;
import io.gridcast.hostile.OrderChannel;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Runs a local cell of 2 groups in one shard, whose members in 2 slots can be made to lie. */
final class HostileCell {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final List<Integer> HOSTILE_SLOTS = List.of(5, 6);

  private HostileCell() {}

  static LocalCell startCell(Path directory, int substationCount, int consoleCount)
      throws Exception {
    Inventory local =
        Inventory.createLocal(2, Ports.findFreeRange(Inventory.getLocalPortCount(2)))
            .withShardsPerCell(1);
    Deployment deployment =
        Deployment.createDevelopment(
            directory,
            local
                .withClients(substationCount, consoleCount, 2)
                .withRecovery(local.recovery().withInterval(0)),
            null);
    LaunchOptions options =
        LaunchOptions.DEFAULT.withMainClasses(
            LaunchOptions.DEFAULT.wormholeMainClass(),
            HostileReplicaMain.class.getName(),
            HostileReplicaMain.class,
            GridUpdate.class);
    LocalCell cell = LocalCell.start(deployment, options, Isolation.createLocal());
    try {
      cell.waitUntilReady(TIMEOUT);
      return cell;
    } catch (IOException | InterruptedException e) {
      cell.close();
      throw e;
    }
  }

  /** Orders the slots' present members to lie, and waits until each has told a further lie. */
  static void waitForLies(LocalCell cell) throws Exception {
    for (int slot : HOSTILE_SLOTS) {
      ReplicaReport replica = getReplica(cell, slot);
      Path dataDirectory = Objects.requireNonNull(replica.dataDirectory());
      long lieCount = readLieCount(dataDirectory);
      if (lieCount == 0) {
        OrderChannel.writeOrder(
            dataDirectory,
            new AttackOrder(
                replica.committed().incarnation(),
                List.of(Attack.createDefault(AttackKind.LIE)),
                false,
                HOSTILE_SLOTS,
                100,
                1));
      }
      FleetIT.waitUntil(() -> readLieCount(dataDirectory) > lieCount);
    }
  }

  static ReplicaReport getReplica(LocalCell cell, int slot) throws IOException {
    return cell.getStatus().groups().get(0).replicas().get(slot);
  }

  private static long readLieCount(Path dataDirectory) throws IOException {
    return OrderChannel.readReport(dataDirectory)
        .map(report -> report.actionCounts().getOrDefault(AttackKind.LIE, 0L))
        .orElse(0L);
  }
}
