package io.gridcast.bench.report;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.report.MembershipHistory.Rebuild;
import io.gridcast.bench.report.Report.RebuildResult;
import io.gridcast.bench.result.GroupSummary;
import io.gridcast.bench.result.HostRecord.Counters;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.result.LatencyHistogram;
import io.gridcast.bench.result.LatencyHistogram.Percentiles;
import io.gridcast.bench.workload.Workload;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.RebuildKind;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures the rebuilds that overlap the measured time. */
final class RebuildAnalysis {
  /** An attack that follows the admission must not appear to precede it. */
  private static final long CLOCK_TOLERANCE_MICROS = RunClock.toMicros(0.1);

  private final Workload workload;
  private final MembershipHistory membership;
  private final long durationMicros;
  private final Map<Integer, Map<Long, LatencyHistogram>> latencyByGroupAndView = new HashMap<>();
  private final List<Rebuild> rebuilds;
  private final Map<Integer, List<Rebuild>> rebuildsByShard;
  private final List<RebuildResult> results;

  RebuildAnalysis(
      Workload workload,
      MembershipHistory membership,
      Collection<Counters> counters,
      List<GroupSummary> groups,
      long runEndMicros) {
    this.workload = workload;
    this.membership = membership;
    groups.forEach(
        group -> latencyByGroupAndView.put(group.group(), group.latencyByIncompleteView()));
    durationMicros = RunClock.toMicros(workload.durationSeconds());
    rebuilds =
        membership.listRebuilds().stream()
            .filter(rebuild -> rebuild.endMicros() >= 0 && rebuild.startMicros() <= durationMicros)
            .toList();
    rebuildsByShard =
        rebuilds.stream().collect(Collectors.groupingBy(rebuild -> rebuild.removed().shard()));
    Map<Integer, List<Counters>> countersByShard =
        counters.stream().collect(Collectors.groupingBy(replica -> replica.replica().shard()));
    results =
        rebuilds.stream()
            .map(
                rebuild ->
                    describeRebuild(
                        rebuild,
                        countersByShard.getOrDefault(rebuild.removed().shard(), List.of()),
                        runEndMicros))
            .toList();
  }

  List<RebuildResult> listResults() {
    return results;
  }

  Report.Rebuilds summarizeRebuilds(FaultWindows faults) {
    return new Report.Rebuilds(
        rebuilds.stream().mapToLong(this::countGroups).sum(),
        results.stream().mapToDouble(RebuildResult::durationS).max().orElse(0),
        countRebuilds(RebuildKind.PLANNED),
        countRebuilds(RebuildKind.REACTIVE),
        countRebuilds(RebuildKind.ORDERED),
        countAlarms(AuditEvent.Type.OVERDUE),
        listUnstalledResults(faults)
            .filter(RebuildResult::swapped)
            .mapToDouble(RebuildResult::noVoterMs)
            .max()
            .orElse(0),
        results.stream().mapToLong(RebuildResult::bytesFetched).sum());
  }

  /** Returns the longest rebuild whose successor no fault held. */
  double getMaxUnstalledSeconds(FaultWindows faults) {
    return listUnstalledResults(faults).mapToDouble(RebuildResult::durationS).max().orElse(0);
  }

  private Stream<RebuildResult> listUnstalledResults(FaultWindows faults) {
    return IntStream.range(0, rebuilds.size())
        .filter(
            index -> {
              Rebuild rebuild = rebuilds.get(index);
              return !faults.isSuccessorFaulty(
                  rebuild.removed(),
                  rebuild.startMicros(),
                  rebuild.endMicros() - CLOCK_TOLERANCE_MICROS);
            })
        .mapToObj(results::get);
  }

  /**
   * With the schedule off, the only rebuilds that are planned are those that an operator orders.
   */
  long countCompletedPlannedRebuilds() {
    RebuildKind kind =
        workload.rebuildIntervalSeconds() > 0 ? RebuildKind.PLANNED : RebuildKind.ORDERED;
    return rebuilds.stream()
        .filter(rebuild -> rebuild.kind() == kind && rebuild.endMicros() <= durationMicros)
        .mapToLong(this::countGroups)
        .sum();
  }

  /** Returns the latency of the shards that had a rebuild, during or outside their rebuilds. */
  Percentiles computeLatency(boolean isDuring) {
    LatencyHistogram latency = new LatencyHistogram();
    rebuildsByShard.forEach((shard, own) -> latency.addAll(mergeLatency(shard, own, isDuring)));
    return latency.computePercentiles();
  }

  private LatencyHistogram mergeLatency(int shard, List<Rebuild> selected, boolean isDuring) {
    LatencyHistogram latency = new LatencyHistogram();
    for (int group : workload.shards().listGroups(shard)) {
      latencyByGroupAndView
          .getOrDefault(group, Map.of())
          .forEach(
              (view, histogram) -> {
                if (isDuring
                    == selected.stream()
                        .anyMatch(
                            rebuild -> view >= rebuild.startView() && view < rebuild.endView())) {
                  latency.addAll(histogram);
                }
              });
    }
    return latency;
  }

  private long countRebuilds(RebuildKind kind) {
    return rebuilds.stream()
        .filter(rebuild -> rebuild.kind() == kind)
        .mapToLong(this::countGroups)
        .sum();
  }

  /** A shard's rebuild counts once for each of its groups. */
  private long countGroups(Rebuild rebuild) {
    return workload.shards().listGroups(rebuild.removed().shard()).size();
  }

  private long countAlarms(AuditEvent.Type type) {
    return membership.listEvents(type).stream()
        .filter(event -> membership.getRunMicros(event) >= 0)
        .count();
  }

  private RebuildResult describeRebuild(
      Rebuild rebuild, List<Counters> shardCounters, long runEndMicros) {
    IncarnationId removed = rebuild.removed();
    long fetchedBytes =
        shardCounters.stream()
            .filter(counters -> counters.replica().slot() == removed.slot())
            .filter(counters -> counters.replica().incarnation() > removed.incarnation())
            .filter(counters -> counters.replica().incarnation() <= rebuild.lastIncarnation())
            .mapToLong(counters -> counters.getValue(ReplicaCounter.TRANSFER_FETCHED_BYTES))
            .sum();
    boolean isFinished = rebuild.endMicros() != MembershipHistory.UNFINISHED;
    long endMicros = isFinished ? rebuild.endMicros() : runEndMicros;
    return new RebuildResult(
        removed.shard(),
        workload.shards().listGroups(removed.shard()),
        removed.slot(),
        rebuild.kind().name().toLowerCase(Locale.ROOT),
        RunClock.toSeconds(rebuild.startMicros()),
        RunClock.toSeconds(endMicros - rebuild.startMicros()),
        isFinished,
        fetchedBytes,
        membership.wasSwapped(removed),
        (endMicros - membership.getRemovalMicros().getOrDefault(removed, endMicros)) / 1e3,
        mergeLatency(removed.shard(), List.of(rebuild), true).computePercentiles(),
        mergeLatency(
                removed.shard(), rebuildsByShard.getOrDefault(removed.shard(), List.of()), false)
            .computePercentiles());
  }
}
