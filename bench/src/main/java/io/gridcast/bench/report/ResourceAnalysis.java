package io.gridcast.bench.report;

import io.gridcast.bench.report.Report.ResourceSample;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.HostRecord.Resources;
import io.gridcast.bench.result.HostRecord.Usage;
import io.gridcast.bench.result.RunResults;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Sums what the hosts consumed in the measured time. */
final class ResourceAnalysis {
  private static final double KIB_PER_MIB = 1024;

  private final RunResults results;
  private final long sampledSeconds;
  private final List<Usage> usages;

  ResourceAnalysis(RunResults results, double durationSeconds) {
    this.results = results;
    sampledSeconds = (long) Math.ceil(durationSeconds);
    usages =
        results.listRecords(Usage.class).stream()
            .filter(usage -> usage.second() > 0 && usage.second() <= sampledSeconds)
            .toList();
  }

  long sumUsage(ToLongFunction<Usage> quantity) {
    return usages.stream().mapToLong(quantity).sum();
  }

  double computeMedianPssMib() {
    List<Long> samples =
        results.listRecords(Resources.class).stream()
            .filter(resources -> resources.second() >= 0 && resources.second() <= sampledSeconds)
            .flatMap(resources -> resources.replicaPssKib().stream())
            .sorted()
            .toList();
    return samples.isEmpty() ? 0 : samples.get(samples.size() / 2) / KIB_PER_MIB;
  }

  double computeAllocatedBytesPerMessage() {
    List<HostRecord.Allocation> hosts = results.listRecords(HostRecord.Allocation.class);
    return (double) hosts.stream().mapToLong(HostRecord.Allocation::byteCount).sum()
        / Math.max(1, hosts.stream().mapToLong(HostRecord.Allocation::messageCount).sum());
  }

  Report.ControlChannel describeControlChannel() {
    Map<Integer, Long> shardBytes = new HashMap<>();
    for (HostRecord.ShardControlBytes host :
        results.listRecords(HostRecord.ShardControlBytes.class)) {
      host.bytes().forEach((shard, bytes) -> shardBytes.merge(shard, bytes, Long::sum));
    }
    LongSummaryStatistics statistics =
        shardBytes.values().stream().mapToLong(Long::longValue).summaryStatistics();
    return new Report.ControlChannel(
        statistics.getAverage() / sampledSeconds,
        (double) Math.max(0, statistics.getMax()) / sampledSeconds,
        usages.stream().mapToDouble(Usage::controlBudgetShare).max().orElse(0),
        usages.stream().mapToLong(Usage::wormholeLatenessMicros).max().orElse(0) / 1000.0,
        usages.stream().mapToLong(Usage::wormholeSyncMicros).max().orElse(0) / 1000.0);
  }

  List<Report.MachineLoad> listMachineLoads() {
    return results.listRecords(HostRecord.Machine.class).stream()
        .map(
            machine ->
                new Report.MachineLoad(
                    machine.host(),
                    machine.time().userCores() + machine.time().systemCores(),
                    machine.time().stolenCores()))
        .toList();
  }

  List<ResourceSample> createTimeline() {
    return results.listRecords(Resources.class).stream()
        .collect(Collectors.groupingBy(Resources::second, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(entry -> sumHosts(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static ResourceSample sumHosts(long second, List<Resources> hosts) {
    return new ResourceSample(
        second,
        hosts.stream().mapToLong(Resources::residentKib).sum() / KIB_PER_MIB,
        hosts.stream().mapToLong(Resources::threadCount).sum(),
        hosts.stream().mapToLong(Resources::descriptorCount).sum(),
        hosts.stream().mapToLong(Resources::diskBytes).sum() / 1024.0 / KIB_PER_MIB);
  }
}
