package io.gridcast.bench.command;

import io.gridcast.bench.DistributedBench;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that every role of a run on several machines takes. */
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class RoleOptions {
  @Parameters(paramLabel = "FILE", description = "The workload.")
  private Path workloadFile;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "What `bench init` created.")
  private Path directory;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where to write the results.")
  private Path outputDirectory;

  DistributedBench openBench(CommandSpec spec) throws IOException {
    return new DistributedBench(workloadFile, directory, BenchCommand.createLog(spec));
  }

  Path getOutputDirectory() {
    return outputDirectory;
  }
}
