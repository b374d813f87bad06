package io.gridcast.bench;

import io.gridcast.bench.disk.HostDisks;
import io.gridcast.bench.host.HostDriver;
import io.gridcast.bench.host.HostLogs;
import io.gridcast.bench.host.LoadStatus;
import io.gridcast.bench.load.LoadGenerator;
import io.gridcast.bench.network.LocalNetwork;
import io.gridcast.bench.network.PrivateNamespace;
import io.gridcast.bench.report.Report;
import io.gridcast.bench.report.ReportBuilder;
import io.gridcast.bench.result.RunResults;
import io.gridcast.bench.workload.Workload;
import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs a workload on this machine, which plays one cell of 7 hosts and the load generator. */
public final class LocalBench {
  /** From the end of the preparation to the first message, for the drivers' threads to start. */
  private static final double START_DELAY_SECONDS = 0.5;

  private LocalBench() {}

  /** Writes the results to the output directory. It leaves no process and no state behind. */
  public static Report runWorkload(
      String name, Workload unplaced, RunDirectories directories, Consumer<String> log)
      throws IOException, InterruptedException {
    try (Cleanup cleanup = new Cleanup(log)) {
      deleteOldResults(directories.output());
      Path data =
          directories.createDataDirectory(
              "gridcast-bench-" + RunClock.getEpochMicros(), cleanup, log);
      if (PrivateNamespace.isRequired(unplaced)) {
        cleanup.addStep(LocalNetwork.create(unplaced)::close);
      }
      LocalCell cell = startCell(unplaced, data, directories.output(), cleanup, log);
      Workload workload = unplaced.withShards(cell.getDeployment().getInventory().listShards());
      LoadGenerator generator =
          new LoadGenerator(
              workload,
              cell.getDeployment(),
              workload.topology().listGroups(),
              data.resolve("history"),
              true,
              log);
      cleanup.addStep(generator::close);
      generator.prepareGroups();

      log.accept("warming up for " + workload.warmupSeconds() + " s");
      RunClock clock =
          new RunClock(
              RunClock.getEpochMicros()
                  + RunClock.toMicros(START_DELAY_SECONDS + workload.warmupSeconds()));
      Path parts = Files.createDirectories(directories.output().resolve("parts"));
      runRoles(workload, cell, generator, clock, parts);
      Host.stopHosts(cell.getHosts());
      generator.checkHistory(0, clock, directories.output().resolve("history.jsonl")).write(parts);
      return ReportBuilder.writeReport(
          name, workload, RunResults.read(parts), 1, Set.of(), directories.output());
    }
  }

  /** A run that cannot finish must not leave an earlier run's verdict as its own. */
  private static void deleteOldResults(Path output) throws IOException {
    for (String file :
        List.of(
            "report.json", "report.html", "latency.svg", "time-breakdown.md", "history.jsonl")) {
      Files.deleteIfExists(output.resolve(file));
    }
    for (Path part : RunResults.listFiles(output.resolve("parts"))) {
      Files.delete(part);
    }
  }

  private static LocalCell startCell(
      Workload workload, Path data, Path output, Cleanup cleanup, Consumer<String> log)
      throws IOException, InterruptedException {
    int groupCount = workload.topology().groupCount();
    int basePort = Ports.findFreeRange(Inventory.getLocalPortCount(groupCount));
    Inventory inventory = Inventories.createForLoopback(workload, basePort);
    log.accept(
        "starting 7 wormholes and "
            + inventory.listShards().size() * Thresholds.SLOT_COUNT
            + " replicas");
    Deployment deployment =
        Inventories.createDeployment(data.resolve("deployment"), inventory, workload);
    List<HostBundle> wormholes = new ArrayList<>();
    for (HostSpec host : inventory.hosts()) {
      HostBundle wormhole = deployment.getWormholeBundle(host);
      wormholes.add(wormhole);
      cleanup.addSyncMarker(wormhole);
    }
    HostDisks disks = new HostDisks(workload, data);
    cleanup.addStep(disks::close);
    disks.prepareHosts(deployment.getHostBundles(), wormholes, Instant.now().getEpochSecond(), log);
    // The sites' delays and partitions must also reach the control channel.
    Isolation isolation =
        PrivateNamespace.isEntered()
            ? Isolation.createWithSharedNetwork()
            : Isolation.createLocal();
    if (!isolation.getMissingGuards().isEmpty()) {
      log.accept("running without " + String.join(", ", isolation.getMissingGuards()));
    }
    LocalCell cell =
        LocalCell.start(deployment, HostDriver.createLaunchOptions(workload, log), isolation);
    cleanup.addStep(
        () -> {
          cell.close();
          for (Host host : cell.getHosts()) {
            HostLogs.saveLogs(host, output);
          }
        });
    cell.waitUntilReady(
        Duration.ofSeconds(60 + 5L * groupCount).plus(HostDisks.getVerificationTimeout(workload)));
    return cell;
  }

  private static void runRoles(
      Workload workload, LocalCell cell, LoadGenerator generator, RunClock clock, Path parts) {
    CompletableFuture<Void> traffic =
        Tasks.startThread("bench-load", () -> generator.runTraffic(clock));
    LoadStatus load =
        new LoadStatus() {
          @Override
          public List<Integer> getRanking(int choiceOwner, int group) {
            return generator.getRanking(choiceOwner, group);
          }

          @Override
          public boolean isFinished() {
            return traffic.isDone();
          }
        };
    List<CompletableFuture<Void>> tasks = new ArrayList<>(List.of(traffic));
    for (Host host : cell.getHosts()) {
      tasks.add(
          Tasks.startThread(
              "bench-host", () -> HostDriver.runHost(workload, host, clock, load, false, parts)));
    }
    Tasks.joinAll(tasks);
  }
}
