package io.gridcast.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.gridcast.base.Encoder;
import io.gridcast.monitoring.metrics.HostMonitor;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.Health;
import io.gridcast.monitoring.status.HostCounters;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.monitoring.status.StatusJson;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.replica.GroupCounters;
import io.gridcast.replica.process.GroupCountersFile;
import io.gridcast.wormhole.admin.AdminCodec;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.tools.AdminDecoder;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The status of a host whose shard 1 holds groups 2 and 3, of which only 2 has traffic. */
class SharedShardTest {
  private final Inventory inventory = StatusFixtures.createInventory(4, 1).withShardsPerCell(2);

  @TempDir Path directory;

  @Test
  void exportsEachGroupsOwnFiguresAndItsShardsCounters() throws IOException {
    try (HostMonitor monitor =
        new HostMonitor(createBundle(), () -> StatusFixtures.createStatus(createBundle(), 7))) {
      String series = "gridcast_replica_%s{cell=\"0\",group=\"%s\",host=\"host-0\",shard=\"1\"} %s";
      assertThat(
              new String(
                  monitor.getResources().get("/metrics").source().createBody(),
                  StandardCharsets.UTF_8))
          .contains(
              series.formatted("late_requests_total", 2, "7.0"),
              series.formatted("late_requests_total", 3, "0.0"),
              series.formatted("state_bytes", 2, "7.0"),
              series.formatted("state_bytes", 3, "0.0"),
              series.formatted("accusations_total", 3, "7.0"));
    }
  }

  @Test
  void ignoresTheCountsOfAnEarlierIncarnation() {
    HostReport restarted = StatusFixtures.createReport(createBundle(), 0);
    GroupReport group = mergeReport(restarted, List.of()).findGroup(2).orElseThrow();

    assertThat(group.getCounter(group.replicas().get(0), ReplicaCounter.LATE_REQUESTS)).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "APPLICATION_FAILED|group=3 index=9|[3]",
        "APPLICATION_FAILED|group=0 index=9|[2, 3]",
        "CRASH_LOOP|group=3|[2, 3]"
      })
  void attributesAnAlarmToItsGroups(AlarmType type, String message, String expectedGroups) {
    DeploymentStatus status =
        mergeReport(
            StatusFixtures.createReport(createBundle(), 7),
            List.of(new Alarm(type, 1, 0, message)));

    assertThat(StatusJson.toJson(status).get("alarms").findValues("group"))
        .hasToString(expectedGroups);
    assertThat(
            status.groups().stream()
                .filter(group -> group.getHealth() == Health.DEGRADED)
                .map(GroupReport::getGroup)
                .toList())
        .hasToString(expectedGroups);
    assertThat(StatusJson.toJson(status).get("groups").findValuesAsText("shard"))
        .containsExactly("0", "0", "1", "1");
  }

  @Test
  void raisesAnAlarmForEachFailingGroupOfTheReplicasOwnShard() throws IOException {
    HostBundle bundle = createBundle();
    List<GroupCounters> counters =
        Stream.of(0, 2, 3)
            .map(group -> new GroupCounters(group, 0, 0, 0, 0, 0, "group=" + group + " <\n"))
            .toList();
    Files.createDirectories(bundle.getRunDirectory());
    new HostCounters(
            Map.of(
                new ReplicaEndpoint(1, 0),
                GroupCountersFile.decodeCounters(GroupCountersFile.encodeCounters(counters))))
        .publishCounters(bundle);
    WormholeStatus status = Objects.requireNonNull(StatusFixtures.createReport(bundle, 0).status());

    assertThat(HostCounters.readCounters(bundle).listMissingAlarms(status, bundle.getShards()))
        .extracting(Alarm::message)
        .containsExactly(
            "an application call failed: shard=1 group=2 ??",
            "an application call failed: shard=1 group=3 ??");
  }

  @ParameterizedTest
  @CsvSource({"1, 1, true", "2, 7, false", "3, 7, true"})
  void reportsPausedGroupAsUnavailable(int pausedCount, int hostCount, boolean isUnavailable) {
    List<HostReport> hosts = new ArrayList<>();
    for (int slot = 0; slot < hostCount; slot++) {
      HostBundle bundle = StatusFixtures.createBundle(inventory, slot, directory);
      WormholeStatus status =
          Objects.requireNonNull(StatusFixtures.createReport(bundle, 0).status());
      GroupCounters frozen =
          new GroupCounters(3, 0, 0, 0, 0, 0, "", Ownership.State.FROZEN, slot < pausedCount);
      HostCounters counters =
          new HostCounters(
              Map.of(
                  new ReplicaEndpoint(1, 0),
                  GroupCountersFile.decodeCounters(
                      GroupCountersFile.encodeCounters(List.of(frozen)))));
      Placement placement =
          new Placement(2, List.of(), bundle.getShards(), CellKeys.INITIAL, new byte[0])
              .withAssignment(new GroupAssignment(3, 2, 1, 0, GroupAssignment.Phase.COPYING));
      hosts.add(
          new HostReport(
              bundle,
              1L,
              status,
              "",
              counters.listPauseAlarms(status, placement),
              bundle.getShards(),
              counters));
    }

    DeploymentStatus status = StatusCollector.mergeReports(hosts);

    GroupReport paused = status.findGroup(3).orElseThrow();
    assertThat(paused.getHealth()).isEqualTo(isUnavailable ? Health.UNAVAILABLE : Health.DEGRADED);
    assertThat(paused.isShardStoppedOrDiverged()).isFalse();
    assertThat(paused.alarms())
        .hasSize(pausedCount)
        .allMatch(alarm -> alarm.message().contains("gridcast group move --group 3 --shard 0"));
    assertThat(status.findGroup(2).orElseThrow().getHealth()).isEqualTo(Health.HEALTHY);
  }

  @Test
  void reportsStalledAndDivergedShardsForAReplay() {
    HostReport report = StatusFixtures.createReport(createBundle(), 7);
    DeploymentStatus diverged =
        mergeReport(report, List.of(new Alarm(AlarmType.DIVERGED, 1, -1, "")));
    HostBundle host =
        StatusFixtures.createBundle(
            StatusFixtures.createInventory(301, 1).withShardsPerCell(301), 0, directory);

    assertThat(diverged.groups())
        .map(GroupReport::isShardStoppedOrDiverged)
        .containsExactly(false, false, true, true);
    assertThat(StatusFixtures.createStatus(host, 0).findGroup(StatusFixtures.STALLED_GROUP))
        .hasValueSatisfying(group -> assertThat(group.isShardStoppedOrDiverged()).isTrue());
  }

  @ParameterizedTest
  @CsvSource({"1, RESERVED, [0]", "1, SERVING, []", "0, FROZEN, []", "0, ABSENT, [0]"})
  void listsMovedGroupOfWhichNoShardHasRows(int shard, Ownership.State state, String expected) {
    HostBundle bundle =
        createBundle()
            .withPlacement(
                new Placement(
                        2,
                        inventory.getCellAddresses(0),
                        createBundle().getShards(),
                        CellKeys.INITIAL,
                        new byte[0])
                    .withAssignment(
                        new GroupAssignment(0, 2, 0, 1, GroupAssignment.Phase.COMPLETE)));
    HostCounters counters =
        new HostCounters(
            Map.of(
                new ReplicaEndpoint(shard, 0),
                List.of(new GroupCounters(0, 0, 0, 0, 0, 0, "", state, false))));
    WormholeStatus answer = StatusFixtures.createReport(createBundle(), 0).status();

    DeploymentStatus status =
        StatusCollector.mergeReports(
            List.of(
                new HostReport(bundle, 1L, answer, "", List.of(), bundle.getShards(), counters)));

    assertThat(status.listMovedGroupsWithoutData(1)).hasToString(expected);
    assertThat(status.listMovedGroupsWithoutData(0)).isEmpty();
    assertThat(status.listMovedGroupsWithOlderCopy(1))
        .hasSize(state == Ownership.State.FROZEN ? 1 : 0);
    assertThat(status.listDepartedGroups(0)).containsExactly(0);
    assertThat(status.listDepartedGroups(1)).isEmpty();
  }

  @Test
  void rejectsAdminMessageWithTrailingBytes() {
    byte[] body = new Encoder(16).putByte(AdminCodec.VERSION).putLong(1).putByte(0).toBytes();
    DataInputStream input =
        new DataInputStream(new ByteArrayInputStream(new Encoder(16).putBytes(body).toBytes()));

    assertThatIOException().isThrownBy(() -> AdminDecoder.readMessage(input, Long.class));
  }

  private DeploymentStatus mergeReport(HostReport report, List<Alarm> alarms) {
    return StatusCollector.mergeReports(
        List.of(
            new HostReport(
                report.bundle(),
                1L,
                report.status(),
                "",
                alarms,
                report.shards(),
                StatusFixtures.createReport(createBundle(), 7).counters())));
  }

  private HostBundle createBundle() {
    return StatusFixtures.createBundle(inventory, 0, directory);
  }
}
