package io.gridcast.monitoring.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.admin.LocalStatus;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.View;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupReportTest {
  /**
   * A slot is M (member), S (suspect member), B (blocked member), D (down), R (in a rebuild) or O
   * (in an overdue rebuild).
   */
  @ParameterizedTest
  @CsvSource({
    "MMMMMMM, true, HEALTHY, 3, 2",
    "MMMRMMM, true, REBUILDING, 2, 2",
    "MMMSMMM, true, DEGRADED, 2, 1",
    "MDMSMDM, true, DEGRADED, 0, 0",
    "MMMBMMM, true, DEGRADED, 2, 1",
    "MMMBBBB, true, UNAVAILABLE, 0, 0",
    "MMMDMMM, true, DEGRADED, 2, 2",
    "MMMOMMM, true, DEGRADED, 2, 1",
    "MDMRMMM, true, DEGRADED, 1, 1",
    "MDMRMDM, true, DEGRADED, 0, 0",
    "DDMRMDM, true, UNAVAILABLE, 0, 0",
    "MMMMMMM, false, UNAVAILABLE, 0, 0"
  })
  void derivesHealthAndTolerance(
      String slots, boolean current, Health health, int spareCount, int faultCount) {
    GroupReport report = createReport(0, slots, current);
    assertThat(report.getHealth()).isEqualTo(health);
    assertThat(report.getSpareMemberCount()).isEqualTo(spareCount);
    assertThat(report.getTolerableFaultCount()).isEqualTo(faultCount);
  }

  @Test
  void listsUnhealthyGroupsFirstAmongThreeHundred() {
    Map<Integer, String> faults = Map.of(7, "RMMMMMM", 150, "OMMMMMM", 299, "DDDDMMM");
    List<GroupReport> groups = new ArrayList<>();
    for (int group = 0; group < 300; group++) {
      groups.add(createReport(group, faults.getOrDefault(group, "MMMMMMM"), true));
    }
    Incident failure =
        new Incident(
            new Incident.Key(Incident.SLOT_FAILURE, 0, groups.get(150).getShard(), 0), "", 5000, 0);
    List<String> lines =
        StatusTable.formatLines(
            new DeploymentStatus(List.of(), new TreeMap<>(), groups),
            new Timeline(Stream.of(failure), 100_000));
    assertThat(lines.get(0))
        .isEqualTo("unavailable; groups: 297 healthy, 1 rebuilding, 1 degraded, 1 unavailable");
    assertThat(
            lines.stream()
                .filter(line -> line.contains("/7"))
                .map(line -> line.substring(0, 5).strip()))
        .hasSize(300)
        .startsWith("299", "150", "7", "0", "1");
    assertThat(lines).anyMatch(line -> line.contains("1m35s(down,OVERDUE)"));
  }

  @Test
  void readinessIgnoresSlotsOnOtherMachines() {
    GroupReport remote = createReport(0, "MMMMDDD", true);
    assertThat(isReady(remote)).isTrue();

    ReplicaReport local =
        new ReplicaReport(remote.replicas().get(6).committed(), null, Path.of("d"), null, null);
    assertThat(
            isReady(
                new GroupReport(
                    0,
                    0,
                    remote.committed(),
                    CellLogState.CURRENT,
                    remote.tolerance(),
                    List.of(local),
                    List.of(),
                    Map.of())))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "7, true"})
  void readinessToleratesARebuildOnlyAmongSeveralLocalSlots(int localCount, boolean expected) {
    GroupReport remote = createReport(0, "RMMMMMM", true);
    LocalStatus running = new LocalStatus(1, 0, Digest.ZERO, List.of(), 0, 0);

    List<ReplicaReport> replicas = new ArrayList<>(remote.replicas());
    for (int slot = 0; slot < localCount; slot++) {
      replicas.set(
          slot, new ReplicaReport(replicas.get(slot).committed(), 1L, Path.of("d"), running, null));
    }
    GroupReport group =
        new GroupReport(
            0,
            0,
            remote.committed(),
            CellLogState.CURRENT,
            remote.tolerance(),
            replicas,
            List.of(),
            Map.of());

    GroupReport other = createReport(1, "MMMMMMM", true);
    assertThat(new DeploymentStatus(List.of(), new TreeMap<>(), List.of(group, other)).isReady())
        .isEqualTo(expected);
  }

  private static boolean isReady(GroupReport group) {
    return new DeploymentStatus(List.of(), new TreeMap<>(), List.of(group)).isReady();
  }

  private static GroupReport createReport(int group, String codes, boolean current) {
    List<ShardStatus.Slot> slots = new ArrayList<>();
    for (int slot = 0; slot < codes.length(); slot++) {
      char code = codes.charAt(slot);
      slots.add(
          new ShardStatus.Slot(
              slot,
              code == 'M' || code == 'S' || code == 'B' ? Member.State.MEMBER : Member.State.DOWN,
              1,
              65_000,
              0,
              code == 'R' || code == 'O' ? RebuildKind.PLANNED : RebuildKind.NONE,
              code == 'S' ? "SILENT" : "",
              false,
              code == 'O',
              Digest.ZERO,
              Digest.ZERO,
              code == 'B' ? Progress.BLOCKED : Progress.ACTIVE,
              0,
              Optional.empty()));
    }
    ShardStatus shard =
        new ShardStatus(
            group,
            View.INITIAL,
            0,
            0,
            false,
            codes.contains("BBBB"),
            List.of(),
            -1,
            0,
            slots,
            null,
            Optional.empty());
    return new GroupReport(
        0,
        group,
        shard,
        current ? CellLogState.CURRENT : CellLogState.STOPPED,
        new FaultTolerance(current ? List.of(shard) : List.of(), Set.of()),
        slots.stream().map(slot -> new ReplicaReport(slot, null, null, null, null)).toList(),
        List.of(),
        Map.of());
  }
}
