package io.gridcast.monitoring.status;

import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Waiver;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.WormholeStatus;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One host whose wormhole was asked for its status.
 *
 * @param pid the wormhole's process, also while it is paused, or null if none is running
 * @param status the answer, or null if there was none
 * @param error why there was no answer, or empty
 * @param alarms those of {@code status}, or without it those that need no wormhole
 * @param shards those of the host's placement
 * @param waivers those of the host's own inventory, if it has answered
 */
public record HostReport(
    HostBundle bundle,
    @Nullable Long pid,
    @Nullable WormholeStatus status,
    String error,
    List<Alarm> alarms,
    List<Placement.Shard> shards,
    HostCounters counters,
    List<Waiver> waivers) {
  /** Part of {@code error} if the answer came from another cell or slot than the inventory's. */
  public static final String WRONG_ORIGIN_ERROR = "are not those of host=";

  private static final Pattern GROUP_FIELD = Pattern.compile("\\bgroup=(\\d{1,9})\\b");

  public HostReport(
      HostBundle bundle, @Nullable Long pid, @Nullable WormholeStatus status, String error) {
    this(bundle, pid, status, error, status == null ? List.of() : status.cell().alarms());
  }

  public HostReport(
      HostBundle bundle,
      @Nullable Long pid,
      @Nullable WormholeStatus status,
      String error,
      List<Alarm> alarms) {
    this(bundle, pid, status, error, alarms, bundle.getShards(), HostCounters.EMPTY);
  }

  public HostReport(
      HostBundle bundle,
      @Nullable Long pid,
      @Nullable WormholeStatus status,
      String error,
      List<Alarm> alarms,
      List<Placement.Shard> shards,
      HostCounters counters) {
    this(
        bundle,
        pid,
        status,
        error,
        alarms,
        shards,
        counters,
        bundle.inventory().isolation().waivers());
  }

  public int getCell() {
    return bundle.host().cell();
  }

  /** Returns the groups of {@code shard}, or none if the host's placement lacks it. */
  public List<Integer> listGroups(int shard) {
    return shards.stream()
        .filter(found -> found.id() == shard)
        .flatMap(found -> found.groups().stream())
        .toList();
  }

  /**
   * An application's failure or a pause concerns the group that it names, and any other alarm a
   * whole shard.
   */
  List<Integer> listAffectedGroups(Alarm alarm) {
    List<Integer> groups = listGroups(alarm.shard());
    Matcher field = GROUP_FIELD.matcher(alarm.message());
    if ((alarm.type() == AlarmType.APPLICATION_FAILED || alarm.type() == AlarmType.GROUP_PAUSED)
        && field.find()) {
      int group = Integer.parseInt(field.group(1));
      return groups.contains(group) ? List.of(group) : groups;
    }
    return groups;
  }

  /** Returns whether one of the host's replicas claims to have rows of {@code group}. */
  boolean hasGroupData(int group) {
    return shards.stream().anyMatch(shard -> hasGroupData(shard.id(), group));
  }

  boolean hasGroupData(int shard, int group) {
    WormholeStatus answer = status;
    return answer != null && counters.hasGroupData(answer, shard, group);
  }

  public boolean isCoordinator() {
    return status != null && isCoordinator(status);
  }

  public static boolean isCoordinator(WormholeStatus status) {
    return status.cell().log().coordinatorHost() == status.host();
  }

  /** Returns whether the wormhole stays out of the cell until an operator changes its disk. */
  public boolean isHalted() {
    return status != null && status.cell().log().halted();
  }

  /** Returns one word for the wormhole's condition. */
  public String describeState() {
    if (status == null) {
      return pid == null ? "down" : "unresponsive";
    }
    if (isHalted()) {
      return "halted";
    }
    if (!hasCoordinator()) {
      return "no-coordinator";
    }
    if (!status.cell().log().voter()) {
      return "catching-up";
    }
    return isCoordinator() ? "coordinator" : "follower";
  }

  /**
   * Returns whether the wormhole follows a coordinator that commits, so that its views are current.
   */
  public boolean hasCoordinator() {
    return status != null && status.cell().log().isCurrent();
  }
}
