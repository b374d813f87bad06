package io.gridcast.bench.report;

import io.gridcast.bench.result.AuditViews;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.bench.result.ViolationLog;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/** The views, rebuilds and exclusions of a run, merged from every wormhole's audit log. */
final class MembershipHistory {
  /** The end of a rebuild that never finished. */
  static final long UNFINISHED = Long.MAX_VALUE;

  private final long originEpochMicros;
  private final List<AuditEvent> events = new ArrayList<>();
  private final List<Rebuild> rebuilds = new ArrayList<>();
  private final Map<IncarnationId, Long> removalMicros = new HashMap<>();
  private final Map<IncarnationId, Long> admissionMicros = new LinkedHashMap<>();
  private final List<Removal> removals = new ArrayList<>();
  private final List<Exclusion> exclusions = new ArrayList<>();
  private final Map<List<Integer>, IncarnationId> instances = new HashMap<>();

  private final Map<List<Integer>, Rebuild> openRebuilds = new LinkedHashMap<>();

  /**
   * From the start of the successor of {@code removed} to the view that admits it.
   *
   * @param endView the first view after it
   */
  record Rebuild(
      IncarnationId removed,
      RebuildKind kind,
      long startMicros,
      long endMicros,
      long startView,
      long endView,
      long lastIncarnation) {}

  /** {@code event} is the view that {@code replica} left. */
  record Removal(IncarnationId replica, AuditEvent event) {
    boolean isSwap() {
      return event.reason().endsWith(":SWAPPED");
    }
  }

  /** {@code replica} is the accused incarnation. */
  record Exclusion(IncarnationId replica, long timeMicros, String reason) {}

  /** Reports a split view wherever two audit logs differ on a view of the same number. */
  MembershipHistory(List<AuditEvent> auditEvents, long originEpochMicros, ViolationLog violations) {
    this.originEpochMicros = originEpochMicros;
    Map<List<Long>, AuditEvent> views = new HashMap<>();
    for (AuditEvent event : new LinkedHashSet<>(auditEvents)) {
      AuditEvent other =
          AuditViews.isView(event)
              ? views.putIfAbsent(List.of((long) event.shard(), event.viewNumber()), event)
              : null;
      if (other == null) {
        events.add(event);
      } else {
        violations.add(
            Kind.SPLIT_VIEW, () -> "[" + other.formatLine() + "] and [" + event.formatLine() + "]");
      }
    }
    events.sort(
        Comparator.comparingLong(AuditEvent::timestampMicros)
            .thenComparingLong(AuditEvent::cellIndex)
            .thenComparingLong(AuditEvent::viewNumber)
            .thenComparing(AuditEvent::type));
    events.forEach(this::applyEvent);
    rebuilds.addAll(openRebuilds.values());
    rebuilds.sort(Comparator.comparingLong(Rebuild::startMicros));
  }

  List<Rebuild> listRebuilds() {
    return rebuilds;
  }

  List<Exclusion> listExclusions() {
    return exclusions;
  }

  List<AuditEvent> listEvents(AuditEvent.Type type) {
    return events.stream().filter(event -> event.type() == type).toList();
  }

  List<AuditEvent> listViews() {
    return events.stream().filter(AuditViews::isView).toList();
  }

  boolean wasSwapped(IncarnationId replica) {
    return removals.stream()
        .anyMatch(removal -> removal.replica.equals(replica) && removal.isSwap());
  }

  List<Removal> listRemovals() {
    return removals;
  }

  /** Returns when each incarnation that left the view did so. */
  Map<IncarnationId, Long> getRemovalMicros() {
    return removalMicros;
  }

  /** Returns when each incarnation that became a member did so. */
  Map<IncarnationId, Long> getAdmissionMicros() {
    return admissionMicros;
  }

  long getRunMicros(AuditEvent event) {
    return event.timestampMicros() - originEpochMicros;
  }

  private void applyEvent(AuditEvent event) {
    List<Integer> slot = List.of(event.shard(), event.slot());
    IncarnationId named = new IncarnationId(event.shard(), event.slot(), event.incarnation());
    IncarnationId instance = instances.getOrDefault(slot, named);
    long timeMicros = getRunMicros(event);

    switch (event.type()) {
      case VIEW -> {
        Member.State state = AuditViews.parseState(event);
        if (state == Member.State.MEMBER) {
          admissionMicros.putIfAbsent(named, timeMicros);
        }
        if (state == Member.State.DOWN
            || (!instance.equals(named) && !removalMicros.containsKey(instance))) {
          removals.add(
              new Removal(
                  state == Member.State.DOWN && removalMicros.containsKey(instance)
                      ? named
                      : instance,
                  event));
          removalMicros.putIfAbsent(instance, timeMicros);
        }
        if (state != Member.State.DOWN) {
          instances.put(slot, named);
        }
      }
      case SUCCESSOR -> {
        if (AuditViews.parseState(event) == Member.State.DOWN) {
          removals.add(new Removal(named, event));
          removalMicros.putIfAbsent(named, timeMicros);
        }
      }
      case EXCLUDED -> exclusions.add(new Exclusion(named, timeMicros, event.reason()));
      case REBUILD_STARTED -> {
        openRebuilds.putIfAbsent(
            slot,
            new Rebuild(
                instance,
                event.kind(),
                timeMicros,
                UNFINISHED,
                event.viewNumber(),
                UNFINISHED,
                UNFINISHED));
      }
      case REBUILD_FINISHED -> {
        Rebuild open = openRebuilds.remove(slot);
        if (open != null) {
          rebuilds.add(
              new Rebuild(
                  open.removed,
                  open.kind,
                  open.startMicros,
                  timeMicros,
                  open.startView,
                  event.viewNumber(),
                  instance.incarnation()));
        }
      }
      default -> {}
    }
  }
}
