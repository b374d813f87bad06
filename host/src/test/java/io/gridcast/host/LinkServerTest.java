package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.monitoring.status.HostAlarms;
import io.gridcast.monitoring.status.HostCounters;
import io.gridcast.monitoring.status.LauncherReport;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.replica.GroupCounters;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.process.AuditLog;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launchers of a host and of its separate wormhole, without the wormhole. */
class LinkServerTest {
  private HostBundle hostBundle;
  private HostBundle wormholeBundle;
  private HostPlacement hostPlacement;
  private HostPlacement wormholePlacement;
  private Identity authority;
  private CounterCollector wormholeCounters;
  private LinkServer server;
  private LinkClient client;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    Inventory local = Inventory.createLocal(1, Ports.findFreeRange(Inventory.getLocalPortCount(1)));
    List<HostSpec> hosts =
        local.hosts().stream()
            .map(host -> host.withWormhole("127.1.0.1", host.controlAddress()))
            .toList();
    Deployment deployment = Deployment.createDevelopment(directory, local.withHosts(hosts), null);
    authority = Identity.parsePrivateKey(Files.readString(directory.resolve("authority.key")));
    hostBundle = deployment.getHostBundles().get(0);
    wormholeBundle = deployment.getWormholeBundle(hostBundle.host());
    Files.createDirectories(hostBundle.getLogDirectory());
    Files.createDirectories(wormholeBundle.getLogDirectory());
    Files.createDirectories(hostBundle.getRunDirectory());
    Files.createDirectories(wormholeBundle.getRunDirectory());
    hostPlacement = new HostPlacement(hostBundle, line -> {});
    wormholePlacement = new HostPlacement(wormholeBundle, line -> {});
    wormholeCounters = new CounterCollector(wormholeBundle, line -> {});
    server = LinkServer.start(wormholePlacement, wormholeCounters, System.err::println);
    client = new LinkClient(hostPlacement, () -> {}, System.err::println);
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @Test
  void newerPlacementCrossesInEitherDirectionUnlessItIsForged() throws IOException {
    Placement initial = hostBundle.getPlacement();
    hostPlacement.exchangePlacement(initial.signVersion(authority, 2).encode());
    pollServer();
    assertThat(wormholeBundle.findStoredPlacement().orElseThrow().version()).isEqualTo(2);

    wormholePlacement.exchangePlacement(initial.signVersion(authority, 3).encode());
    pollServer();
    assertThat(hostPlacement.getBundle().getPlacement().version()).isEqualTo(3);

    for (Placement offered : List.of(initial, initial.signVersion(Identity.generate(), 4))) {
      assertThat(
              sendBytes(
                  LinkRequests.encodeRequest(LinkRequests.PLACEMENT_REQUEST, offered.encode())))
          .isNotEmpty();
      assertThat(wormholePlacement.getBundle().getPlacement().version()).isEqualTo(3);
    }
  }

  @Test
  void refusesEveryOrderAndOutlastsRandomBytes() throws IOException {
    Random random = new Random(1);
    for (int count = 0; count < 30; count++) {
      byte[] bytes = new byte[1 + random.nextInt(100)];
      random.nextBytes(bytes);
      bytes[0] = (byte) (count % 4);
      assertThat(sendBytes(bytes)).isEmpty();
    }

    AdminClient adminClient = hostBundle.createAdminClient(Duration.ofMinutes(1));
    List<PeriodicTasks.Task> orders =
        List.of(
            () -> adminClient.setFence(false),
            () -> adminClient.orderRebuild(0, 1, true),
            () -> adminClient.pinImage(Image.NONE, true),
            () -> adminClient.orderReplay(0),
            () -> adminClient.recoverShard(0, true),
            adminClient::reloadKeys,
            adminClient::forceColdStart);
    for (PeriodicTasks.Task order : orders) {
      assertThatThrownBy(order::run)
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("can only read the status");
    }
  }

  @Test
  void publishesTheCountersOfTheCellsShardsBesideTheWormhole() throws IOException {
    List<GroupCounters> counters = List.of(new GroupCounters(0, 1, 2, 3, 4, 5, "failure"));
    ReplicaEndpoint endpoint = new ReplicaEndpoint(0, 1);
    new HostCounters(Map.of(endpoint, counters, new ReplicaEndpoint(999, 0), counters))
        .publishCounters(hostBundle);

    pollServer();
    wormholeCounters.publishCounters();

    assertThat(HostCounters.readCounters(wormholeBundle))
        .isEqualTo(new HostCounters(Map.of(endpoint, counters)));
  }

  @Test
  void copiesTheAlarmsAndDropCountOfTheWormholesMachineUntilTheyEnd() throws IOException {
    AtomicLong nowNanos = new AtomicLong();
    HostAlarms alarms = new HostAlarms(wormholeBundle, nowNanos::get);
    alarms.raiseAlarm(AlarmType.EXPOSURE_EXCEEDED, -1, "overdue", Duration.ofNanos(1));
    alarms.publishAlarms();
    new LauncherReport(List.of(), 7).publishReport(wormholeBundle);

    pollServer();

    LauncherReport copy = LauncherReport.readReport(hostBundle);
    assertThat(copy.receiveDropCount()).isEqualTo(7);
    assertThat(copy.alarms())
        .contains(
            new Alarm(
                AlarmType.EXPOSURE_EXCEEDED,
                -1,
                0,
                "on the wormhole's machine of host-0: overdue"));
    nowNanos.set(1);
    alarms.publishAlarms();
    pollServer();
    assertThat(LauncherReport.readReport(hostBundle).alarms())
        .noneMatch(alarm -> alarm.type() == AlarmType.EXPOSURE_EXCEEDED);
  }

  @Test
  void copiesEachAuditLineOnceAcrossARotation() throws IOException {
    Path source = AuditLog.getFile(wormholeBundle.getLogDirectory());
    Path copy = AuditLog.getFile(hostBundle.getLogDirectory());
    Files.writeString(source, createLine(1) + "incomplete");
    pollServer();
    pollServer();
    assertThat(copy).content().isEqualTo(createLine(1));

    Files.writeString(source, createLine(1) + createLine(2));
    Files.move(source, Path.of(source + ".1"));
    Files.writeString(source, createLine(3));
    for (int count = 0; count < 3; count++) {
      pollServer();
    }

    assertThat(Path.of(copy + ".1")).content().isEqualTo(createLine(1) + createLine(2));
    assertThat(copy).content().isEqualTo(createLine(3));
  }

  /** Like the product's periodic task, it polls again after the link's timeout of 2 s. */
  private void pollServer() throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        client.pollServer();
        return;
      } catch (IOException e) {
        if (attemptCount == 5) {
          throw e;
        }
      }
    }
  }

  private static String createLine(int index) {
    return index + " ".repeat(100) + "\n";
  }

  private byte[] sendBytes(byte[] bytes) throws IOException {
    InetSocketAddress address = hostBundle.host().resolveLauncherAddress();
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket.getOutputStream().write(bytes);
      try {
        socket.shutdownOutput();
        return socket.getInputStream().readAllBytes();
      } catch (IOException reset) {
        return new byte[0];
      }
    }
  }
}
