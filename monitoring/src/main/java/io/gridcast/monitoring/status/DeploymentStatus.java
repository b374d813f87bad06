package io.gridcast.monitoring.status;

import io.gridcast.wormhole.admin.CellStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;

/**
 * The status of the hosts on this machine and of all groups in their cells.
 *
 * @param cells for each cell where a wormhole answered, the most advanced answer
 * @param groups the groups of those cells, in order
 */
public record DeploymentStatus(
    List<HostReport> hosts, NavigableMap<Integer, CellStatus> cells, List<GroupReport> groups) {
  /** An active alarm of one cell. */
  public record CellAlarm(int cell, CellStatus.Alarm alarm) {}

  public Optional<GroupReport> findGroup(int group) {
    return groups.stream().filter(report -> report.getGroup() == group).findFirst();
  }

  /** Returns the alarms of every wormhole that answered, without repetition. */
  public List<CellAlarm> getAlarms() {
    return collectAlarms(hosts);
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
   * in a group with several local slots, and from halted hosts beside one that runs.
   */
  public boolean isReady() {
    boolean isCellRunning = hosts.stream().anyMatch(HostReport::hasCoordinator);
    return hosts.stream()
            .allMatch(host -> host.hasCoordinator() || (isCellRunning && host.isHalted()))
        && groups.stream().allMatch(this::isGroupReady);
  }

  /** Returns one line for progress and timeout messages. */
  public String describeProgress() {
    return "%s of %s wormholes hearing a coordinator and %s of %s replicas admitted"
        .formatted(
            hosts.stream().filter(HostReport::hasCoordinator).count(),
            hosts.size(),
            groups.stream()
                .flatMap(group -> group.replicas().stream())
                .filter(replica -> replica.isMember() && replica.isRunning())
                .count(),
            hosts.stream().mapToInt(host -> host.bundle().getGroups().size()).sum());
  }

  static List<CellAlarm> collectAlarms(List<HostReport> hosts) {
    Map<List<Object>, CellAlarm> alarms = new LinkedHashMap<>();
    for (HostReport host : hosts) {
      for (CellStatus.Alarm alarm : host.alarms()) {
        alarms.putIfAbsent(
            List.of(host.getCell(), alarm.type(), alarm.shard(), alarm.slot()),
            new CellAlarm(host.getCell(), alarm));
      }
    }
    return List.copyOf(alarms.values());
  }

  /**
   * With all slots of many groups on a schedule, there is no instant at which none is being
   * rebuilt. A machine with one slot of a group waits for that slot.
   */
  private boolean isGroupReady(GroupReport group) {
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
        || (groups.size() > 1
            && localCount > 1
            && absent.size() == 1
            && absent.get(0).isRebuilding());
  }
}
