package io.gridcast.bench.report;

import io.gridcast.bench.result.AuditViews;
import io.gridcast.bench.result.GroupSummary;
import io.gridcast.bench.result.StreamViews;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.bench.result.ViolationLog;
import io.gridcast.bench.workload.ShardMap;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.api.View;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Compares the views that subscribers received with those that the wormholes committed. */
final class ViewChecker {
  private ViewChecker() {}

  /** Returns the number of views that it compared. */
  static long checkViews(
      MembershipHistory membership,
      ShardMap shards,
      List<GroupSummary> groups,
      ViolationLog violations) {
    Map<Integer, List<AuditEvent>> events =
        membership.listViews().stream().collect(Collectors.groupingBy(AuditEvent::shard));
    return groups.stream()
        .mapToLong(
            group ->
                checkGroup(
                    group.streamViews(),
                    events.getOrDefault(shards.getShard(group.group()), List.of()),
                    violations))
        .sum();
  }

  private static long checkGroup(
      StreamViews stream, List<AuditEvent> events, ViolationLog violations) {
    Map<Long, StreamViews.ReceivedView> uncommitted = new TreeMap<>(stream.byNumber());
    View view = View.INITIAL;
    for (AuditEvent event : events) {
      view = AuditViews.applyEvent(view, event);
      StreamViews.ReceivedView received = uncommitted.remove(event.viewNumber());
      long timeMicros = event.timestampMicros();
      boolean isConsistent =
          received == null
              ? timeMicros <= stream.firstMicros() || timeMicros >= stream.lastMicros()
              : received.checksum() == StreamViews.computeChecksum(view)
                  && received.previousMicros() <= timeMicros
                  && timeMicros <= received.nextMicros();
      if (!isConsistent) {
        violations.add(
            Kind.SPLIT_VIEW,
            () -> "the group stream has " + received + " for [" + event.formatLine() + "]");
      }
    }
    uncommitted.forEach(
        (number, received) ->
            violations.add(
                Kind.SPLIT_VIEW, () -> "no audit log has view=" + number + ", " + received));
    return stream.byNumber().size() - (long) uncommitted.size();
  }
}
