package io.gridcast.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The last step of a run on several machines. */
@Command(
    name = "merge",
    description = "Checks the results of all hosts and generators, and writes one report.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class BenchMergeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private RoleOptions role;

  @Option(
      names = "--results",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Holds, at any depth, the output directories of all roles of one run.")
  private Path resultsDirectory;

  @Option(
      names = "--failed-hosts",
      split = ",",
      paramLabel = "INDEX",
      description = "Hosts that were destroyed or partitioned from outside the workload.")
  private @Nullable Set<Integer> failedHosts;

  @Override
  public Integer call() throws IOException {
    Set<Integer> hosts = Objects.requireNonNullElse(failedHosts, Set.of());
    return BenchCommand.printReport(
        spec,
        role.openBench(spec).mergeResults(resultsDirectory, hosts, role.getOutputDirectory()));
  }
}
