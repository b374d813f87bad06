package io.gridcast.bench.command;

import io.gridcast.bench.LocalBench;
import io.gridcast.bench.report.Report;
import io.gridcast.bench.workload.WorkloadReader;
import io.gridcast.host.ToolCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A short benchmark run that shows the main job. */
@Command(
    name = "demo",
    description =
        "Starts a cell, sends traffic while two replicas are hostile and one is rebuilt, and prints the checked result.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class DemoCommand implements Callable<Integer>, ToolCommand {
  /** It reports late messages but allows them, since 15 JVMs may be sharing 2 cores. */
  private static final String WORKLOAD =
      """
      duration_s = 12
      warmup_s = 5
      groups = 1
      substations = 14
      consoles = 1
      rate_per_s = 83
      rebuild_interval_s = 0

      [[state]]
      mib = 2

      [[fault]]
      kind = "lie"
      at_s = 1
      replicas = "worst:2"
      reinfect = true

      [[fault]]
      kind = "equivocate"
      at_s = 3
      replicas = "worst:2"

      [[fault]]
      kind = "rebuild"
      at_s = 7
      replicas = [6]

      [expect]
      max_late = -1
      """;

  @Spec private CommandSpec spec;

  @Option(
      names = "--out",
      paramLabel = "DIRECTORY",
      description = "Where to keep the report and the history.")
  private @Nullable Path outputDirectory;

  @Mixin private DataOptions data;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path output =
        outputDirectory != null ? outputDirectory : Files.createTempDirectory("gridcast-demo");
    Report report =
        LocalBench.runWorkload(
            "demo",
            WorkloadReader.parse("demo", WORKLOAD, WorkloadReader.Overrides.NONE),
            data.getDirectories(output),
            BenchCommand.createLog(spec));
    spec.commandLine().getOut().println("The verdict is on correctness; latency is only reported.");
    spec.commandLine().getOut().println("report: " + output.resolve("report.html"));
    return BenchCommand.printReport(spec, report);
  }
}
