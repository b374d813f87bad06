package io.gridcast.bench.report;

import io.gridcast.bench.result.GeneratorSummary;
import io.gridcast.bench.result.GroupSummary;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.LatencyHistogram;
import io.gridcast.bench.result.MachineTime;
import io.gridcast.bench.result.RunResults;
import io.gridcast.bench.workload.ShardMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** The tables that show where a run's time went; see journal/time-breakdown.md. */
final class TimeBreakdown {
  /** The ranks of a band's fastest and slowest message, as shares of the sample. */
  private record Band(String name, double from, double to) {}

  private static final Band SLOWEST = new Band("slowest 1%", 0.99, 1);
  private static final List<Band> BANDS =
      List.of(
          new Band("p45 to p55", 0.45, 0.55),
          new Band("up to p90", 0, 0.9),
          new Band("p90 to p99", 0.9, 0.99),
          SLOWEST);
  private static final double MIN_THREAD_CORES = 0.01;

  private final Report report;
  private final RunResults results;

  /** The fastest first. */
  private final List<LatencyTrace.Message> sample;

  private TimeBreakdown(Report report, RunResults results, ShardMap shards) {
    this.report = report;
    this.results = results;
    sample =
        new ArrayList<>(
            LatencyTrace.traceMessages(
                shards,
                results.listGroups(),
                GroupSummary::sampledMessages,
                results.listRecords(HostRecord.SlowCommits.class)));
    Collections.reverse(sample);
  }

  static List<Table> createTables(Report report, RunResults results, ShardMap shards) {
    TimeBreakdown breakdown = new TimeBreakdown(report, results, shards);
    return List.of(
        breakdown.listStages(),
        breakdown.listPhases(),
        breakdown.listMachines(),
        breakdown.listThreads(),
        breakdown.explainTail());
  }

  /**
   * The limits are the floor probe's medians: half a round trip to a client, and the rest of 6
   * hops.
   */
  private Table listStages() {
    double oneWayMillis = report.conditions().clientRoundTripMs().p50() / 2;
    double floorMillis = report.floor().hops6().p50();
    List<List<String>> rows =
        List.of(
            formatStage("the generator submits it", 0, "client"),
            formatStage("the deciding voter has read it", oneWayMillis, "network_in"),
            formatStage("that voter has queued its write and vote", 0, "sync"),
            formatStage(
                "the deciding replier has the commit",
                floorMillis - 2 * oneWayMillis,
                "tally",
                "cell_log"),
            formatStage("it has fetched and applied the message", 0, "fetch", "apply"),
            formatStage("the sender has 3 replies", oneWayMillis, "network_out"),
            formatStage("each receiver has 3 copies", 0, "delivery"),
            formatBands("a message", floorMillis, LatencyTrace.Message::latencyMs),
            formatStage("of that, an ordering thread waited for a core", 0, "core_wait"));
    return new Table(
        "Mean ms of " + sample.size() + " sampled messages, without commands",
        Stream.concat(Stream.of("until", "limit"), BANDS.stream().map(Band::name)).toList(),
        rows);
  }

  private List<String> formatStage(String name, double limitMillis, String... stages) {
    return formatBands(
        name,
        limitMillis,
        message ->
            Stream.of(stages)
                .mapToDouble(stage -> message.stagesMs().getOrDefault(stage, 0.0))
                .sum());
  }

  private List<String> formatBands(
      String name, double limitMillis, ToDoubleFunction<LatencyTrace.Message> millis) {
    return formatRow(
        name,
        DoubleStream.concat(
                DoubleStream.of(limitMillis),
                BANDS.stream()
                    .mapToDouble(
                        band -> selectBand(band).stream().mapToDouble(millis).average().orElse(0)))
            .toArray());
  }

  private List<LatencyTrace.Message> selectBand(Band band) {
    return sample.subList((int) (band.from * sample.size()), (int) (band.to * sample.size()));
  }

  private Table listPhases() {
    List<List<String>> rows = new ArrayList<>();
    rows.add(formatLatency("a message, ms", report.latencyMs()));
    rows.add(formatLatency("a command until its substation may act, ms", report.claimLatencyMs()));
    if (report.avalancheLatencyMs().count() > 0) {
      rows.add(formatLatency("a message in an avalanche, ms", report.avalancheLatencyMs()));
    }
    Map<String, LatencyHistogram> phases = new LinkedHashMap<>();
    BiConsumer<String, Double> recorder =
        (name, seconds) ->
            phases
                .computeIfAbsent(name, unused -> new LatencyHistogram())
                .recordMicros(Math.round(seconds * 1000));
    report
        .rebuildList()
        .forEach(
            rebuild ->
                recorder.accept("a rebuild, " + rebuild.kind() + ", s", rebuild.durationS()));
    results
        .generators()
        .forEach(
            generator ->
                generator
                    .phaseSeconds()
                    .forEach(
                        (name, seconds) ->
                            recorder.accept("a generator " + name + ", s", seconds)));
    phases.forEach(
        (name, durations) -> rows.add(formatLatency(name, durations.computePercentiles())));
    return new Table(
        "Phases", List.of("phase", "half done", "90%", "99%", "the last", "long tail"), rows);
  }

  private static List<String> formatLatency(String name, LatencyHistogram.Percentiles latency) {
    return formatRow(
        name,
        latency.p50(),
        latency.p90(),
        latency.p99(),
        latency.max(),
        latency.max() - latency.p90());
  }

  private Table listMachines() {
    List<List<String>> rows = new ArrayList<>();
    results
        .listRecords(HostRecord.Machine.class)
        .forEach(machine -> rows.add(formatMachine("host " + machine.host(), machine.time())));
    results
        .generators()
        .forEach(
            generator ->
                rows.add(formatMachine("generator " + generator.generator(), generator.machine())));
    return new Table(
        "Machines, in % of the measured time; roles on one machine show the same",
        List.of(
            "machine of",
            "cores",
            "computing",
            "kernel, with sending",
            "waiting for disk",
            "stolen",
            "idle",
            "disk busy",
            "MB/s sent"),
        rows);
  }

  private static List<String> formatMachine(String name, MachineTime time) {
    double scale = 100 / Math.max(1e-9, time.sumCores());
    return formatRow(
        name,
        time.sumCores(),
        scale * time.userCores(),
        scale * time.systemCores(),
        scale * time.ioWaitCores(),
        scale * time.stolenCores(),
        scale * time.idleCores(),
        100 * time.diskBusyShare(),
        time.sentBytesPerS() / 1e6);
  }

  private Table listThreads() {
    List<List<String>> rows = new ArrayList<>();
    addThreads(
        rows,
        "host",
        results.listRecords(HostRecord.Machine.class).stream()
            .map(HostRecord.Machine::time)
            .toList());
    addThreads(
        rows, "generator", results.generators().stream().map(GeneratorSummary::machine).toList());
    return new Table(
        "Threads of one name, on the mean machine",
        List.of(
            "threads", "running, % of a core", "waiting for a core", "seconds with one saturated"),
        rows);
  }

  private static void addThreads(List<List<String>> rows, String role, List<MachineTime> machines) {
    Map<String, List<MachineTime.ThreadTime>> threads = new TreeMap<>();
    machines.forEach(
        machine ->
            machine
                .threads()
                .forEach(
                    (name, time) ->
                        threads.computeIfAbsent(name, unused -> new ArrayList<>()).add(time)));
    threads.forEach(
        (name, times) -> {
          double runningCores =
              times.stream().mapToDouble(MachineTime.ThreadTime::runningCores).sum()
                  / machines.size();
          if (runningCores >= MIN_THREAD_CORES) {
            rows.add(
                formatRow(
                    role + ": " + name,
                    100 * runningCores,
                    100
                        * times.stream().mapToDouble(MachineTime.ThreadTime::runnableCores).sum()
                        / machines.size(),
                    times.stream().mapToDouble(time -> time.saturatedSeconds().size()).sum()
                        / machines.size()));
          }
        });
  }

  private Table explainTail() {
    int generatorCount = report.setup().generators();
    return new Table(
        "What the " + selectBand(SLOWEST).size() + " messages of the slowest 1% share",
        List.of("by", "most frequent: messages"),
        List.of(
            List.of("second", countSlowest(message -> (int) message.atS())),
            List.of("deciding voter's host", countSlowest(LatencyTrace.Message::voterHost)),
            List.of("deciding replier's host", countSlowest(LatencyTrace.Message::replierHost)),
            List.of("generator", countSlowest(message -> message.group() % generatorCount))));
  }

  private String countSlowest(Function<LatencyTrace.Message, Integer> key) {
    return selectBand(SLOWEST).stream()
        .collect(Collectors.groupingBy(key, TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
        .limit(5)
        .map(entry -> (entry.getKey() < 0 ? "untraced" : entry.getKey()) + ": " + entry.getValue())
        .collect(Collectors.joining(", "));
  }

  private static List<String> formatRow(String name, double... values) {
    return Stream.concat(
            Stream.of(name),
            DoubleStream.of(values).mapToObj(value -> String.format(Locale.ROOT, "%.1f", value)))
        .toList();
  }
}
