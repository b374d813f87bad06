package io.gridcast.bench.check;

import io.gridcast.bench.history.Call;
import io.gridcast.bench.history.Delivery;
import io.gridcast.bench.history.GroupHistory;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.result.Coverage;
import io.gridcast.bench.result.GroupSummary;
import io.gridcast.bench.result.LatencyHistogram;
import io.gridcast.bench.result.StreamViews;
import io.gridcast.bench.result.Violation;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.bench.result.ViolationLog;
import io.gridcast.bench.workload.RecordLayout;
import io.gridcast.bench.workload.Workload;
import io.gridcast.protocol.StreamId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Judges group histories from what their clients sent and received, and measures their latency. It
 * holds one group's history at a time, and accumulates only histograms and violations.
 */
public final class HistoryChecker {
  /** Within a batch, only the answers reveal the order of different consoles' commands. */
  private static final Comparator<Call> REPLAY_ORDER =
      Comparator.comparingLong(Call::logIndex)
          .thenComparingLong(
              call -> call.getKind() == Invocation.Kind.COMMAND ? Receipts.getNumber(call) : 0)
          .thenComparingLong(Call::getId);

  private final Workload workload;
  private final long oneWayMicros;
  private final ViolationLog violations = new ViolationLog();
  private final Map<Long, LatencyHistogram> timeline = new TreeMap<>();
  private final LatencyHistogram scheduleLateness = new LatencyHistogram();

  public HistoryChecker(Workload workload) {
    this(workload, 0);
  }

  /** {@code oneWayMicros} is the measured delay from the hosts to the clients, for the traces. */
  public HistoryChecker(Workload workload, long oneWayMicros) {
    this.oneWayMicros = oneWayMicros;
    this.workload = workload;
  }

  public GroupSummary checkGroup(GroupHistory history) {
    RecordLayout records = RecordLayout.create(workload, history.group());
    GridModel model = new GridModel(records, violations, workload.extensionJar() != null);
    Set<Integer> unrecordedSubstations = listFaultSubstations(history.group());
    EventChecker events =
        new EventChecker(
            unrecordedSubstations,
            workload.topology().listAlarmReceivers(history.group()),
            violations);
    List<Call> appliedCalls = replayCalls(history, model, events);
    events.checkDeliveries(history.deliveries());
    List<Delivery> groupStream =
        history.deliveries().stream()
            .filter(delivery -> delivery.stream() == StreamId.GROUP)
            .toList();
    StreamViews streamViews =
        workload.topology().listConsoles(history.group()).isEmpty()
            ? StreamViews.NONE
            : new GroupStreamChecker(unrecordedSubstations, appliedCalls, model, violations)
                .checkStream(groupStream);

    LatencyTally tally =
        new LatencyTally(
            workload,
            history,
            new SlowMessages(workload, oneWayMicros),
            timeline,
            scheduleLateness);
    for (Call call : history.calls()) {
      tally.addCall(
          call, call.isApplied() ? events.getCompletionMicros(call) : EventChecker.NOT_DELIVERED);
    }
    return tally.createSummary(
        history.group(),
        appliedCalls.isEmpty() ? 0 : appliedCalls.get(appliedCalls.size() - 1).logIndex(),
        streamViews,
        new Coverage(
            history.calls().size(),
            history.deliveries().size() - groupStream.size(),
            model.checkListedPoints(),
            records.isComputed()
                ? records.recordCount()
                : appliedCalls.stream()
                    .filter(call -> call.getKind() == Invocation.Kind.RECORD_LOAD)
                    .count(),
            model.getReadRecordCount(),
            groupStream.size()));
  }

  /** Checks each answer, and returns the calls that the group has applied, in their order. */
  private List<Call> replayCalls(GroupHistory history, GridModel model, EventChecker events) {
    List<Call> appliedCalls = new ArrayList<>();
    List<Call> standingGrants = new ArrayList<>();
    List<Call> rejectedCalls = new ArrayList<>();
    for (Call call : history.calls()) {
      if (call.getKind() == Invocation.Kind.STANDING_GRANT) {
        standingGrants.add(call);
      } else if (call.isApplied()) {
        appliedCalls.add(call);
      } else if (call.status() == Call.Status.UNKNOWN) {
        violations.add(Kind.UNANSWERED_MESSAGE, () -> call + ": " + call.formatResult());
        model.addUnknownCall(call);
        events.addUnknownCall(call);
      } else if (call.getKind().isQuery() && !call.getKind().isScheduled()) {
        violations.add(Kind.READ_BACK, () -> call + ": " + call.formatResult());
      } else if (call.status() == Call.Status.REJECTED && !call.isRefused() && !call.isExpired()) {
        rejectedCalls.add(call);
      }
    }
    appliedCalls.sort(Comparator.comparingLong(Call::logIndex).thenComparingLong(Call::getId));
    OrderChecker.checkOrder(appliedCalls, violations);
    appliedCalls.sort(REPLAY_ORDER);
    for (Call call : appliedCalls) {
      model.applyCall(call);
      events.addAppliedCall(call);
    }
    standingGrants.forEach(model::checkStandingGrant);
    rejectedCalls.forEach(model::checkRejection);
    return appliedCalls;
  }

  /** Returns the additional substations that faults run, whose calls the history lacks. */
  private Set<Integer> listFaultSubstations(int group) {
    return IntStream.range(0, workload.countHostileClientsBefore(workload.faults().size()))
        .mapToObj(ordinal -> workload.topology().getAdditionalSubstation(group, ordinal))
        .collect(Collectors.toSet());
  }

  public List<Violation> listViolations() {
    return violations.listViolations();
  }

  public Map<Long, LatencyHistogram> getTimeline() {
    return timeline;
  }

  public LatencyHistogram getScheduleLateness() {
    return scheduleLateness;
  }
}
