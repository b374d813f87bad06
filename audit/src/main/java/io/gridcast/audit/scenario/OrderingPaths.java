package io.gridcast.audit.scenario;

import io.gridcast.audit.history.Completion;
import io.gridcast.audit.history.History;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.wormhole.api.Thresholds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks that a run has exercised both direct votes and proposals. */
final class OrderingPaths {
  private record CounterKey(ReplicaCounter counter, int group, int slot, long incarnation) {}

  private final Map<CounterKey, Long> values = new HashMap<>();

  void recordCounters(DeploymentStatus status) {
    for (GroupReport group : status.groups()) {
      for (int slot = 0; slot < group.replicas().size(); slot++) {
        ReplicaReport replica = group.replicas().get(slot);
        for (ReplicaCounter counter :
            List.of(ReplicaCounter.DIRECT_VOTES, ReplicaCounter.PROPOSED_BATCHES)) {
          values.merge(
              new CounterKey(counter, group.getGroup(), slot, replica.committed().incarnation()),
              replica.getCounter(counter),
              Math::max);
        }
      }
    }
  }

  Optional<String> findFailure(History history) {
    long appliedCount = history.completions().stream().filter(Completion::isApplied).count();
    long directCount = sumCounter(ReplicaCounter.DIRECT_VOTES) / Thresholds.SLOT_COUNT;
    long proposalCount = sumCounter(ReplicaCounter.PROPOSED_BATCHES);
    String counts =
        "directCount=%d proposalCount=%d appliedCount=%d"
            .formatted(directCount, proposalCount, appliedCount);
    System.err.println(counts);
    return Math.min(directCount, proposalCount) < appliedCount / 10
        ? Optional.of(counts + ": each ordering path must carry a tenth")
        : Optional.empty();
  }

  private long sumCounter(ReplicaCounter counter) {
    return values.entrySet().stream()
        .filter(entry -> entry.getKey().counter() == counter)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
