package io.gridcast.bench.check;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.bench.workload.Traffic;
import io.gridcast.bench.workload.Workload;
import java.util.List;
import java.util.Set;

/** Decides which of one group's messages are timed, and against which deadline. */
final class Deadlines {
  private static final double AVALANCHE_TAIL_SECONDS = 1;
  private static final double RECONNECT_SECONDS = 2;

  private record Outage(Set<Integer> substations, long startMicros, long endMicros) {}

  private final Workload.Expectations expectations;
  private final List<Traffic.Avalanche> avalanches;
  private final List<Outage> outages;

  Deadlines(Workload workload, int group) {
    expectations = workload.expectations();
    avalanches =
        workload.traffic().avalanches().stream()
            .filter(avalanche -> avalanche.groups().contains(group))
            .toList();
    outages =
        workload.listFaults(FaultKind.PARTITION_CLIENTS).stream()
            .map(
                fault ->
                    new Outage(
                        workload.selectPartitionedSubstations(fault),
                        RunClock.toMicros(fault.startSeconds()),
                        RunClock.toMicros(fault.endSeconds() + RECONNECT_SECONDS)))
            .toList();
  }

  /** Returns whether it is telemetry or an alarm of an avalanche, or of the second after one. */
  boolean isInAvalanche(Invocation invocation) {
    double seconds = RunClock.toSeconds(invocation.scheduledMicros());
    return invocation.kind() != Invocation.Kind.COMMAND
        && avalanches.stream()
            .anyMatch(
                avalanche ->
                    seconds >= avalanche.startSeconds()
                        && seconds < avalanche.endSeconds() + AVALANCHE_TAIL_SECONDS);
  }

  long getDeadlineMicros(Invocation invocation) {
    return Math.round(
        1000
            * (isInAvalanche(invocation)
                ? expectations.avalancheDeadlineMillis()
                : expectations.deadlineMillis()));
  }

  /** A message that was already late when its substation lost the network stays timed. */
  boolean isTimed(Invocation invocation, long latencyMicros) {
    long lastMicros =
        invocation.scheduledMicros() + Math.min(latencyMicros, getDeadlineMicros(invocation));
    return outages.stream()
        .noneMatch(
            outage ->
                lastMicros >= outage.startMicros
                    && invocation.scheduledMicros() < outage.endMicros
                    && outage.substations.contains(invocation.substation()));
  }
}
