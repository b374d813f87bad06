package io.gridcast.monitoring.status;

import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.replica.GroupCounters;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.admin.WormholeExport;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.tools.Alarms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Asks wormholes for their status in parallel, and merges the answers. */
public final class StatusCollector {
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(15);
  private static final long POLL_INTERVAL_MILLIS = 100;

  /** A deposed coordinator has a lower term than the wormholes that replaced it. */
  private static final Comparator<CellStatus> PROGRESS_ORDER =
      Comparator.<CellStatus, Boolean>comparing(cell -> cell.log().isCurrent())
          .thenComparingLong(cell -> cell.log().term())
          .thenComparingLong(cell -> cell.log().commitIndex());

  private StatusCollector() {}

  /** Takes at most about a second, whichever wormholes are down or paused. */
  public static DeploymentStatus collectStatus(List<HostBundle> bundles) {
    List<CompletableFuture<HostReport>> answers =
        bundles.stream()
            .map(
                bundle ->
                    CompletableFuture.supplyAsync(
                        () -> queryHost(bundle.withStoredPlacement()),
                        task -> new Thread(task, "gridcast-status").start()))
            .toList();
    return mergeReports(answers.stream().map(CompletableFuture::join).toList());
  }

  /**
   * Repeats {@link #collectStatus} until a host of {@code cell} hears a coordinator, so that an
   * election or a late answer fails no order. After 15 s it returns the last status.
   */
  public static DeploymentStatus waitForCoordinator(List<HostBundle> bundles, int cell)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + COORDINATOR_TIMEOUT.toNanos();
    while (true) {
      DeploymentStatus status = collectStatus(bundles);
      if (status.hosts().stream().anyMatch(host -> host.getCell() == cell && host.hasCoordinator())
          || System.nanoTime() - deadlineNanos > 0) {
        return status;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  public static DeploymentStatus mergeReports(List<HostReport> hosts) {
    NavigableMap<Integer, CellStatus> cells = new TreeMap<>();
    for (HostReport host : hosts) {
      WormholeStatus status = host.status();
      if (status != null) {
        cells.merge(host.getCell(), status.cell(), BinaryOperator.maxBy(PROGRESS_ORDER));
      }
    }
    List<DeploymentStatus.CellAlarm> alarms = DeploymentStatus.collectAlarms(hosts);
    List<GroupReport> groups = new ArrayList<>();
    cells.forEach(
        (cell, status) -> {
          Map<Integer, HostReport> hostsBySlot = new HashMap<>();
          hosts.stream()
              .filter(host -> host.getCell() == cell)
              .forEach(host -> hostsBySlot.put(host.bundle().getSlot(), host));
          CellLogState logState = CellLogState.classifyLog(status.log(), hostsBySlot.size());
          // A host that is cut off may have an old placement.
          HostReport source =
              hostsBySlot.values().stream()
                  .filter(host -> host.status() != null)
                  .max(Comparator.comparing(HostReport::hasCoordinator))
                  .orElseThrow();
          Map<Integer, CellStatus> statusesBySlot = collectStatuses(hosts, cell);
          for (ShardStatus shard : status.shards()) {
            FaultTolerance tolerance = FaultTolerance.mergeStatuses(shard.shard(), statusesBySlot);
            List<ReplicaReport> replicas =
                shard.slots().stream()
                    .map(slot -> describeReplica(shard.shard(), slot, hostsBySlot.get(slot.slot())))
                    .toList();
            for (int group : source.listGroups(shard.shard())) {
              groups.add(
                  new GroupReport(
                      cell,
                      group,
                      shard,
                      logState,
                      tolerance,
                      replicas,
                      alarms.stream()
                          .filter(alarm -> alarm.groups().contains(group))
                          .map(DeploymentStatus.CellAlarm::alarm)
                          .toList(),
                      collectCounters(group, shard, hostsBySlot)));
            }
          }
        });
    groups.sort(Comparator.comparingInt(GroupReport::getGroup));
    return new DeploymentStatus(hosts, cells, List.copyOf(groups));
  }

  /** Rejects a status that lacks a slot of {@code shards}, since its groups would go unreported. */
  public static void checkShards(WormholeStatus status, List<Placement.Shard> shards)
      throws IOException {
    List<Integer> expectedIds = shards.stream().map(Placement.Shard::id).sorted().toList();
    List<Integer> ids = status.cell().shards().stream().map(ShardStatus::shard).sorted().toList();
    if (!ids.equals(expectedIds)) {
      throw new IOException(
          "the wormhole has shards=" + ids + ", and the placement " + expectedIds);
    }
    for (ShardStatus shard : status.cell().shards()) {
      if (shard.slots().size() != Thresholds.SLOT_COUNT) {
        throw new IOException("shard=" + shard.shard() + " has slotCount=" + shard.slots().size());
      }
    }
  }

  /** Returns the answers of the hosts of {@code cell}, by slot. */
  static Map<Integer, CellStatus> collectStatuses(List<HostReport> hosts, int cell) {
    Map<Integer, CellStatus> statuses = new HashMap<>();
    for (HostReport host : hosts) {
      WormholeStatus status = host.status();
      if (status != null && host.getCell() == cell) {
        statuses.put(host.bundle().getSlot(), status.cell());
      }
    }
    return statuses;
  }

  private static Map<Integer, GroupCounters> collectCounters(
      int group, ShardStatus shard, Map<Integer, HostReport> hostsBySlot) {
    Map<Integer, GroupCounters> countersBySlot = new HashMap<>();
    hostsBySlot.forEach(
        (slot, host) ->
            host.counters()
                .findCounters(
                    new ReplicaEndpoint(shard.shard(), shard.slots().get(slot).endpoint()), group)
                .ifPresent(counters -> countersBySlot.put(slot, counters)));
    return countersBySlot;
  }

  private static ReplicaReport describeReplica(
      int shard, ShardStatus.Slot slot, @Nullable HostReport host) {
    Optional<WormholeStatus> status = Optional.ofNullable(host).map(HostReport::status);
    Optional<ShardStatus> local =
        status.stream()
            .flatMap(found -> found.cell().shards().stream())
            .filter(found -> found.shard() == shard)
            .findFirst();
    ReplicaEndpoint endpoint = new ReplicaEndpoint(shard, slot.endpoint());
    return new ReplicaReport(
        slot,
        findPid(status, endpoint),
        findDirectory(host, endpoint),
        local.map(ShardStatus::local).orElse(null),
        slot.successor()
            .map(
                successor ->
                    new ReplicaReport.Successor(
                        successor,
                        findPid(status, endpoint.getOther()),
                        findDirectory(host, endpoint.getOther()),
                        local.flatMap(ShardStatus::localSuccessor).orElse(null)))
            .orElse(null));
  }

  private static @Nullable Long findPid(Optional<WormholeStatus> status, ReplicaEndpoint endpoint) {
    return status.stream()
        .flatMap(found -> found.replicas().stream())
        .filter(
            process ->
                process.shard() == endpoint.shard()
                    && process.endpoint() == endpoint.index()
                    && process.pid() != 0)
        .map(WormholeExport.ReplicaProcess::pid)
        .findFirst()
        .orElse(null);
  }

  private static @Nullable Path findDirectory(@Nullable HostReport host, ReplicaEndpoint endpoint) {
    return host == null ? null : host.bundle().getReplicaDirectory(endpoint);
  }

  private static HostReport queryHost(HostBundle bundle) {
    try {
      WormholeStatus status = bundle.createAdminClient(ANSWER_TIMEOUT).getStatus();
      checkShards(status, bundle.getShards());
      HostCounters counters = HostCounters.readCounters(bundle);
      status = Alarms.addAlarms(status, counters.listMissingAlarms(status, bundle.getShards()));
      status = Alarms.addAlarms(status, counters.listPauseAlarms(status, bundle.getPlacement()));
      status = DiskAlarms.addAlarms(bundle, status);
      LauncherReport launcher = LauncherReport.readReport(bundle);
      status =
          Alarms.addAlarms(status, launcher.alarms())
              .withReceiveDropCount(launcher.receiveDropCount());
      return new HostReport(
          bundle, status.pid(), status, "", status.cell().alarms(), bundle.getShards(), counters);
    } catch (IOException | RefusedException e) {
      return new HostReport(
          bundle,
          findWormholePid(bundle),
          null,
          String.valueOf(e.getMessage()),
          DiskAlarms.listSpaceAlarms(bundle, 0));
    }
  }

  /** The pid file outlives its process, so the pid counts only if its command names this host. */
  private static @Nullable Long findWormholePid(HostBundle bundle) {
    try {
      long pid = Long.parseLong(Files.readString(bundle.getPidFile()).strip());
      return ProcessHandle.of(pid)
          .flatMap(process -> process.info().commandLine())
          .filter(command -> command.contains(bundle.getRunDirectory().toString()))
          .map(command -> pid)
          .orElse(null);
    } catch (IOException | NumberFormatException e) {
      return null;
    }
  }
}
