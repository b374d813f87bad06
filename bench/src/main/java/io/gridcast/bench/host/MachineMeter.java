package io.gridcast.bench.host;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.result.MachineTime;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Measures how a machine, and the threads of some of its processes, spend the measured time. */
public final class MachineMeter {
  /** A thread that runs, or waits for a core, for this share of a second has a queue of work. */
  private static final double SATURATED_SHARE = 0.9;

  /** The columns of a core in /proc/stat. */
  private enum CoreTime {
    USER,
    NICE,
    SYSTEM,
    IDLE,
    IO_WAIT,
    IRQ,
    SOFT_IRQ,
    STEAL
  }

  private record ThreadSample(String name, long runningNanos, long runnableNanos) {}

  private static final class ThreadTotal {
    long runningNanos;
    long runnableNanos;
    final Set<Long> saturatedSeconds = new TreeSet<>();
  }

  private final Supplier<List<ProcessHandle>> processes;
  private final Map<String, ThreadTotal> totals = new TreeMap<>();

  public MachineMeter(Supplier<List<ProcessHandle>> processes) {
    this.processes = processes;
  }

  /** Returns at the end of the measured time. */
  public MachineTime measureRun(RunClock clock, double durationSeconds)
      throws InterruptedException {
    clock.sleepUntil(0);
    long startMicros = clock.getMicros();
    long[] startTicks = readCoreTicks();
    Map<String, Long> startBytes = readSentBytes();
    Map<String, Long> startDiskMillis = readDiskMillis();
    Map<String, ThreadSample> previous = readThreads();
    for (long previousMicros = startMicros; previousMicros < RunClock.toMicros(durationSeconds); ) {
      long second = previousMicros / RunClock.MICROS_PER_SECOND;
      clock.sleepUntil(RunClock.toMicros(Math.min(durationSeconds, second + 1.0)));
      long nowMicros = clock.getMicros();
      Map<String, ThreadSample> current = readThreads();
      addThreadTimes(previous, current, second, nowMicros - previousMicros);
      previous = current;
      previousMicros = nowMicros;
    }
    double millis = Math.max(1, (clock.getMicros() - startMicros) / 1000.0);
    long[] ticks = readCoreTicks();
    ToDoubleFunction<CoreTime> cores =
        time ->
            (ticks[time.ordinal()] - startTicks[time.ordinal()])
                * ProcessFiles.MILLIS_PER_TICK
                / millis;
    Map<String, MachineTime.ThreadTime> threads = new TreeMap<>();
    totals.forEach(
        (name, total) ->
            threads.put(
                name,
                new MachineTime.ThreadTime(
                    total.runningNanos / 1e6 / millis,
                    total.runnableNanos / 1e6 / millis,
                    List.copyOf(total.saturatedSeconds))));
    return new MachineTime(
        Stream.of(CoreTime.USER, CoreTime.NICE).mapToDouble(cores).sum(),
        Stream.of(CoreTime.SYSTEM, CoreTime.IRQ, CoreTime.SOFT_IRQ).mapToDouble(cores).sum(),
        cores.applyAsDouble(CoreTime.IO_WAIT),
        cores.applyAsDouble(CoreTime.STEAL),
        cores.applyAsDouble(CoreTime.IDLE),
        computeMaxIncrease(startBytes, readSentBytes()) * 1000 / millis,
        computeMaxIncrease(startDiskMillis, readDiskMillis()) / millis,
        threads);
  }

  private void addThreadTimes(
      Map<String, ThreadSample> previous,
      Map<String, ThreadSample> current,
      long second,
      long elapsedMicros) {
    current.forEach(
        (id, sample) -> {
          ThreadSample before = previous.get(id);
          if (before != null) {
            ThreadTotal total = totals.computeIfAbsent(sample.name, unused -> new ThreadTotal());
            long runningNanos = sample.runningNanos - before.runningNanos;
            long runnableNanos = sample.runnableNanos - before.runnableNanos;
            total.runningNanos += runningNanos;
            total.runnableNanos += runnableNanos;
            if (runningNanos + runnableNanos >= SATURATED_SHARE * 1000 * elapsedMicros) {
              total.saturatedSeconds.add(second);
            }
          }
        });
  }

  private Map<String, ThreadSample> readThreads() {
    Map<String, ThreadSample> samples = new HashMap<>();
    for (ProcessHandle process : processes.get()) {
      for (String thread : ProcessFiles.listNames(process.pid(), "task")) {
        String name =
            ProcessFiles.readFile(process.pid(), "task/" + thread + "/comm")
                .strip()
                .replaceFirst("[-#\\d]+$", "");
        String[] times =
            ProcessFiles.readFile(process.pid(), "task/" + thread + "/schedstat").split(" ", -1);
        if (times.length > 1) {
          samples.put(
              thread, new ThreadSample(name, Long.parseLong(times[0]), Long.parseLong(times[1])));
        }
      }
    }
    return samples;
  }

  private static long[] readCoreTicks() {
    String mask =
        readRows("self/status")
            .filter(row -> row[0].equals("Cpus_allowed:"))
            .findFirst()
            .orElseThrow()[1];
    BigInteger allowedCores = new BigInteger(mask.replace(",", ""), 16);
    long[] ticks = new long[CoreTime.values().length];
    readRows("stat")
        .filter(
            row ->
                row[0].matches("cpu\\d+")
                    && allowedCores.testBit(Integer.parseInt(row[0].substring(3))))
        .forEach(
            row -> Arrays.setAll(ticks, column -> ticks[column] + Long.parseLong(row[column + 1])));
    return ticks;
  }

  private static Map<String, Long> readSentBytes() {
    return readRows("net/dev")
        .filter(row -> row[0].endsWith(":"))
        .collect(Collectors.toMap(row -> row[0], row -> Long.parseLong(row[9]), Math::max));
  }

  private static Map<String, Long> readDiskMillis() {
    return readRows("diskstats")
        .collect(Collectors.toMap(row -> row[2], row -> Long.parseLong(row[12]), Math::max));
  }

  /** Takes the busiest device, since a virtual one and the one below it count the same work. */
  private static long computeMaxIncrease(Map<String, Long> before, Map<String, Long> after) {
    return after.entrySet().stream()
        .mapToLong(
            device -> device.getValue() - before.getOrDefault(device.getKey(), device.getValue()))
        .max()
        .orElse(0);
  }

  private static Stream<String[]> readRows(String file) {
    return ProcessFiles.readFile(file).lines().map(line -> line.strip().split("\\s+", -1));
  }
}
