package io.gridcast.bench.command;

import io.gridcast.bench.LocalBench;
import io.gridcast.bench.network.PrivateNamespace;
import io.gridcast.bench.report.Report;
import io.gridcast.bench.report.TextReport;
import io.gridcast.bench.workload.Workload;
import io.gridcast.bench.workload.WorkloadReader;
import io.gridcast.host.ToolCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs a workload on this machine. The subcommands are the roles of a run on several machines. */
@Command(
    name = "bench",
    description = {
      "Runs a workload file on a new local cell, checks the history and writes a report.",
      "Exits 0 if every expectation holds, 1 if one does not, and 2 if it could not run."
    },
    customSynopsis = {
      "gridcast bench FILE --out DIRECTORY [OPTIONS]",
      "       gridcast bench COMMAND ... (on several machines)"
    },
    subcommands = {
      BenchInitCommand.class,
      BenchHostCommand.class,
      BenchWormholeCommand.class,
      BenchGeneratorCommand.class,
      BenchMergeCommand.class
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class BenchCommand implements Callable<Integer>, ToolCommand {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FILE", arity = "0..1", description = "The workload.")
  private @Nullable Path workloadFile;

  @Option(names = "--out", paramLabel = "DIRECTORY", description = "Where to write the results.")
  private @Nullable Path outputDirectory;

  @Mixin private OverrideOptions overrides;
  @Mixin private DataOptions data;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (workloadFile == null || outputDirectory == null) {
      throw new ParameterException(spec.commandLine(), "expected FILE and --out DIRECTORY");
    }
    Workload workload = WorkloadReader.read(workloadFile, overrides.getOverrides());
    if (PrivateNamespace.isRequired(workload) && !PrivateNamespace.isEntered()) {
      return PrivateNamespace.repeatCommand(workload);
    }
    return printReport(
        spec,
        LocalBench.runWorkload(
            String.valueOf(workloadFile.getFileName()),
            workload,
            data.getDirectories(outputDirectory),
            createLog(spec)));
  }

  static Consumer<String> createLog(CommandSpec spec) {
    return line -> spec.commandLine().getErr().println(spec.name() + ": " + line);
  }

  /** Returns the exit code. */
  static int printReport(CommandSpec spec, Report report) {
    spec.commandLine().getOut().println(TextReport.renderText(report));
    return report.passed() ? 0 : 1;
  }
}
