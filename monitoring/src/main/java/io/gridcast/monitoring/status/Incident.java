package io.gridcast.monitoring.status;

import io.gridcast.monitoring.Labels;
import io.gridcast.provisioning.bundle.HostBundle;

/** A period in which a condition held. Times are since the Unix epoch; 0 means no end yet. */
public record Incident(Key key, String reason, long startMillis, long endMillis) {
  public static final String OUTAGE = "outage";
  public static final String SLOT_FAILURE = "slot_failure";

  /** Nothing is known of the cell in this period, so it may have served. */
  public static final String UNOBSERVED = "unobserved";

  /** A host's own record that its launcher was paused. */
  static final String HOST_PAUSED = "host_paused";

  /** A host's own record that it did not see its wormhole follow a coordinator. */
  static final String HOST_OFFLINE = "host_offline";

  /** {@code type} is a constant above or an alarm's label. An index that does not apply is -1. */
  public record Key(String type, int cell, int shard, int slot) {
    static Key createForAlarm(DeploymentStatus.CellAlarm alarm) {
      return new Key(
          Labels.formatLabel(alarm.alarm().type()),
          alarm.cell(),
          alarm.alarm().shard(),
          alarm.alarm().slot());
    }

    static Key createForCell(String type, int cell) {
      return new Key(type, cell, -1, -1);
    }

    static Key createForHost(String type, HostBundle host) {
      return new Key(type, host.host().cell(), -1, host.getSlot());
    }

    static Key createForSlot(GroupReport group, ReplicaReport replica) {
      return new Key(SLOT_FAILURE, group.cell(), group.getShard(), replica.committed().slot());
    }
  }

  public boolean isActive() {
    return endMillis == 0;
  }

  /** Such an incident is not listed itself. See {@link CellOutages}. */
  boolean isHostRecord() {
    return key.type().equals(HOST_OFFLINE) || key.type().equals(HOST_PAUSED);
  }

  Incident withEnd(long millis) {
    return new Incident(key, reason, startMillis, millis);
  }
}
