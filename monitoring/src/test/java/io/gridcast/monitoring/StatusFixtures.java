package io.gridcast.monitoring;

import io.gridcast.base.Digest;
import io.gridcast.monitoring.http.ListenAddress;
import io.gridcast.monitoring.http.ReadOnlyServer;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostCounters;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.replica.GroupCounters;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.Diagnostics;
import io.gridcast.wormhole.admin.LocalStatus;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.RolloutStatus;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.admin.WormholeExport;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Statuses of hosts that do not run. */
final class StatusFixtures {
  static final String MARKUP = "<img src=x onerror=alert(1)>";
  static final int SUSPECT_GROUP = 150;
  static final int REBUILDING_GROUP = 7;
  static final int STALLED_GROUP = 300;

  private static final List<String> SITES =
      List.of("north", "north", "north", "east", "east", "south", "west");

  private StatusFixtures() {}

  static Inventory createInventory(int groupCount, int cellCount) {
    Inventory local = Inventory.createLocal(1, 7400);
    List<HostSpec> hosts =
        IntStream.range(0, cellCount * Thresholds.SLOT_COUNT)
            .mapToObj(
                index ->
                    new HostSpec(
                            "host-" + index,
                            index / Thresholds.SLOT_COUNT,
                            "127.0.0.1",
                            "127.0.0.1",
                            7400)
                        .withSite(SITES.get(index % Thresholds.SLOT_COUNT)))
            .toList();
    return new Inventory(groupCount, 0, 0, 1, 1, local.recovery(), local.isolation(), hosts)
        .withShardsPerCell(groupCount);
  }

  static HostBundle createBundle(Inventory inventory, int hostIndex, Path directory) {
    return new HostBundle(
        directory,
        inventory,
        inventory.hosts().get(hostIndex),
        Digest.ZERO,
        VerificationKey.NONE,
        List.of());
  }

  /** Returns {@code host} with an unsigned placement that has {@code assignment}. */
  static HostBundle assignGroup(HostBundle host, long version, GroupAssignment assignment) {
    Placement next =
        host.findPlacement()
            .orElse(new Placement(1, List.of(), host.getShards(), CellKeys.INITIAL, new byte[0]))
            .withAssignment(assignment);
    return host.withPlacement(
        new Placement(
            version,
            host.inventory().getCellAddresses(host.host().cell()),
            next.shards(),
            next.assignments(),
            List.of(),
            next.keys(),
            next.signature()));
  }

  /** Returns the report of a host whose replicas give {@code counterValue} for every counter. */
  static HostReport createReport(HostBundle host, long counterValue) {
    return createReport(host, counterValue, createLog(0, 7), slot -> 1);
  }

  static LogStatus createLog(int coordinatorHost, int reachableCount) {
    List<Integer> reachableHosts = IntStream.range(0, reachableCount).boxed().toList();
    return new LogStatus(
        coordinatorHost,
        false,
        true,
        false,
        false,
        1,
        9,
        Digest.ZERO,
        9,
        reachableHosts,
        true,
        0,
        Map.of());
  }

  static HostReport createReport(
      HostBundle host, long counterValue, LogStatus log, IntToLongFunction incarnations) {
    List<CellStatus.Alarm> alarms =
        host.getGroups().contains(SUSPECT_GROUP)
            ? List.of(
                new CellStatus.Alarm(CellStatus.AlarmType.IMAGE_REFUSED, SUSPECT_GROUP, 0, MARKUP))
            : List.of();
    CellStatus cell =
        new CellStatus(
            log,
            180_000,
            90_000,
            1_360_000,
            new RolloutStatus(Digest.ZERO, Digest.ZERO, false, 1, false, ""),
            alarms,
            host.getShardIds().stream()
                .map(group -> createGroup(group, counterValue, incarnations, host.getSlot()))
                .toList(),
            new Diagnostics(0, 500, "", "", Map.of(), "", List.of(), List.of()));
    Map<ReplicaEndpoint, List<GroupCounters>> counters = new HashMap<>();
    for (Placement.Shard shard : host.getShards()) {
      if (shard.groups().isEmpty()) {
        continue;
      }
      int group = shard.groups().get(0); // The shard's other groups are idle.
      counters.put(
          new ReplicaEndpoint(shard.id(), 0),
          List.of(
              new GroupCounters(
                  group,
                  counterValue,
                  counterValue,
                  counterValue,
                  counterValue,
                  counterValue,
                  "")));
    }
    return new HostReport(
        host,
        1L,
        new WormholeStatus(
            host.getSlot(),
            1,
            "",
            cell,
            List.of(),
            new WormholeExport.Channel(0, 0, 0, 0, 0, 1000),
            0,
            new WormholeExport.Lateness(0, 0, 0),
            1000),
        "",
        alarms,
        host.getShards(),
        new HostCounters(counters));
  }

  static DeploymentStatus createStatus(HostBundle host, long counterValue) {
    return StatusCollector.mergeReports(List.of(createReport(host, counterValue)));
  }

  static ReadOnlyServer startServer(Map<String, ReadOnlyServer.Resource> resources)
      throws IOException {
    return ReadOnlyServer.start(
        ListenAddress.parseAddress("127.0.0.1", 0), List.of("ops.example"), resources);
  }

  /** A negative incarnation stands for one that is down. */
  private static ShardStatus createGroup(
      int group, long counterValue, IntToLongFunction incarnations, int localSlot) {
    List<ShardStatus.Slot> slots = new ArrayList<>();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      boolean rebuilding = group == REBUILDING_GROUP && slot == 3;
      Member.State runningState = rebuilding ? Member.State.JOINING : Member.State.MEMBER;
      slots.add(
          new ShardStatus.Slot(
              slot,
              incarnations.applyAsLong(slot) <= 0 ? Member.State.DOWN : runningState,
              Math.abs(incarnations.applyAsLong(slot)),
              (group + slot) % 7 * 180_000L,
              0,
              rebuilding ? RebuildKind.PLANNED : RebuildKind.NONE,
              group == SUSPECT_GROUP && slot == 1 ? MARKUP : "",
              false,
              false,
              Digest.ZERO,
              Digest.ZERO,
              group == SUSPECT_GROUP && slot == 2 ? Progress.SILENT : Progress.ACTIVE,
              0,
              Optional.empty()));
    }
    List<Long> counters = Collections.nCopies(ReplicaCounter.values().length, counterValue);
    return new ShardStatus(
        group,
        View.INITIAL,
        0,
        0,
        false,
        group == STALLED_GROUP,
        List.of(),
        -1,
        0,
        slots,
        new LocalStatus(incarnations.applyAsLong(localSlot), 0, Digest.ZERO, counters, 0, 0),
        Optional.empty());
  }
}
