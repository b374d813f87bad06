package io.gridcast.bench.report;

import io.gridcast.bench.BenchException;
import io.gridcast.bench.RunClock;
import io.gridcast.bench.report.MembershipHistory.Exclusion;
import io.gridcast.bench.report.Report.FaultResult;
import io.gridcast.bench.report.Report.LatencySample;
import io.gridcast.bench.result.Coverage;
import io.gridcast.bench.result.GeneratorSummary;
import io.gridcast.bench.result.GroupSummary;
import io.gridcast.bench.result.GroupSummary.LateMessage;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.HostRecord.Counters;
import io.gridcast.bench.result.HostRecord.Usage;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.result.Json;
import io.gridcast.bench.result.LatencyHistogram;
import io.gridcast.bench.result.LatencyHistogram.Percentiles;
import io.gridcast.bench.result.MessageCounts;
import io.gridcast.bench.result.RunResults;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.bench.result.ViolationLog;
import io.gridcast.bench.workload.Workload;
import io.gridcast.bench.workload.Workload.Expectations;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.tools.AuditParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Merges the results of a run's hosts and generators, and judges them against the workload. */
public final class ReportBuilder {
  private static final int MAX_LATE_EXAMPLES = 50;

  private final Workload workload;
  private final RunResults results;
  private final int cellCount;
  private final Set<Integer> failedHosts;
  private final List<GroupSummary> groups;
  private final ViolationLog violations = new ViolationLog();
  private final Map<IncarnationId, Counters> counters = new LinkedHashMap<>();
  private final MembershipHistory membership;
  private final FaultAnalysis faults;
  private final FaultWindows faultWindows;
  private final RecoveryChecker recovery;
  private final long runEndMicros;
  private final RebuildAnalysis rebuilds;
  private final ResourceAnalysis resources;
  private final FloorAnalysis floor;
  private final List<Report.Expectation> expectations = new ArrayList<>();

  private ReportBuilder(
      Workload workload, RunResults results, int cellCount, Set<Integer> failedHosts) {
    this.workload = workload;
    this.results = results;
    this.cellCount = cellCount;
    this.failedHosts = new TreeSet<>(failedHosts);
    groups = results.listGroups();
    checkComplete();
    results
        .listRecords(Counters.class)
        .forEach(replica -> counters.put(replica.replica(), replica));
    membership =
        new MembershipHistory(
            results.listRecords(HostRecord.Audit.class).stream()
                .map(HostRecord.Audit::line)
                .distinct()
                .map(AuditParser::parseLine)
                .toList(),
            results.generators().get(0).originEpochMicros(),
            violations);
    faults =
        new FaultAnalysis(
            workload, cellCount, membership, results.listStrikes(), counters.values());
    faultWindows =
        new FaultWindows(workload, results.listStrikes(), membership, cellCount, this.failedHosts);
    recovery = new RecoveryChecker(workload, membership, faultWindows, violations);
    runEndMicros =
        results.listRecords(HostRecord.End.class).stream()
            .mapToLong(HostRecord.End::timeMicros)
            .max()
            .orElse(RunClock.toMicros(workload.durationSeconds()));
    rebuilds = new RebuildAnalysis(workload, membership, counters.values(), groups, runEndMicros);
    resources = new ResourceAnalysis(results, workload.durationSeconds());
    floor = new FloorAnalysis(results);
  }

  /**
   * Writes report.json, report.html and latency.svg to {@code outputDirectory}.
   *
   * @param failedHosts hosts that were stopped or partitioned from outside the workload
   */
  public static Report writeReport(
      String name,
      Workload workload,
      RunResults results,
      int cellCount,
      Set<Integer> failedHosts,
      Path outputDirectory)
      throws IOException {
    ReportBuilder builder = new ReportBuilder(workload, results, cellCount, failedHosts);
    Report report = builder.buildReport(name);
    Json.MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(outputDirectory.resolve("report.json").toFile(), report);
    String chart = new LatencyChart(report, workload.traffic(), builder.membership).renderSvg();
    Files.writeString(outputDirectory.resolve("latency.svg"), chart);
    List<Table> breakdown = List.of();
    if (workload.breaksDownTime()) {
      breakdown = TimeBreakdown.createTables(report, results, workload.shards());
      Files.writeString(
          outputDirectory.resolve("time-breakdown.md"),
          breakdown.stream().map(Table::renderMarkdown).collect(Collectors.joining("\n")));
    }
    Files.writeString(
        outputDirectory.resolve("report.html"), HtmlReport.renderPage(report, chart, breakdown));
    return report;
  }

  /** A host that was started again in mid-run has failed; any other must have run to the end. */
  private void checkComplete() {
    if (!groups.stream()
        .map(GroupSummary::group)
        .toList()
        .equals(workload.topology().listGroups())) {
      throw new BenchException(
          "the generators' results cover "
              + groups.size()
              + " groups; expected "
              + workload.topology().groupCount());
    }
    for (int host = 0; host < cellCount * Thresholds.SLOT_COUNT; host++) {
      List<HostRecord> records = results.hosts().getOrDefault(host, List.of());
      if (!failedHosts.contains(host)
          && records.stream().noneMatch(HostRecord.End.class::isInstance)) {
        throw new BenchException("the results of host " + host + " are missing or incomplete");
      }
      if (records.stream()
          .anyMatch(record -> record instanceof HostRecord.Start start && start.resumed())) {
        failedHosts.add(host);
      }
    }
  }

  private Report buildReport(String name) {
    results.generators().forEach(generator -> violations.addAll(generator.violations()));
    long digestComparisonCount = checkReplicas();
    long viewComparisonCount =
        ViewChecker.checkViews(membership, workload.shards(), groups, violations);
    List<FaultResult> faultResults = judgeFaults();
    Report.Exclusions exclusions = classifyExclusions();
    MessageCounts counts =
        groups.stream().map(GroupSummary::counts).reduce(MessageCounts.ZERO, MessageCounts::add);
    Percentiles latency = mergePercentiles(groups.stream().map(GroupSummary::latency));
    checkExpectations(counts, latency);
    GroupSummary worstGroup = findWorstGroup();
    double seconds = workload.durationSeconds();
    double completedCount = (double) Math.max(1, counts.completed());
    long clientBytes = results.generators().stream().mapToLong(GeneratorSummary::sentBytes).sum();
    return new Report(
        Json.FORMAT_VERSION,
        name,
        violations.listViolations().isEmpty(),
        counts.sent(),
        counts.completed(),
        counts.late(),
        countLateCommands(),
        counts.expired(),
        counts.refused(),
        groups.stream().mapToLong(GroupSummary::untimedCount).sum(),
        violations.listViolations(),
        listWarnings(),
        expectations,
        counts.completed() / seconds,
        latency,
        mergePercentiles(groups.stream().map(GroupSummary::commandLatency)),
        mergePercentiles(groups.stream().map(GroupSummary::claimLatency)),
        mergePercentiles(groups.stream().map(GroupSummary::avalancheLatency)),
        floor.describeFloor(latency),
        floor.describeConditions(),
        worstGroup.group(),
        worstGroup.latency().computePercentiles(),
        rebuilds.summarizeRebuilds(faultWindows),
        rebuilds.computeLatency(true),
        rebuilds.computeLatency(false),
        exclusions,
        resources.sumUsage(usage -> usage.replicaCpuMillis() + usage.wormholeCpuMillis())
            / completedCount,
        resources.sumUsage(Usage::wormholeCpuMillis) / completedCount,
        resources.computeMedianPssMib(),
        resources.computeAllocatedBytesPerMessage(),
        resources.sumUsage(Usage::writtenBytes) / completedCount / Thresholds.SLOT_COUNT,
        resources.sumUsage(Usage::controlBytes) / seconds,
        (resources.sumUsage(Usage::payloadBytes) + clientBytes) / seconds,
        resources.describeControlChannel(),
        streamCounter(ReplicaCounter.CHECKPOINT_PAUSE_MAX_MICROS).max().orElse(0) / 1000.0,
        countBatches(),
        describeGenerators(),
        groups.stream().map(GroupSummary::coverage).reduce(Coverage.ZERO, Coverage::add),
        digestComparisonCount,
        viewComparisonCount,
        describeSetup(),
        results.listRecords(HostRecord.DiskLatency.class),
        faultResults,
        resources.listMachineLoads(),
        traceSlowMessages(),
        listFirstLateMessages(),
        rebuilds.listResults(),
        createLatencyTimeline(),
        resources.createTimeline());
  }

  private GroupSummary findWorstGroup() {
    return Collections.max(
        groups, Comparator.comparingDouble(group -> group.latency().computePercentiles().p99()));
  }

  private LatencyTrace traceSlowMessages() {
    return LatencyTrace.create(
        workload.shards(),
        groups,
        results.listRecords(HostRecord.SlowCommits.class),
        workload.expectations().deadlineMillis());
  }

  private long checkReplicas() {
    List<HostRecord.Applied> samples = results.listRecords(HostRecord.Applied.class);
    ReplicaChecker.checkFinalIndexes(samples, workload.shards(), groups, violations);
    ReplicaChecker.checkCellLogs(results.listRecords(HostRecord.CellLog.class), violations);
    results
        .listRecords(HostRecord.WormholeExit.class)
        .forEach(exit -> violations.add(Kind.WORMHOLE_EXIT, exit::evidence));
    return ReplicaChecker.checkDigests(samples, violations);
  }

  private List<FaultResult> judgeFaults() {
    return workload.faults().stream()
        .map(fault -> faults.judgeFault(fault, this::isOnFailedHost, violations))
        .toList();
  }

  private Report.Batches countBatches() {
    return new Report.Batches(
        streamCounter(ReplicaCounter.PROPOSED_BATCHES).sum(),
        streamCounter(ReplicaCounter.HEDGED_BATCHES).sum(),
        streamCounter(ReplicaCounter.FETCHED_BATCHES).sum());
  }

  private long countLateCommands() {
    return groups.stream().mapToLong(GroupSummary::lateCommandCount).sum();
  }

  private boolean isOnFailedHost(IncarnationId replica) {
    return faultWindows.isOnFailedHost(replica.shard(), replica.slot());
  }

  private boolean hasFailed(IncarnationId replica) {
    return faults.isVictim(replica) || isOnFailedHost(replica);
  }

  private Report.Exclusions classifyExclusions() {
    List<Exclusion> correct =
        membership.listExclusions().stream()
            .filter(exclusion -> !hasFailed(exclusion.replica()))
            .toList();
    if (workload.expectations().isTimely()) {
      for (Exclusion exclusion : correct) {
        violations.add(
            Kind.CORRECT_MEMBER_EXCLUDED,
            () ->
                exclusion.replica()
                    + " at "
                    + RunClock.toSeconds(exclusion.timeMicros())
                    + " s: "
                    + exclusion.reason());
      }
    }
    return new Report.Exclusions(
        membership.listExclusions().size() - correct.size(), correct.size());
  }

  private List<String> listWarnings() {
    List<String> warnings = new ArrayList<>(floor.listWarnings(workload.network()));
    results
        .generators()
        .forEach(
            generator ->
                warnings.addAll(
                    GeneratorAnalysis.listWarnings(
                        generator, workload.expectations().deadlineMillis())));
    if (!failedHosts.isEmpty()) {
      warnings.add(
          "hosts " + failedHosts + " failed outside the workload; their replicas count as failed");
    }
    List<String> restarts = recovery.listRestarts();
    if (!restarts.isEmpty()) {
      warnings.add(
          restarts.size()
              + " replicas restarted without a fault; the first was "
              + restarts.get(0));
    }
    return warnings;
  }

  private void checkExpectations(MessageCounts counts, Percentiles latency) {
    Expectations expected = workload.expectations();
    if (expected.maxLateCount() != Expectations.UNLIMITED) {
      checkBound("max_late", counts.late(), expected.maxLateCount());
    }
    if (expected.isTimely()) {
      checkBound("max_late_commands", countLateCommands(), expected.maxLateCommandCount());
      recovery.checkRecovery();
    }
    recovery.checkExposure(runEndMicros);
    checkBound("p99_ms", latency.p99(), expected.p99Millis());
    checkBound("max_ms", latency.max(), expected.maxMillis());
    Report.Floor ratios = floor.describeFloor(latency);
    checkBound(
        "max_floor_ratio",
        Math.max(ratios.p50Ratio(), ratios.p99Ratio()),
        expected.maxFloorRatio());
    checkBound(
        "rebuild_s", rebuilds.getMaxUnstalledSeconds(faultWindows), expected.rebuildSeconds());
    long rebuildCount = rebuilds.countCompletedPlannedRebuilds();
    if (expected.minRebuildCount() > 0) {
      expectations.add(
          new Report.Expectation(
              "min_rebuilds",
              expected.minRebuildCount(),
              rebuildCount,
              rebuildCount >= expected.minRebuildCount()));
    }
    if (rebuildCount < expected.minRebuildCount()) {
      violations.add(
          Kind.EXPECTATION,
          () -> "min_rebuilds: " + rebuildCount + " is below " + expected.minRebuildCount());
    }
  }

  private void checkBound(String key, Number actual, Number bound) {
    boolean isMet = actual.doubleValue() <= bound.doubleValue();
    if (Double.isFinite(bound.doubleValue())) {
      expectations.add(new Report.Expectation(key, bound, actual, isMet));
    }
    if (!isMet) {
      violations.add(Kind.EXPECTATION, () -> key + ": " + actual + " exceeds " + bound);
    }
  }

  private LongStream streamCounter(ReplicaCounter counter) {
    return counters.values().stream()
        .filter(replica -> !hasFailed(replica.replica()))
        .mapToLong(replica -> replica.getValue(counter));
  }

  private Report.Generators describeGenerators() {
    List<GeneratorSummary> generators = results.generators();
    return new Report.Generators(
        mergePercentiles(generators.stream().map(GeneratorSummary::scheduleLateness)),
        generators.stream().mapToLong(GeneratorSummary::cpuMillis).sum()
            / 1000.0
            / workload.durationSeconds());
  }

  private Report.Setup describeSetup() {
    return new Report.Setup(
        workload.seed(),
        workload.durationSeconds(),
        workload.expectations().deadlineMillis(),
        groups.size(),
        workload.shards().getShardCount(),
        cellCount * Thresholds.SLOT_COUNT,
        results.generators().size(),
        workload.traffic().overwritesState());
  }

  private List<LateMessage> listFirstLateMessages() {
    return groups.stream()
        .flatMap(group -> group.firstLateMessages().stream())
        .sorted(Comparator.comparingDouble(LateMessage::atS))
        .limit(MAX_LATE_EXAMPLES)
        .toList();
  }

  private List<LatencySample> createLatencyTimeline() {
    Map<Long, LatencyHistogram> timeline = new TreeMap<>();
    for (GeneratorSummary generator : results.generators()) {
      generator
          .timeline()
          .forEach(
              (second, part) ->
                  timeline.computeIfAbsent(second, unused -> new LatencyHistogram()).addAll(part));
    }
    List<LatencySample> samples = new ArrayList<>();
    timeline.forEach(
        (second, histogram) -> {
          Percentiles latency = histogram.computePercentiles();
          samples.add(
              new LatencySample(
                  second,
                  latency.count(),
                  latency.p50(),
                  latency.p99(),
                  latency.max(),
                  groups.stream()
                      .mapToLong(group -> group.lateCountBySecond().getOrDefault(second, 0L))
                      .sum()));
        });
    return samples;
  }

  private static Percentiles mergePercentiles(Stream<LatencyHistogram> parts) {
    return LatencyHistogram.merge(parts.toList()).computePercentiles();
  }
}
