package io.gridcast.bench.report;

import io.gridcast.bench.result.GroupSummary;
import io.gridcast.bench.result.HostRecord.Applied;
import io.gridcast.bench.result.HostRecord.CellLog;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.bench.result.ViolationLog;
import io.gridcast.bench.workload.ShardMap;
import io.gridcast.wormhole.api.Thresholds;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Compares the digests that correct replicas and wormholes reported for equal log positions. */
final class ReplicaChecker {
  private ReplicaChecker() {}

  /** Returns the number of digests that could be compared with another replica's. */
  static long checkDigests(List<Applied> samples, ViolationLog violations) {
    Map<List<Long>, Applied> firstSamples = new HashMap<>();
    long comparisonCount = 0;
    for (Applied sample : new LinkedHashSet<>(samples)) {
      Applied first =
          firstSamples.putIfAbsent(
              List.of((long) sample.replica().shard(), sample.index()), sample);
      if (first != null && !first.replica().equals(sample.replica())) {
        comparisonCount++;
      }
      if (first != null && first.digest() != sample.digest()) {
        violations.add(Kind.DIVERGED_REPLICA, () -> first + " differs from " + sample);
      }
    }
    return comparisonCount;
  }

  /** At the end, enough correct members to answer must have applied every answered message. */
  static void checkFinalIndexes(
      List<Applied> samples, ShardMap shards, List<GroupSummary> groups, ViolationLog violations) {
    Map<Integer, List<Applied>> finalSamples =
        samples.stream()
            .filter(Applied::atEnd)
            .collect(Collectors.groupingBy(sample -> sample.replica().shard()));
    for (GroupSummary group : groups) {
      List<Applied> members = finalSamples.getOrDefault(shards.getShard(group.group()), List.of());
      long currentCount =
          members.stream().filter(member -> member.index() >= group.lastLogIndex()).count();
      if (currentCount < members.size() || currentCount < Thresholds.MATCHING_COPIES) {
        violations.add(
            Kind.LOST_MESSAGE,
            () ->
                "group "
                    + group.group()
                    + " answered at logIndex="
                    + group.lastLogIndex()
                    + ", but its correct members ended at "
                    + members.stream().map(Applied::index).toList());
      }
    }
  }

  static void checkCellLogs(List<CellLog> samples, ViolationLog violations) {
    Map<List<Long>, CellLog> firstSamples = new HashMap<>();
    for (CellLog sample : new LinkedHashSet<>(samples)) {
      long cell = sample.host() / Thresholds.SLOT_COUNT;
      CellLog first = firstSamples.putIfAbsent(List.of(cell, sample.commitIndex()), sample);
      if (sample.halted()) {
        violations.add(Kind.SPLIT_VIEW, () -> "a wormhole halted on a fork: " + sample);
      } else if (first != null && first.hash() != sample.hash()) {
        violations.add(Kind.SPLIT_VIEW, () -> first + " differs from " + sample);
      }
    }
  }
}
