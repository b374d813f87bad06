package io.gridcast.bench;

import io.gridcast.bench.disk.HostDisks;
import io.gridcast.bench.host.HostDriver;
import io.gridcast.bench.host.HostLogs;
import io.gridcast.bench.host.WormholeDriver;
import io.gridcast.bench.load.LoadGenerator;
import io.gridcast.bench.network.FilterTable;
import io.gridcast.bench.report.Report;
import io.gridcast.bench.report.ReportBuilder;
import io.gridcast.bench.result.Json;
import io.gridcast.bench.result.RunResults;
import io.gridcast.bench.workload.Workload;
import io.gridcast.bench.workload.WorkloadReader;
import io.gridcast.bench.workload.WorkloadReader.Overrides;
import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The roles of a run on several machines. Each is started separately, with the same workload file,
 * deployment directory and start time, and writes its own result files for the merge.
 */
public final class DistributedBench {
  /** Hosts run this long after the last generator, so that none sees another stop. */
  private static final long HOST_LINGER_MICROS = 10 * RunClock.MICROS_PER_SECOND;

  /** A generator answers at least this long after it finishes, so that every host learns of it. */
  private static final long GENERATOR_LINGER_MICROS = 5 * RunClock.MICROS_PER_SECOND;

  private static final String STARTED_MARKER = "started";

  private final String name;
  private final RunPlan plan;
  private final Workload workload;
  private final Deployment deployment;
  private final Consumer<String> log;

  /**
   * The machines of a run.
   *
   * @param hosts addresses, 7 for each cell; one that repeats gets further ports
   * @param wormholes one address for each host, or none if each wormhole is on its host's machine
   * @param basePort the first port of each host; the generators use ports below it
   */
  public record Machines(
      List<String> hosts,
      List<String> wormholes,
      List<String> generators,
      int basePort,
      double roundTripMillis) {}

  public DistributedBench(Path workloadFile, Path directory, Consumer<String> log)
      throws IOException {
    this.name = String.valueOf(workloadFile.getFileName());
    this.plan = RunPlan.read(directory);
    this.deployment = Deployment.open(directory);
    this.workload =
        plan.readWorkload(workloadFile).withShards(deployment.getInventory().listShards());
    this.log = log;
  }

  /** Creates the directory that every machine gets. It holds all keys, so it suits tests only. */
  public static void createDeployment(
      Path workloadFile, Overrides overrides, Machines machines, Path directory)
      throws IOException {
    Workload workload = WorkloadReader.read(workloadFile, overrides);
    if (Deployment.isDeployment(directory)) {
      throw new BenchException("directory=" + directory + " already holds a deployment");
    }
    Inventories.createDeployment(
        directory, Inventories.createForMachines(workload, machines), workload);
    new RunPlan(
            Json.FORMAT_VERSION,
            RunPlan.digestFile(workloadFile),
            overrides,
            !machines.wormholes().isEmpty(),
            machines.generators(),
            machines.basePort() - 1)
        .write(directory);
  }

  /** Runs one host. Started again with the same arguments after a power loss, it resumes. */
  public void runHost(int index, long startEpochSeconds, RunDirectories directories)
      throws IOException, InterruptedException {
    checkIndex("host", index, deployment.getInventory().hosts().size());
    FilterTable.checkEnvironment(workload);
    RunClock clock = createClock(startEpochSeconds);
    if (clock.getMicros()
        > RunClock.toMicros(workload.durationSeconds() + Workload.DRAIN_SECONDS)) {
      throw new BenchException("the run that started at " + startEpochSeconds + " has ended");
    }
    try (Cleanup cleanup = new Cleanup(log)) {
      Path data =
          directories.createDataDirectory(
              "gridcast-bench-" + startEpochSeconds + "-host-" + index, cleanup, log);
      boolean resumed = Files.exists(data.resolve(STARTED_MARKER)) || hasStarted(clock);
      Isolation isolation = Isolation.createWithSharedNetwork();
      log.accept("running without " + String.join(", ", isolation.getMissingGuards()));
      HostBundle source = deployment.getHostBundles().get(index);
      HostBundle bundle = installBundle(source, data);
      List<HostBundle> wormholes = new ArrayList<>();
      if (!plan.hasWormholeMachines()) {
        wormholes.add(
            bundle.runsWormhole()
                ? bundle
                : installBundle(
                    deployment.getWormholeBundle(source.host()),
                    FileTrees.createPrivateDirectory(data.resolve("wormhole-bundle"))));
        cleanup.addSyncMarker(wormholes.get(0));
      }
      HostDisks disks = new HostDisks(workload, data);
      cleanup.addStep(disks::close);
      disks.prepareHosts(List.of(bundle), wormholes, startEpochSeconds, log);
      LaunchOptions options = HostDriver.createLaunchOptions(workload, log);
      Host host =
          wormholes.isEmpty()
              ? Host.open(bundle, options, isolation)
              : Host.open(bundle, wormholes.get(0), options, isolation);
      cleanup.addStep(
          () -> {
            host.close();
            HostLogs.saveLogs(host, directories.output());
          });
      startHost(host, resumed, directories);
      log.accept("host " + index + (resumed ? " resumed" : " started"));
      RemoteLoadStatus load = new RemoteLoadStatus(plan, clock);
      HostDriver.runHost(workload, host, clock, load, resumed, directories.output());
      clock.sleepUntil(load.getFinishedMicros() + HOST_LINGER_MICROS);
    }
  }

  /**
   * Runs the wormhole of host {@code index} on a machine of its own, and resumes as a host does.
   */
  public void runWormhole(int index, long startEpochSeconds, RunDirectories directories)
      throws IOException, InterruptedException {
    checkIndex("wormhole", index, deployment.getInventory().hosts().size());
    if (!plan.hasWormholeMachines()) {
      throw new BenchException("`bench init` had no --wormholes, so each host runs its own");
    }
    RunClock clock = createClock(startEpochSeconds);
    try (Cleanup cleanup = new Cleanup(log)) {
      Path data =
          directories.createDataDirectory(
              "gridcast-bench-" + startEpochSeconds + "-wormhole-" + index, cleanup, log);
      boolean resumed = Files.exists(data.resolve(STARTED_MARKER)) || hasStarted(clock);
      HostBundle bundle =
          installBundle(
              deployment.getWormholeBundle(deployment.getInventory().hosts().get(index)), data);
      cleanup.addSyncMarker(bundle);
      HostDisks disks = new HostDisks(workload, data);
      cleanup.addStep(disks::close);
      // It seeds a state too, since the first cell log has that state's digests.
      disks.prepareHosts(List.of(bundle), List.of(bundle), startEpochSeconds, log);
      Host host =
          Host.open(
              bundle, LaunchOptions.DEFAULT.withLog(log), Isolation.createWithSharedNetwork());
      cleanup.addStep(
          () -> {
            host.close();
            HostLogs.saveLogs(host, directories.output());
          });
      startHost(host, resumed, directories);
      log.accept("wormhole " + index + (resumed ? " resumed" : " started"));
      RemoteLoadStatus load = new RemoteLoadStatus(plan, clock);
      WormholeDriver.runWormhole(workload, host, clock, load, log);
      clock.sleepUntil(load.getFinishedMicros() + HOST_LINGER_MICROS);
    }
  }

  private void startHost(Host host, boolean resumed, RunDirectories directories)
      throws IOException {
    if (!resumed) {
      if (!workload.hasSeededState() && host.findWormholeBundle().isPresent()) {
        host.initialize();
      }
      FileTrees.writePrivateFile(host.getBundle().directory().resolve(STARTED_MARKER), "");
      FileTrees.syncPath(directories.dataParent());
    }
    host.start();
    host.waitUntilStarted();
  }

  /** Runs one load generator, and writes its summary and, to {@code historyFile}, its history. */
  public void runGenerator(
      int index, long startEpochSeconds, RunDirectories directories, Path historyFile)
      throws IOException, InterruptedException {
    checkIndex("generator", index, plan.generators().size());
    FilterTable.checkEnvironment(workload);
    RunClock clock = createClock(startEpochSeconds);
    checkNotStarted(clock, "the generator was started");
    List<Integer> groups =
        workload.topology().listGroups().stream()
            .filter(group -> plan.findGenerator(group) == index)
            .toList();
    try (Cleanup cleanup = new Cleanup(log)) {
      Path data =
          directories.createDataDirectory(
              "gridcast-bench-" + startEpochSeconds + "-generator-" + index, cleanup, log);
      LoadGenerator generator = new LoadGenerator(workload, deployment, groups, data, false, log);
      cleanup.addStep(generator::close);
      GeneratorEndpoint endpoint =
          new GeneratorEndpoint(plan.resolveGenerator(index), workload, generator);
      cleanup.addStep(endpoint::close);
      generator.prepareGroups();
      checkNotStarted(clock, "the groups were ready");
      log.accept("ready " + Math.round(-getSecondsSinceStart(clock)) + " s before the start");
      generator.runTraffic(clock);
      long finishedMicros = clock.getMicros();
      endpoint.markFinished(finishedMicros);
      generator.checkHistory(index, clock, historyFile).write(directories.output());
      clock.sleepUntil(finishedMicros + GENERATOR_LINGER_MICROS);
    }
  }

  /** Judges the result files under {@code resultsDirectory}, and writes the report. */
  public Report mergeResults(Path resultsDirectory, Set<Integer> failedHosts, Path outputDirectory)
      throws IOException {
    Inventory inventory = deployment.getInventory();
    failedHosts.forEach(host -> checkIndex("host", host, inventory.hosts().size()));
    return ReportBuilder.writeReport(
        name,
        workload,
        RunResults.read(resultsDirectory),
        inventory.getCellCount(),
        failedHosts,
        Files.createDirectories(outputDirectory));
  }

  /** A host writes its state beside its bundle, so the bundle is copied to the data directory. */
  private static HostBundle installBundle(HostBundle source, Path data) throws IOException {
    for (Path entry : FileTrees.listDirectory(source.directory())) {
      Path target = data.resolve(entry.getFileName());
      Files.deleteIfExists(target);
      if (Files.isDirectory(entry)) {
        Files.createSymbolicLink(target, entry.toRealPath());
      } else {
        Files.copy(entry, target);
      }
    }
    return HostBundle.open(data);
  }

  private RunClock createClock(long startEpochSeconds) {
    long nowSeconds = Instant.now().getEpochSecond();
    if (startEpochSeconds < 0 || startEpochSeconds > nowSeconds + Duration.ofDays(1).toSeconds()) {
      throw new BenchException(
          "start time=" + startEpochSeconds + " is not within a day from now=" + nowSeconds);
    }
    return new RunClock(
        startEpochSeconds * RunClock.MICROS_PER_SECOND
            + RunClock.toMicros(workload.warmupSeconds()));
  }

  private double getSecondsSinceStart(RunClock clock) {
    return RunClock.toSeconds(clock.getMicros()) + workload.warmupSeconds();
  }

  private boolean hasStarted(RunClock clock) {
    return getSecondsSinceStart(clock) > 0;
  }

  private void checkNotStarted(RunClock clock, String event) {
    if (hasStarted(clock)) {
      throw new BenchException(
          event
              + " "
              + (long) Math.ceil(getSecondsSinceStart(clock))
              + " s after the start time; choose a later one");
    }
  }

  private static void checkIndex(String role, int index, int count) {
    if (index < 0 || index >= count) {
      throw new BenchException(role + " index=" + index + " is outside 0 to " + (count - 1));
    }
  }
}
