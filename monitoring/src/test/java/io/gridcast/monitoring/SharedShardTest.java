package io.gridcast.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.monitoring.metrics.HostMonitor;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.Health;
import io.gridcast.monitoring.status.HostCounters;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.monitoring.status.StatusJson;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.replica.GroupCounters;
import io.gridcast.replica.process.GroupCountersFile;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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
