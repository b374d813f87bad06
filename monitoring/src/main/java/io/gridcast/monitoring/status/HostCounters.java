package io.gridcast.monitoring.status;

import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.replica.GroupCounters;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.tools.Alarms;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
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
    Map<Integer, Integer> endpoints = new HashMap<>();
    status
        .cell()
        .shards()
        .forEach(
            shard -> endpoints.put(shard.shard(), shard.slots().get(status.host()).endpoint()));
    List<Alarm> alarms = new ArrayList<>();
    for (Placement.Shard shard : shards) {
      ReplicaEndpoint endpoint =
          new ReplicaEndpoint(shard.id(), endpoints.getOrDefault(shard.id(), 0));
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

  public Optional<GroupCounters> findCounters(ReplicaEndpoint endpoint, int group) {
    return countersByEndpoint.getOrDefault(endpoint, List.of()).stream()
        .filter(counters -> counters.group() == group)
        .findFirst();
  }
}
