package io.gridcast.bench.command;

import io.gridcast.bench.DistributedBench;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prepares a run on several machines. */
@Command(
    name = "init",
    description = "Creates the deployment directory that every machine of a run gets.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class BenchInitCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The workload.")
  private Path workloadFile;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory to create.")
  private Path directory;

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "ADDRESS",
      description = "The hosts, 7 for each cell.")
  private List<String> hosts;

  @Option(
      names = "--wormholes",
      split = ",",
      paramLabel = "ADDRESS",
      description =
          "With separate_wormholes, the machine of each host's wormhole. Default: the host's.")
  private List<String> wormholes = new ArrayList<>();

  @Option(
      names = "--generators",
      required = true,
      split = ",",
      paramLabel = "ADDRESS",
      description = "The load generators.")
  private List<String> generators;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "Hosts use ports from this one up, and generators the ports below it.")
  private int basePort = Inventory.DEFAULT_BASE_PORT;

  @Option(
      names = "--round-trip-ms",
      paramLabel = "MS",
      description = "The longest round trip within a cell, which sets the protocol's timers.")
  private double roundTripMillis = Inventory.DEFAULT_ROUND_TRIP_MILLIS;

  @Mixin private OverrideOptions overrides;

  @Override
  public Integer call() throws IOException {
    DistributedBench.createDeployment(
        workloadFile,
        overrides.getOverrides(),
        new DistributedBench.Machines(hosts, wormholes, generators, basePort, roundTripMillis),
        directory);
    return 0;
  }
}
