package io.gridcast.monitoring.status;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.replica.GroupCounters;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.io.IOException;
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

  public Optional<GroupCounters> findCounters(ReplicaEndpoint endpoint, int group) {
    return countersByEndpoint.getOrDefault(endpoint, List.of()).stream()
        .filter(counters -> counters.group() == group)
        .findFirst();
  }
}
