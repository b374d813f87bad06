package io.gridcast.bench.report;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.report.MembershipHistory.Exclusion;
import io.gridcast.bench.report.Report.FaultResult;
import io.gridcast.bench.result.HostRecord.Counters;
import io.gridcast.bench.result.HostRecord.Strike;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.result.LatencyHistogram;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.bench.result.ViolationLog;
import io.gridcast.bench.workload.Fault;
import io.gridcast.bench.workload.FaultKind;
import io.gridcast.bench.workload.Network;
import io.gridcast.bench.workload.Workload;
import io.gridcast.protocol.ReplicaCounter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges from the hosts' strikes and the audit logs whether each fault took effect, and how. */
final class FaultAnalysis {
  private static final int MAX_EVIDENCE_COUNT = 3;

  private final Workload workload;
  private final int cellCount;
  private final MembershipHistory membership;
  private final List<Strike> strikes;
  private final Collection<Counters> counters;
  private final Set<IncarnationId> victims = new HashSet<>();

  private final Map<IncarnationId, Long> exclusionMicros = new HashMap<>();

  FaultAnalysis(
      Workload workload,
      int cellCount,
      MembershipHistory membership,
      List<Strike> strikes,
      Collection<Counters> counters) {
    this.workload = workload;
    this.cellCount = cellCount;
    this.membership = membership;
    this.strikes = strikes;
    this.counters = counters;
    for (Strike strike : strikes) {
      FaultKind kind = workload.faults().get(strike.fault()).kind();
      if (kind != FaultKind.REBUILD) {
        victims.addAll(strike.victims());
      }
    }
    for (Exclusion exclusion : membership.listExclusions()) {
      exclusionMicros.putIfAbsent(exclusion.replica(), exclusion.timeMicros());
    }
  }

  /** Returns whether a fault attacked, killed, paused or partitioned {@code replica}. */
  boolean isVictim(IncarnationId replica) {
    return victims.contains(replica);
  }

  /** A host that failed outside the workload has interrupted its faults for an unknown time. */
  FaultResult judgeFault(
      Fault fault, Predicate<IncarnationId> isOnFailedHost, ViolationLog violations) {
    List<Strike> own = strikes.stream().filter(strike -> strike.fault() == fault.index()).toList();
    long targetCount = countTargets(fault, own);
    long struckCount = own.stream().map(Strike::target).distinct().count();
    long affectedCount =
        own.stream()
            .filter(strike -> hasEffect(fault, strike))
            .map(Strike::target)
            .distinct()
            .count();
    List<String> interruptions =
        FaultContinuity.listInterruptions(
            workload,
            membership,
            fault,
            own.stream()
                .filter(strike -> strike.victims().stream().noneMatch(isOnFailedHost))
                .toList(),
            strikes);
    // A rebuild can remove one attacker before its first action, which is no interruption.
    boolean hasStruck =
        fault.kind().isAttack()
            ? struckCount == targetCount && affectedCount > 0
            : affectedCount == targetCount;
    boolean tookEffect = hasStruck && interruptions.isEmpty();
    List<String> evidence =
        Stream.concat(
                interruptions.stream(),
                own.stream()
                    .sorted(Comparator.comparing(strike -> hasEffect(fault, strike) != tookEffect))
                    .map(strike -> strike.target() + ": " + strike.evidence()))
            .limit(MAX_EVIDENCE_COUNT)
            .toList();
    if (!tookEffect) {
      violations.add(
          Kind.INEFFECTIVE_FAULT,
          () ->
              "%s struck %s and affected %s of %s targets: %s"
                  .formatted(fault, struckCount, affectedCount, targetCount, evidence));
    }
    own.stream()
        .filter(strike -> strike.acceptedCount() > 0)
        .forEach(strike -> violations.add(Kind.STOLEN_KEY_ACCEPTED, strike::toString));
    boolean isAttack = fault.kind().isAttack();
    return new FaultResult(
        fault.index(),
        fault.kind().getKey(),
        fault.startSeconds(),
        fault.kind().isInstantaneous() ? fault.startSeconds() : fault.endSeconds(),
        listEffectiveTimes(fault, own),
        tookEffect,
        targetCount,
        affectedCount,
        own.size(),
        own.stream().mapToLong(Strike::actionCount).sum(),
        RunClock.toSeconds(own.stream().mapToLong(Strike::maxIdleMicros).max().orElse(0)),
        evidence,
        isAttack ? null : measureLastView(own),
        isAttack || fault.kind() == FaultKind.HOSTILE_CLIENT ? countRejections(fault) : null,
        isAttack ? Double.valueOf(sumMemberSeconds(own)) : null,
        isAttack ? measureExclusionDelays(own).computePercentiles() : null);
  }

  /**
   * Merges the effective strikes. An attack ends with its incarnation, and an order acts by its
   * rebuild.
   */
  private List<Report.Interval> listEffectiveTimes(Fault fault, List<Strike> own) {
    List<Report.Interval> spans = new ArrayList<>();
    for (Strike strike : own) {
      if (fault.kind() == FaultKind.REBUILD) {
        findRebuild(strike)
            .ifPresent(
                rebuild ->
                    spans.add(
                        createInterval(
                            Math.max(strike.startMicros(), rebuild.startMicros()),
                            Math.min(rebuild.endMicros(), strike.endMicros()))));
      } else if (strike.actionCount() > 0) {
        spans.add(
            createInterval(
                strike.startMicros(),
                fault.kind().isInstantaneous() ? strike.startMicros() : strike.endMicros()));
      }
    }
    spans.sort(Comparator.comparingDouble(Report.Interval::from));
    List<Report.Interval> merged = new ArrayList<>();
    for (Report.Interval span : spans) {
      Report.Interval last = merged.isEmpty() ? null : merged.get(merged.size() - 1);
      if (last != null && span.from() <= last.to()) {
        merged.set(
            merged.size() - 1, new Report.Interval(last.from(), Math.max(last.to(), span.to())));
      } else {
        merged.add(span);
      }
    }
    return merged;
  }

  private static Report.Interval createInterval(long fromMicros, long toMicros) {
    return new Report.Interval(
        RunClock.toSeconds(fromMicros), RunClock.toSeconds(Math.max(fromMicros, toMicros)));
  }

  private long countTargets(Fault fault, List<Strike> own) {
    if (fault.kind() == FaultKind.PARTITION_CLIENTS) {
      return Math.max(1, own.size()); // One for each generator that has such a substation.
    }
    if (fault.kind() == FaultKind.PARTITION_SITE && fault.selectsWorst()) {
      // Each cell has its own coordinator, and sites differ in size.
      Network network = workload.network();
      Map<Integer, Integer> sizeByCell = new HashMap<>();
      own.stream()
          .flatMap(strike -> strike.victims().stream())
          .forEach(
              victim ->
                  sizeByCell.put(
                      victim.shard() % cellCount,
                      network.siteSizes().get(network.getSite(victim.slot()))));
      return IntStream.range(0, cellCount).map(cell -> sizeByCell.getOrDefault(cell, 1)).sum();
    }
    if (fault.kind().addsClients()) {
      return fault.groups().size();
    }
    return (long) fault.getTargetCount()
        * (fault.kind().targetsHosts() ? cellCount : workload.listShards(fault).size());
  }

  /** An order has an effect only once a rebuild of its slot has followed. */
  private boolean hasEffect(Fault fault, Strike strike) {
    if (strike.actionCount() == 0 || fault.kind() != FaultKind.REBUILD) {
      return strike.actionCount() > 0;
    }
    return findRebuild(strike).isPresent();
  }

  private Optional<MembershipHistory.Rebuild> findRebuild(Strike strike) {
    IncarnationId victim = strike.victims().get(0);
    return membership.listRebuilds().stream()
        .filter(
            rebuild ->
                rebuild.removed().shard() == victim.shard()
                    && rebuild.removed().slot() == victim.slot()
                    && rebuild.endMicros() > strike.startMicros())
        .findFirst();
  }

  private @Nullable Double measureLastView(List<Strike> own) {
    OptionalLong lastRemovalMicros =
        own.stream()
            .flatMap(strike -> strike.victims().stream())
            .map(membership.getRemovalMicros()::get)
            .filter(Objects::nonNull)
            .mapToLong(Long::longValue)
            .max();
    long startMicros = own.stream().mapToLong(Strike::startMicros).min().orElse(0);
    return lastRemovalMicros.isEmpty()
        ? null
        : Double.valueOf((lastRemovalMicros.getAsLong() - startMicros) / 1000.0);
  }

  private double sumMemberSeconds(List<Strike> own) {
    long totalMicros = 0;
    for (Strike strike : own) {
      long removalMicros =
          membership.getRemovalMicros().getOrDefault(strike.victims().get(0), Long.MAX_VALUE);
      totalMicros +=
          Math.max(0, Math.min(strike.endMicros(), removalMicros) - strike.startMicros());
    }
    return RunClock.toSeconds(totalMicros);
  }

  private LatencyHistogram measureExclusionDelays(List<Strike> own) {
    LatencyHistogram delays = new LatencyHistogram();
    for (Strike strike : own) {
      Long timeMicros = exclusionMicros.get(strike.victims().get(0));
      if (timeMicros != null) {
        // The two times come from different clocks.
        delays.recordMicros(Math.max(0, timeMicros - strike.startMicros()));
      }
    }
    return delays;
  }

  private Map<String, Long> countRejections(Fault fault) {
    Set<Integer> shards = Set.copyOf(workload.listShards(fault));
    Map<String, Long> counts = new TreeMap<>();
    for (Counters replica : counters) {
      if (!shards.contains(replica.replica().shard())) {
        continue;
      }
      if (isVictim(replica.replica())) {
        counts.merge("wormhole_calls", replica.wormholeDroppedCalls(), Long::sum);
        continue;
      }
      replica
          .values()
          .forEach(
              (counter, value) -> {
                if (counter.name().startsWith("REJECTED_")
                    || counter == ReplicaCounter.ACCUSATIONS) {
                  String key = counter.name().replace("REJECTED_", "").toLowerCase(Locale.ROOT);
                  counts.merge(key, value, Long::sum);
                }
              });
    }
    return counts;
  }
}
