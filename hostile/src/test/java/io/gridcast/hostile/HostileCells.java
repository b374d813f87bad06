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
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;

/** Starts and controls a cell of one group, whose replicas follow attack orders. */
final class HostileCells {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private HostileCells() {}

  static LocalCell startCell(Path directory, Isolation isolation) throws IOException {
    int basePort = Ports.findFreeRange(Inventory.getLocalPortCount(1));
    Deployment deployment =
        Deployment.createDevelopment(
            directory.resolve("cell"), Inventory.createLocal(1, basePort), null);
    LaunchOptions options =
        LaunchOptions.DEFAULT.withMainClasses(
            LaunchOptions.DEFAULT.wormholeMainClass(),
            HostileReplicaMain.class.getName(),
            HostileReplicaMain.class);
    return LocalCell.start(deployment, options, isolation);
  }

  static void orderAttack(Host host, Path replicaDirectory, AttackKind kind) throws IOException {
    OrderChannel.writeOrder(
        replicaDirectory,
        new AttackOrder(
            getMember(host).incarnation(),
            List.of(Attack.createDefault(kind)),
            false,
            List.of(host.getBundle().getSlot()),
            1,
            1));
  }

  static void rebuildSlot(LocalCell cell, int slot) throws Exception {
    Host host = cell.getHosts().get(slot);
    long incarnation = getMember(host).incarnation();
    host.getAdminClient().orderRebuild(0, slot, true);
    waitUntil(
        () -> {
          Member member = getMember(host);
          return member.incarnation() > incarnation && member.state() == Member.State.MEMBER;
        });
  }

  static Member getMember(Host host) throws IOException {
    List<Member> slots = host.getAdminClient().getStatus().cell().shards().get(0).view().slots();
    return slots.get(host.getBundle().getSlot());
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = BootClock.getNanos() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(BootClock.getNanos() - deadlineNanos).as("timeout=%s", TIMEOUT).isNegative();
      Thread.sleep(20);
    }
  }
}
