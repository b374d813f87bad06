package io.gridcast.bench.load;

import io.gridcast.api.ClientId;
import io.gridcast.bench.IdleTimer;
import io.gridcast.bench.RunClock;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.Workload;
import io.gridcast.client.ClientBundle;
import io.gridcast.hostile.ClientAttack;
import io.gridcast.provisioning.bundle.Deployment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Runs the additional substations of one {@code hostile_client} or {@code expensive_client} fault.
 */
record HostileClientFault(Workload workload, Fault fault, Deployment deployment) {
  /** Returns one strike for each of the fault's groups that is among {@code ownGroups}. */
  List<HostRecord.Strike> runFault(Set<Integer> ownGroups, RunClock clock)
      throws IOException, InterruptedException {
    Map<Integer, Supplier<ClientAttack>> starters = new TreeMap<>();
    for (int group : fault.groups()) {
      if (ownGroups.contains(group)) {
        starters.put(group, prepareAttack(readBundles(group), group));
      }
    }
    clock.sleepUntil(RunClock.toMicros(fault.startSeconds()));
    long startMicros = clock.getMicros();
    Map<Integer, ClientAttack> running = new TreeMap<>();
    Map<Integer, IdleTimer> idleTimers = new TreeMap<>();
    try {
      starters.forEach((group, starter) -> running.put(group, starter.get()));
      long endMicros = RunClock.toMicros(fault.endSeconds());
      do {
        clock.sleepUntil(Math.min(endMicros, clock.getMicros() + RunClock.MICROS_PER_SECOND));
        running.forEach(
            (group, clients) ->
                idleTimers
                    .computeIfAbsent(group, unused -> new IdleTimer(startMicros))
                    .recordSample(clients.getActionCount(), clock.getMicros()));
      } while (clock.getMicros() < endMicros);
    } finally {
      running.values().forEach(ClientAttack::close);
    }
    List<HostRecord.Strike> strikes = new ArrayList<>();
    running.forEach(
        (group, clients) ->
            strikes.add(
                new HostRecord.Strike(
                    fault.index(),
                    "group " + group,
                    List.of(),
                    startMicros,
                    clock.getMicros(),
                    clients.getActionCount(),
                    0,
                    Objects.requireNonNull(idleTimers.get(group)).getMaxIdleMicros(),
                    fault.clientCount()
                        + " clients sent "
                        + clients.getActionCount()
                        + " frames or messages")));
    return strikes;
  }

  /** A child JVM starts at once, so that its start is not part of the fault's duration. */
  private Supplier<ClientAttack> prepareAttack(List<ClientBundle> bundles, int group) {
    return new ClientAttackProcess(
            fault.kind(), workload.seed() + group, deployment, bundles, group)
        ::beginAttack;
  }

  private List<ClientBundle> readBundles(int group) throws IOException {
    int firstOrdinal = workload.countHostileClientsBefore(fault.index());
    List<ClientBundle> bundles = new ArrayList<>();
    for (int offset = 0; offset < fault.clientCount(); offset++) {
      int substation = workload.topology().getAdditionalSubstation(group, firstOrdinal + offset);
      bundles.add(deployment.getClientBundle(ClientId.ofSubstation(substation)));
    }
    return bundles;
  }
}
