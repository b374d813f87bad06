package io.gridcast.monitoring.status;

import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.replica.GroupCounters;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.tools.Alarms;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What each replica of a host claims about its groups. A wormhole has only a shard's sums. */
public record HostCounters(Map<ReplicaEndpoint, List<GroupCounters>> countersByEndpoint) {
  public static final HostCounters EMPTY = new HostCounters(Map.of());

  private static final StatusFile<HostCounters> FILE =
      new StatusFile<>("counters", HostCounters.class, EMPTY);

  public void publishCounters(HostBundle bundle) throws IOException {
    FILE.writeValue(bundle, this);
  }

  public static HostCounters readCounters(HostBundle bundle) {
    return FILE.readValue(bundle);
  }

  /** Returns the application alarms that {@code status} lacks, since it has one for each shard. */
  public List<Alarm> listMissingAlarms(WormholeStatus status, List<Placement.Shard> shards) {
    List<Alarm> alarms = new ArrayList<>();
    for (Placement.Shard shard : shards) {
      ReplicaEndpoint endpoint = getEndpoint(status, shard.id());
      for (int group : shard.groups()) {
        String failure = findCounters(endpoint, group).map(GroupCounters::failure).orElse("");
        if (!failure.isEmpty()) {
          alarms.add(
              Alarms.createFailureAlarm(
                  shard.id(), status.host(), new WormholeCall.FailureReport(false, failure)));
        }
      }
    }
    alarms.removeAll(status.cell().alarms());
    return alarms;
  }

  /** Returns an alarm for each group that {@code placement} routes to a shard that pauses it. */
  public List<Alarm> listPauseAlarms(WormholeStatus status, Placement placement) {
    List<Alarm> alarms = new ArrayList<>();
    for (Placement.Shard shard : placement.shards()) {
      ReplicaEndpoint endpoint = getEndpoint(status, shard.id());
      for (int group : shard.groups()) {
        GroupAssignment move = placement.findAssignment(group);
        if (move != null
            && findCounters(endpoint, group).filter(GroupCounters::isPaused).isPresent()) {
          String message =
              "group=%s serves no client in shard=%s; run `gridcast group move --group %s --shard %s`"
                  .formatted(group, shard.id(), group, move.targetShard());
          alarms.add(new Alarm(AlarmType.GROUP_PAUSED, shard.id(), status.host(), message));
        }
      }
    }
    return alarms;
  }

  /** Returns whether the host's replica of {@code shard} claims to have the group's rows. */
  boolean hasGroupData(WormholeStatus status, int shard, int group) {
    return findCounters(getEndpoint(status, shard), group)
        .filter(counters -> counters.ownership().hasData())
        .isPresent();
  }

  private static ReplicaEndpoint getEndpoint(WormholeStatus status, int shard) {
    return new ReplicaEndpoint(
        shard,
        status.cell().shards().stream()
            .filter(found -> found.shard() == shard)
            .mapToInt(found -> found.slots().get(status.host()).endpoint())
            .findFirst()
            .orElse(0));
  }

  public Optional<GroupCounters> findCounters(ReplicaEndpoint endpoint, int group) {
    return countersByEndpoint.getOrDefault(endpoint, List.of()).stream()
        .filter(counters -> counters.group() == group)
        .findFirst();
  }
}
