package io.gridcast.monitoring.dashboard;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.gridcast.monitoring.source.StatusSource;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.Health;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.wormhole.admin.LocalStatus;
import io.gridcast.wormhole.admin.ShardStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The last hour's rate, latency and late requests of all groups. A group's rate and latency are the
 * (f+1)-th highest of its members' figures for one interval, so they lie between those of two
 * correct members while f+1 correct ones report. Not thread-safe.
 */
final class TrafficSeries {
  private static final long INTERVAL_MILLIS = 10_000;
  private static final int MAX_POINT_COUNT = 360;

  private final Deque<Point> points = new ArrayDeque<>();
  private final LateRequestTotals lateTotals;
  private final Map<Integer, Long> previousLateTotals = new HashMap<>();
  private Map<Reporter, Counts> previousCounts = Map.of();
  private long intervalStartMillis;
  private long lateCount;
  private long p50Micros;
  private long p99Micros;

  /** Whether a group did not serve, so that the interval's latency omits its waiting messages. */
  private boolean hadOutage;

  private record Point(
      long timeMillis,
      @Nullable Double ratePerSecond,
      @Nullable Long lateCount,
      long p50Micros,
      long p99Micros,
      boolean hadOutage) {}

  private record Reporter(int group, int shard, int slot, long incarnation) {}

  private record Counts(long millis, long appliedCount) {
    Counts subtractCounts(Counts earlier) {
      return new Counts(millis - earlier.millis, Math.max(0, appliedCount - earlier.appliedCount));
    }
  }

  TrafficSeries(LateRequestTotals lateTotals) {
    this.lateTotals = lateTotals;
  }

  void recordStatus(DeploymentStatus status, StatusSource source, long nowMillis) {
    for (GroupReport group : status.groups()) {
      // From the total, since the reports of one late request can fall into different intervals.
      Long total = lateTotals.findTotal(group.getGroup());
      if (total != null) {
        lateCount +=
            total
                - Objects.requireNonNullElse(
                    previousLateTotals.put(group.getGroup(), total), total);
      }
      hadOutage |= group.getHealth() == Health.UNAVAILABLE;
      p50Micros = Math.max(p50Micros, getLatency(group, ReplicaCounter.LATENCY_P50_MICROS));
      p99Micros = Math.max(p99Micros, getLatency(group, ReplicaCounter.LATENCY_P99_MICROS));
    }
    if (Math.abs(nowMillis - intervalStartMillis) < INTERVAL_MILLIS) {
      return;
    }
    Map<Reporter, Counts> counts = collectCounts(status, source, nowMillis);
    if (intervalStartMillis != 0) {
      points.add(createPoint(status, counts, nowMillis));
    }
    if (points.size() > MAX_POINT_COUNT) {
      points.remove();
    }
    previousCounts = counts;
    intervalStartMillis = nowMillis;
    lateCount = 0;
    p50Micros = 0;
    p99Micros = 0;
    hadOutage = false;
  }

  void writePoints(ArrayNode array) {
    for (Point point : points) {
      array
          .addObject()
          .put("time_ms", point.timeMillis())
          .put("rate", point.ratePerSecond())
          .put("late", point.lateCount())
          .put("p50_us", point.p50Micros())
          .put("p99_us", point.p99Micros())
          .put("outage", point.hadOutage());
    }
  }

  private Point createPoint(DeploymentStatus status, Map<Reporter, Counts> counts, long nowMillis) {
    Map<Integer, List<Counts>> deltasByGroup = new HashMap<>();
    counts.forEach(
        (reporter, current) -> {
          Counts previous = previousCounts.get(reporter);
          if (previous != null && current.millis() > previous.millis()) {
            deltasByGroup
                .computeIfAbsent(reporter.group(), group -> new ArrayList<>())
                .add(current.subtractCounts(previous));
          }
        });
    double ratePerSecond = 0;
    // A sum that lacks a group, as after its move, would read as a drop in the rate.
    boolean isKnown =
        status.hosts().stream().allMatch(host -> status.cells().containsKey(host.getCell()));
    for (GroupReport group : status.groups()) {
      Long millihertz =
          ReplicaReport.findCorroboratedValue(
              deltasByGroup.getOrDefault(group.getGroup(), List.of()).stream()
                  .map(delta -> delta.appliedCount() * 1_000_000 / delta.millis()));
      if (millihertz != null) {
        ratePerSecond += millihertz / 1e3;
      } else if (group.getHealth() != Health.UNAVAILABLE) {
        isKnown = false;
      }
    }
    return new Point(
        nowMillis,
        isKnown ? Double.valueOf(ratePerSecond) : null,
        isKnown || lateCount > 0 ? Long.valueOf(lateCount) : null,
        p50Micros,
        p99Micros,
        hadOutage);
  }

  private static Map<Reporter, Counts> collectCounts(
      DeploymentStatus status, StatusSource source, long nowMillis) {
    Map<List<Integer>, Long> ageMillisByHost = new HashMap<>();
    status
        .hosts()
        .forEach(
            host ->
                ageMillisByHost.put(
                    List.of(host.getCell(), host.bundle().getSlot()),
                    source.getReportAgeMillis(host.bundle())));
    Map<Reporter, Counts> counts = new HashMap<>();
    for (GroupReport group : status.groups()) {
      for (ReplicaReport replica : group.replicas()) {
        ShardStatus.Slot slot = replica.committed();
        LocalStatus local = replica.local();
        if (replica.isMember() && local != null && local.incarnation() == slot.incarnation()) {
          counts.put(
              new Reporter(group.getGroup(), group.getShard(), slot.slot(), slot.incarnation()),
              new Counts(
                  nowMillis - ageMillisByHost.getOrDefault(List.of(group.cell(), slot.slot()), 0L),
                  clampCount(group.getCounter(replica, ReplicaCounter.APPLIED_MESSAGES))));
        }
      }
    }
    return counts;
  }

  private static long clampCount(long count) {
    return Math.max(0, Math.min(count, LateRequestTotals.MAX_REPORTED_COUNT));
  }

  private static long getLatency(GroupReport group, ReplicaCounter counter) {
    return Objects.requireNonNullElse(group.findLatency(counter), 0L);
  }
}
