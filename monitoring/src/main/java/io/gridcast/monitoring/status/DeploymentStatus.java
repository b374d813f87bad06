package io.gridcast.monitoring.status;

import io.gridcast.protocol.GroupAssignment;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.SiteLoss;
import io.gridcast.provisioning.config.Waiver;
import io.gridcast.wormhole.admin.CellStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The status of the hosts on this machine and of all groups in their cells.
 *
 * @param cells for each cell where a wormhole answered, the most advanced answer
 * @param groups the groups of those cells, in order
 */
public record DeploymentStatus(
    List<HostReport> hosts, NavigableMap<Integer, CellStatus> cells, List<GroupReport> groups) {
  /** An active alarm of one cell. {@code groups} is empty unless it concerns a shard. */
  public record CellAlarm(int cell, CellStatus.Alarm alarm, List<Integer> groups) {}

  /** Returns the report of each shard's first group. */
  public List<GroupReport> listShards() {
    Map<Integer, GroupReport> shards = new TreeMap<>();
    groups.forEach(group -> shards.putIfAbsent(group.getShard(), group));
    return List.copyOf(shards.values());
  }

  public Optional<GroupReport> findGroup(int group) {
    return groups.stream().filter(report -> report.getGroup() == group).findFirst();
  }

  /** Returns the alarms of every wormhole that answered, without repetition. */
  public List<CellAlarm> getAlarms() {
    return collectAlarms(hosts);
  }

  /** Returns the groups that have moved to {@code shard}, and whose rows no local replica has. */
  public List<Integer> listMovedGroupsWithoutData(int shard) {
    return listMovedGroups(move -> move.getRoutedShard() == shard && !hasGroupData(move.group()));
  }

  /** Returns the groups that have moved to {@code shard}, and whose rows only another one has. */
  public List<Integer> listMovedGroupsWithOlderCopy(int shard) {
    return listMovedGroups(
        move ->
            move.getRoutedShard() == shard
                && hasGroupData(move.group())
                && !hasGroupData(shard, move.group()));
  }

  /** Returns the groups that have left {@code shard}, which may still have a copy of them. */
  public List<Integer> listDepartedGroups(int shard) {
    return listMovedGroups(
        move ->
            move.getRoutedShard() != shard
                && (move.sourceShard() == shard || hasGroupData(shard, move.group())));
  }

  private List<Integer> listMovedGroups(Predicate<GroupAssignment> condition) {
    return hosts.stream()
        .filter(host -> host.status() != null)
        .flatMap(host -> host.bundle().getPlacement().assignments().stream())
        .filter(assignment -> assignment.isMove() && condition.test(assignment))
        .map(GroupAssignment::group)
        .distinct()
        .sorted()
        .toList();
  }

  private boolean hasGroupData(int group) {
    return hosts.stream().anyMatch(host -> host.hasGroupData(group));
  }

  private boolean hasGroupData(int shard, int group) {
    return hosts.stream().anyMatch(host -> host.hasGroupData(shard, group));
  }

  /** Returns whether the inventory of any host has {@code waiver}. */
  public boolean hasWaiver(Waiver waiver) {
    return hosts.stream().anyMatch(host -> host.waivers().contains(waiver));
  }

  /** Returns the hosts of the reporting cells that run their own wormhole, and so have its keys. */
  public List<String> listTrustedHosts() {
    return hosts.stream()
        .flatMap(host -> host.bundle().inventory().getCellHosts(host.getCell()).stream())
        .filter(host -> !host.hasSeparateWormhole())
        .map(HostSpec::name)
        .distinct()
        .toList();
  }

  /** Returns the longest that root on a host lasts, or 0 if that is unbounded. */
  public long getRootExposureBoundMillis() {
    return hosts.stream()
        .mapToLong(
            host -> host.bundle().inventory().getRootExposureBound(host.getCell()).toMillis())
        .reduce((first, second) -> first == 0 || second == 0 ? 0 : Math.max(first, second))
        .orElse(0);
  }

  /** Returns what the loss of each site would now leave of each cell whose log is current. */
  public List<SiteLoss> listSiteLosses() {
    return cells.keySet().stream()
        .flatMap(cell -> listSiteLosses(cell, Set.of()).stream())
        .toList();
  }

  /** Like {@link #listSiteLosses()}, for one cell whose {@code stoppedSlots} are down too. */
  List<SiteLoss> listSiteLosses(int cell, Set<Integer> stoppedSlots) {
    if (!isLogCurrent(cell) || findInventoryMismatch().isPresent()) {
      return List.of();
    }
    List<FaultTolerance> shards = listTolerances(cell);
    List<SiteLoss> losses = new ArrayList<>();
    getInventory()
        .getSiteSlots(cell)
        .forEach(
            (site, slots) -> {
              Set<Integer> lostSlots = new HashSet<>(slots);
              lostSlots.addAll(stoppedSlots);
              int memberCount =
                  shards.stream()
                      .mapToInt(shard -> shard.countWorkingMembers(lostSlots))
                      .min()
                      .orElse(0);
              losses.add(new SiteLoss(cell, site, slots.size(), memberCount));
            });
    return losses;
  }

  public Inventory getInventory() {
    return hosts.get(0).bundle().inventory();
  }

  /** With such an inventory, a site's or a host's slots may be those of other hosts. */
  Optional<String> findInventoryMismatch() {
    return hosts.stream()
        .filter(host -> host.error().contains(HostReport.WRONG_ORIGIN_ERROR))
        .findFirst()
        .map(
            host ->
                "host=%s answers for another cell or slot than the inventory gives it; use the deployment.toml that init wrote"
                    .formatted(host.bundle().host().name()));
  }

  boolean isLogCurrent(int cell) {
    return hosts.stream().anyMatch(host -> host.getCell() == cell && host.hasCoordinator());
  }

  /** Returns one for each shard of {@code cell}, also for those without a group. */
  List<FaultTolerance> listTolerances(int cell) {
    Map<Integer, CellStatus> statuses = StatusCollector.collectStatuses(hosts, cell);
    return Stream.ofNullable(cells.get(cell))
        .flatMap(status -> status.shards().stream())
        .map(shard -> FaultTolerance.mergeStatuses(shard.shard(), statuses))
        .toList();
  }

  public Health getHealth() {
    return groups.stream().map(GroupReport::getHealth).reduce(getHostHealth(), Health::getWorse);
  }

  private Health getHostHealth() {
    if (hosts.stream().anyMatch(host -> !cells.containsKey(host.getCell()))) {
      return Health.UNKNOWN;
    }
    boolean degraded =
        !getAlarms().isEmpty() || !hosts.stream().allMatch(HostReport::hasCoordinator);
    return degraded ? Health.DEGRADED : Health.HEALTHY;
  }

  /**
   * Returns whether each replica on this machine is a running member, apart from one timely rebuild
   * in a shard with several local slots, and from halted hosts beside one that runs.
   */
  public boolean isReady() {
    List<GroupReport> shards = listShards();
    boolean isCellRunning = hosts.stream().anyMatch(HostReport::hasCoordinator);
    return hosts.stream()
            .allMatch(host -> host.hasCoordinator() || (isCellRunning && host.isHalted()))
        && shards.stream().allMatch(shard -> isShardReady(shard, shards.size()));
  }

  /** Returns one line for progress and timeout messages. */
  public String describeProgress() {
    return "%s of %s wormholes hearing a coordinator and %s of %s replicas admitted"
        .formatted(
            hosts.stream().filter(HostReport::hasCoordinator).count(),
            hosts.size(),
            listShards().stream()
                .flatMap(shard -> shard.replicas().stream())
                .filter(replica -> replica.isMember() && replica.isRunning())
                .count(),
            hosts.stream().mapToInt(host -> host.bundle().getShards().size()).sum());
  }

  static List<CellAlarm> collectAlarms(List<HostReport> hosts) {
    Map<List<Object>, CellAlarm> alarms = new LinkedHashMap<>();
    for (HostReport host : hosts) {
      // A host that is cut off from a working cell would name the working hosts as unreachable.
      boolean isCutOff =
          !host.hasCoordinator()
              && hosts.stream()
                  .anyMatch(other -> other.getCell() == host.getCell() && other.hasCoordinator());
      for (CellStatus.Alarm alarm : host.alarms()) {
        if (isCutOff
            && alarm.type() == CellStatus.AlarmType.HOST_UNREACHABLE
            && alarm.slot() != host.bundle().getSlot()) {
          continue;
        }
        List<Integer> groups = host.listAffectedGroups(alarm);
        alarms.putIfAbsent(
            List.of(host.getCell(), alarm.type(), alarm.shard(), alarm.slot(), groups),
            new CellAlarm(host.getCell(), alarm, groups));
      }
    }
    return List.copyOf(alarms.values());
  }

  /**
   * With all slots of many shards on a schedule, there is no instant at which none is being
   * rebuilt. A machine with one slot of a shard waits for that slot.
   */
  private boolean isShardReady(GroupReport group, int shardCount) {
    List<Integer> haltedSlots =
        hosts.stream()
            .filter(host -> host.isHalted() && host.getCell() == group.cell())
            .map(host -> host.bundle().getSlot())
            .toList();
    List<ReplicaReport> absent =
        group.replicas().stream()
            .filter(replica -> replica.dataDirectory() != null)
            .filter(replica -> !haltedSlots.contains(replica.committed().slot()))
            .filter(replica -> !replica.isMember() || !replica.isRunning())
            .toList();
    long localCount =
        group.replicas().stream().filter(replica -> replica.dataDirectory() != null).count();
    return absent.isEmpty()
        || (shardCount > 1 && localCount > 1 && absent.size() == 1 && absent.get(0).isRebuilding());
  }
}
