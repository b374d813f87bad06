package io.gridcast.bench.report;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.result.AuditViews;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.bench.result.ViolationLog;
import io.gridcast.bench.workload.Workload;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.tools.CoreSettingsRules;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Checks that correct replicas keep running, and that rebuilds happen within their bounds. */
final class RecoveryChecker {
  /** A fault explains what is committed this long after it: hosts time out sooner. */
  private static final long DETECTION_MICROS = RunClock.toMicros(6);

  /** The agreed time can be this far behind the clock of the host that injects a fault. */
  private static final long CLOCK_TOLERANCE_MICROS = RunClock.toMicros(1);

  private final MembershipHistory membership;
  private final FaultWindows faults;
  private final ViolationLog violations;
  private final CoreSettings settings;
  private final long warmupStartMicros;

  RecoveryChecker(
      Workload workload,
      MembershipHistory membership,
      FaultWindows faults,
      ViolationLog violations) {
    this.membership = membership;
    this.faults = faults;
    this.violations = violations;
    settings =
        CoreSettingsRules.createDefault(
            0, List.of(0), Duration.ofMillis(Math.round(workload.rebuildIntervalSeconds() * 1000)));
    warmupStartMicros = -RunClock.toMicros(workload.warmupSeconds());
  }

  /** Describes each removal since the warm-up began that neither a rebuild nor a fault explains. */
  List<String> listRestarts() {
    return membership.listRemovals().stream()
        .filter(removal -> isInRun(removal.event()) && !isRemovalExplained(removal))
        .map(removal -> describeEvent(removal.replica(), removal.event()))
        .toList();
  }

  void checkRecovery() {
    addViolations(Kind.CORRECT_MEMBER_RESTARTED, listRestarts());
    addViolations(
        Kind.OVERDUE_REBUILD,
        membership.listEvents(AuditEvent.Type.OVERDUE).stream()
            .filter(event -> isInRun(event) && !isDelayExplained(event))
            .map(event -> describeEvent(identifyReplica(event), event))
            .toList());
  }

  /** A restart keeps the directory, so age runs from the slot's last rebuild or first view. */
  void checkExposure(long runEndMicros) {
    if (CoreSettingsRules.getExposureBound(settings).isZero()) {
      return;
    }
    long maxAgeMicros =
        CoreSettingsRules.getExposureBound(settings).minusNanos(Budgets.LEASE_NANOS).toMillis()
            * 1000;
    Map<List<Integer>, NavigableSet<Long>> wipeTimes = new HashMap<>();
    for (AuditEvent event : membership.listEvents(AuditEvent.Type.REBUILD_STARTED)) {
      wipeTimes
          .computeIfAbsent(List.of(event.shard(), event.slot()), unused -> new TreeSet<>())
          .add(membership.getRunMicros(event));
    }
    Set<IncarnationId> checkedReplicas = new HashSet<>();
    for (AuditEvent event : membership.listViews()) {
      IncarnationId replica = identifyReplica(event);
      if (AuditViews.parseState(event) == Member.State.DOWN || !checkedReplicas.add(replica)) {
        continue;
      }
      long joinMicros = membership.getRunMicros(event);
      NavigableSet<Long> times =
          wipeTimes.computeIfAbsent(
              List.of(event.shard(), event.slot()), unused -> new TreeSet<>());
      long latestWipeMicros =
          findUnfinishedTurn(event).map(rebuild -> rebuild.startMicros() - 1).orElse(joinMicros);
      long wipeMicros = Objects.requireNonNullElse(times.floor(latestWipeMicros), joinMicros);
      times.add(wipeMicros);
      long ageMicros =
          membership.getRemovalMicros().getOrDefault(replica, runEndMicros) - wipeMicros;
      if (ageMicros > maxAgeMicros) {
        violations.add(
            Kind.EXPOSURE_EXCEEDED,
            () ->
                replica
                    + " reached an age of "
                    + RunClock.toSeconds(ageMicros)
                    + " s; the bound is "
                    + RunClock.toSeconds(maxAgeMicros)
                    + " s");
      }
    }
  }

  /**
   * Returns the rebuild during which the incarnation of {@code join} restarted on the predecessor's
   * directory: its admission did not finish that rebuild, or a successor joined beside it.
   */
  private Optional<MembershipHistory.Rebuild> findUnfinishedTurn(AuditEvent join) {
    if (join.type() == AuditEvent.Type.SUCCESSOR) {
      return Optional.empty();
    }
    IncarnationId replica = identifyReplica(join);
    long joinMicros = membership.getRunMicros(join);
    long evidenceMicros =
        membership.listEvents(AuditEvent.Type.SUCCESSOR).stream()
            .filter(event -> event.shard() == join.shard() && event.slot() == join.slot())
            .filter(event -> event.viewNumber() > join.viewNumber())
            .map(membership::getRunMicros)
            .reduce(
                membership.getAdmissionMicros().getOrDefault(replica, Long.MAX_VALUE), Math::min);
    return membership.listRebuilds().stream()
        .filter(
            rebuild ->
                rebuild.removed().shard() == join.shard()
                    && rebuild.removed().slot() == join.slot())
        .filter(
            rebuild -> rebuild.startMicros() <= joinMicros && evidenceMicros < rebuild.endMicros())
        .findFirst();
  }

  private boolean isRemovalExplained(MembershipHistory.Removal removal) {
    AuditEvent event = removal.event();
    long timeMicros = membership.getRunMicros(event);
    return event.reason().endsWith(":REBUILD")
        || removal.isSwap()
        || (event.reason().endsWith(":EXPOSURE_BOUND") && isDelayExplained(event))
        || faults.isIncarnationFaulty(
            removal.replica(), timeMicros - DETECTION_MICROS, timeMicros + CLOCK_TOLERANCE_MICROS);
  }

  /** A fault of the predecessor explains nothing: the deadline must hold without it. */
  private boolean isDelayExplained(AuditEvent event) {
    long toMicros = membership.getRunMicros(event);
    long fromMicros = toMicros - settings.rebuildDeadline().toMillis() * 1000;
    IncarnationId predecessor =
        membership.listRebuilds().stream()
            .filter(rebuild -> rebuild.startMicros() <= toMicros && toMicros <= rebuild.endMicros())
            .map(MembershipHistory.Rebuild::removed)
            .filter(removed -> removed.shard() == event.shard() && removed.slot() == event.slot())
            .findFirst()
            .orElse(new IncarnationId(event.shard(), event.slot(), 0));
    return faults.isSuccessorFaulty(predecessor, fromMicros, toMicros)
        || faults.lacksQuorum(event.shard(), event.slot(), fromMicros, toMicros);
  }

  private boolean isInRun(AuditEvent event) {
    return membership.getRunMicros(event) >= warmupStartMicros;
  }

  private String describeEvent(IncarnationId replica, AuditEvent event) {
    return replica
        + " at "
        + RunClock.toSeconds(membership.getRunMicros(event))
        + " s: "
        + event.reason();
  }

  private void addViolations(Kind kind, List<String> descriptions) {
    descriptions.forEach(description -> violations.add(kind, () -> description));
  }

  private static IncarnationId identifyReplica(AuditEvent event) {
    return new IncarnationId(event.shard(), event.slot(), event.incarnation());
  }
}
