package io.gridcast.bench.check;

import io.gridcast.api.ClientId;
import io.gridcast.bench.history.Call;
import io.gridcast.bench.history.Delivery;
import io.gridcast.bench.history.EventContent;
import io.gridcast.bench.result.StreamViews;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.bench.result.ViolationLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Checks that a subscriber's group stream has each applied update once, in the agreed order. */
final class GroupStreamChecker {
  /**
   * A gap is an error unless the subscriber is further behind: 10 minutes of 83 updates a second.
   */
  private static final int MIN_RETAINED_UPDATE_COUNT = 50_000;

  private final Set<Integer> unrecordedSubstations;
  private final GridModel model;
  private final ViolationLog violations;

  /** By a view's number, the commit time of the last preceding update whose result shows that. */
  private final Map<Long, Long> precedingCallMicros = new HashMap<>();

  private long lastCallMicros;

  /** The applied updates, by log index. */
  private final NavigableMap<Long, List<Call>> updatesByIndex = new TreeMap<>();

  /** Equal commands can be in one batch, so one content can have several calls. */
  private final Map<EventContent, Deque<Call>> missingUpdates = new LinkedHashMap<>();

  private final Map<ClientId, Call> previousBySender = new HashMap<>();

  /** From the log index before each permitted gap to the one after it. */
  private final NavigableMap<Long, Long> gapRanges = new TreeMap<>();

  GroupStreamChecker(
      Set<Integer> unrecordedSubstations,
      List<Call> appliedCalls,
      GridModel model,
      ViolationLog violations) {
    this.model = model;
    this.unrecordedSubstations = unrecordedSubstations;
    this.violations = violations;
    List<Call> updates = appliedCalls.stream().filter(call -> call.getKind().isStreamed()).toList();
    for (Call call : updates) {
      updatesByIndex.computeIfAbsent(call.logIndex(), unused -> new ArrayList<>(1)).add(call);
      EventContent content =
          EventContent.createForUpdate(
              call.invocation().client(), call.logIndex(), call.invocation().checksum());
      missingUpdates.computeIfAbsent(content, unused -> new ArrayDeque<>(1)).add(call);
    }
  }

  /** Returns the stream's views, which only the audit logs can confirm. */
  StreamViews checkStream(List<Delivery> stream) {
    long logIndex = 0;
    int contiguousStart = 0;
    for (int index = 0; index < stream.size(); index++) {
      Delivery delivery = stream.get(index);
      if (delivery.status() == Delivery.Status.GAP) {
        checkGap(delivery, logIndex);
        contiguousStart = index + 1;
        continue;
      }
      if (delivery.content().logIndex() < logIndex) {
        violations.add(Kind.REORDERED_EVENT, () -> delivery + " follows a later log entry");
      }
      gapRanges.replace(logIndex, Long.MAX_VALUE, delivery.content().logIndex());
      logIndex = delivery.content().logIndex();
      if (delivery.content().kind() == EventContent.Kind.VIEW) {
        precedingCallMicros.put(delivery.content().number(), lastCallMicros);
      } else if (delivery.content().kind() != EventContent.Kind.STANDING_CLAIM
          && !unrecordedSubstations.contains(delivery.content().substation())) {
        checkUpdate(delivery);
      }
    }
    missingUpdates.values().forEach(calls -> calls.forEach(this::checkMissingUpdate));
    return collectViews(stream.subList(contiguousStart, stream.size()));
  }

  private void checkGap(Delivery gap, long previousLogIndex) {
    long backlogCount =
        updatesByIndex.tailMap(previousLogIndex).values().stream()
            .flatMap(List::stream)
            .filter(call -> call.invocation().sentMicros() < gap.receivedMicros())
            .limit(MIN_RETAINED_UPDATE_COUNT + 1L)
            .count();
    if (backlogCount > MIN_RETAINED_UPDATE_COUNT) {
      gapRanges.put(previousLogIndex, Long.MAX_VALUE);
    } else {
      violations.add(Kind.LOST_EVENT, () -> gap + " came with only backlogCount=" + backlogCount);
    }
  }

  private void checkUpdate(Delivery delivery) {
    Deque<Call> causes = missingUpdates.get(delivery.content());
    if (causes == null) {
      violations.add(Kind.FORGED_EVENT, () -> "no applied call caused " + delivery);
    } else if (causes.isEmpty()) {
      violations.add(Kind.DUPLICATED_EVENT, () -> delivery + " repeats an update");
    } else {
      Call cause = causes.remove();
      if (Receipts.hasCallMicros(cause)) {
        lastCallMicros = model.getCallMicros(cause);
      }
      Call previous =
          cause.getKind().isResponse()
              ? null
              : previousBySender.put(cause.invocation().client(), cause);
      if (previous != null && previous.getId() > cause.getId()) {
        violations.add(
            Kind.REORDERED_EVENT, () -> "the group stream has " + previous + " before " + cause);
      }
      if (delivery.timestampMicros() != cause.timestampMicros()) {
        violations.add(Kind.FORGED_EVENT, () -> delivery + " lacks the timestamp of " + cause);
      }
    }
  }

  private void checkMissingUpdate(Call call) {
    Map.Entry<Long, Long> gapRange = gapRanges.floorEntry(call.logIndex());
    if (gapRange == null || gapRange.getValue() < call.logIndex()) {
      violations.add(Kind.LOST_EVENT, () -> "the group stream lacks " + call);
    }
  }

  private StreamViews collectViews(List<Delivery> events) {
    if (events.isEmpty()) {
      return StreamViews.NONE;
    }
    NavigableMap<Long, StreamViews.ReceivedView> views = new TreeMap<>();
    int lastIndex = events.size() - 1;
    for (int index = 0; index <= lastIndex; index++) {
      Delivery delivery = events.get(index);
      EventContent content = delivery.content();
      if (content.kind() != EventContent.Kind.VIEW) {
        continue;
      }
      if (!views.isEmpty() && content.number() != views.lastKey() + 1) {
        violations.add(Kind.SPLIT_VIEW, () -> delivery + " follows view=" + views.lastKey());
      }
      views.put(
          content.number(),
          new StreamViews.ReceivedView(
              content.checksum(),
              // Behind a deferred call, an event has the time of its decision.
              model.hasExtension()
                  ? precedingCallMicros.getOrDefault(content.number(), 0L)
                  : events.get(Math.max(0, index - 1)).timestampMicros(),
              events.get(Math.min(lastIndex, index + 1)).timestampMicros()));
    }
    return new StreamViews(
        events.get(0).timestampMicros(), events.get(lastIndex).timestampMicros(), views);
  }
}
