package io.gridcast.bench.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridcast.bench.result.Coverage;
import io.gridcast.bench.result.GroupSummary.LateMessage;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.LatencyHistogram.Percentiles;
import io.gridcast.bench.result.Violation;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The content of report.json; docs/reference/workloads.md describes each key. */
public record Report(
    int version,
    String workload,
    boolean passed,
    long sent,
    long completed,
    long late,
    long lateCommands,
    long expired,
    long refused,
    long untimed,
    List<Violation> violations,
    List<String> warnings,
    List<Expectation> expectations,
    double throughputPerS,
    Percentiles latencyMs,
    Percentiles commandLatencyMs,
    Percentiles claimLatencyMs,
    Percentiles avalancheLatencyMs,
    Floor floor,
    Conditions conditions,
    int worstGroup,
    Percentiles worstGroupLatencyMs,
    Rebuilds rebuilds,
    Percentiles rebuildLatencyMs,
    Percentiles outsideRebuildLatencyMs,
    Exclusions exclusions,
    double cpuMsPerMessage,
    double wormholeCpuMsPerMessage,
    double replicaPssMib,
    double allocatedBytesPerMessage,
    double writtenBytesPerMessage,
    double controlBytesPerS,
    double payloadBytesPerS,
    ControlChannel controlChannel,
    double checkpointPauseMaxMs,
    Batches batches,
    Generators generators,
    Coverage checked,
    long digestComparisons,
    long viewComparisons,
    Setup setup,
    List<HostRecord.DiskLatency> disks,
    List<FaultResult> faults,
    List<MachineLoad> machines,
    LatencyTrace trace,
    List<LateMessage> firstLateMessages,
    List<RebuildResult> rebuildList,
    List<LatencySample> latencyTimeline,
    List<ResourceSample> resourceTimeline) {

  /** One bound of the workload's {@code [expect]} table, and the run's value. */
  public record Expectation(String key, Number bound, Number actual, boolean met) {}

  /**
   * The floor probe's two paths, and the product's percentiles divided by those of {@code hops6}.
   */
  public record Floor(
      @JsonProperty("hops_4") FloorPath hops4,
      @JsonProperty("hops_6") FloorPath hops6,
      double p50Ratio,
      double p99Ratio) {}

  /** The latency of one path, in milliseconds, and its requests that missed the deadline. */
  public record FloorPath(long count, double p50, double p99, double max, long late) {}

  /**
   * What the floor probe measured of the network and the disks, under the run's load.
   *
   * @param clientLossPercent in each direction
   */
  public record Conditions(
      Percentiles withinSiteRoundTripMs,
      Percentiles siteRoundTripMs,
      Percentiles clientRoundTripMs,
      double clientLossPercent,
      Percentiles syncMs) {}

  /** The rebuilds that overlap the measured time. */
  public record Rebuilds(
      long count,
      double maxS,
      long planned,
      long reactive,
      long ordered,
      long overdue,
      double maxSwapNoVoterMs,
      long bytesFetched) {}

  /**
   * One rebuild; an unfinished one lasts until the run ended.
   *
   * @param swapped whether the predecessor stayed until its successor had caught up
   * @param noVoterMs the time from the predecessor's removal to the successor's admission
   * @param latencyMs the shard's latency during this rebuild
   * @param outsideLatencyMs the shard's latency outside all its rebuilds
   */
  public record RebuildResult(
      int shard,
      List<Integer> groups,
      int slot,
      String kind,
      double atS,
      double durationS,
      boolean finished,
      long bytesFetched,
      boolean swapped,
      double noVoterMs,
      Percentiles latencyMs,
      Percentiles outsideLatencyMs) {}

  /** Reactive exclusions of attacked or failed replicas, and of others. */
  public record Exclusions(long hostile, long correct) {}

  /**
   * The trusted channel and its timeliness.
   *
   * @param peakBudgetShare the busiest second of any host, as a share of its budget
   */
  public record ControlChannel(
      double meanShardBytesPerS,
      double maxShardBytesPerS,
      double peakBudgetShare,
      double wormholeLatenessMaxMs,
      double wormholeSyncMaxMs) {}

  /** Whether the load generators kept their schedule, and the cores that they used. */
  public record Generators(Percentiles scheduleLatenessMs, double cpuCores) {}

  /** The mean cores that a host's whole machine used, and that its hypervisor withheld. */
  public record MachineLoad(int host, double busyCores, double stolenCores) {}

  /** The size of the run. */
  public record Setup(
      long seed,
      double durationS,
      double deadlineMs,
      int groups,
      int shards,
      int hosts,
      int generators,
      boolean overwriteState) {}

  /**
   * What one fault did. Keys that do not apply to its kind are absent.
   *
   * @param effectiveS the times in which it acted on at least one target
   * @param targets replicas, hosts or groups that it should strike
   * @param affectedTargets those on which it had an effect
   * @param actions signals, orders, or frames that were sent, altered or dropped
   * @param maxIdleS the longest time in which a continuous fault did nothing to one target
   * @param lastViewMs from the first strike to the last view that removed a victim
   * @param rejected what the correct members of its groups and the wormholes rejected in the run
   * @param memberSeconds the time that attackers spent as members, summed
   * @param exclusionDelayMs from an attack's start on an incarnation to its exclusion
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record FaultResult(
      int index,
      String kind,
      double atS,
      double endS,
      List<Interval> effectiveS,
      boolean tookEffect,
      long targets,
      long affectedTargets,
      long strikes,
      long actions,
      double maxIdleS,
      List<String> evidence,
      @Nullable Double lastViewMs,
      @Nullable Map<String, Long> rejected,
      @Nullable Double memberSeconds,
      @Nullable Percentiles exclusionDelayMs) {}

  /** A time span, in seconds on the run's clock. */
  public record Interval(double from, double to) {}

  /** The messages that were scheduled in one second. */
  public record LatencySample(
      long atS, long count, double p50, double p99, double max, long late) {}

  /** Totals over all hosts. */
  public record ResourceSample(
      long atS, double residentMib, long threads, long descriptors, double diskMib) {}

  /** The correct replicas' counts over the whole run, loading and warm-up included. */
  public record Batches(long proposed, long hedged, long fetched) {}
}
