package io.gridcast.monitoring.status;

import io.gridcast.monitoring.Labels;

/** A period in which a condition held. Times are since the Unix epoch; 0 means no end yet. */
public record Incident(Key key, String reason, long startMillis, long endMillis) {
  public static final String OUTAGE = "outage";
  public static final String SLOT_FAILURE = "slot_failure";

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

    static Key createForOutage(int cell) {
      return new Key(OUTAGE, cell, -1, -1);
    }

    static Key createForSlot(GroupReport group, ReplicaReport replica) {
      return new Key(SLOT_FAILURE, group.cell(), group.getShard(), replica.committed().slot());
    }
  }

  public boolean isActive() {
    return endMillis == 0;
  }

  boolean isHostOffline() {
    return key.type().equals(HOST_OFFLINE);
  }

  Incident withEnd(long millis) {
    return new Incident(key, reason, startMillis, millis);
  }
}
