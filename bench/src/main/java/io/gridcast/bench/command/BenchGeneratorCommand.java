package io.gridcast.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The load generator role of a run on several machines. */
@Command(
    name = "generator",
    description = "Runs the clients of some groups, and checks their history.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class BenchGeneratorCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private RoleOptions role;
  @Mixin private StartOptions start;
  @Mixin private DataOptions data;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description =
          "Where to write the history, which the merge does not need. By default it is history-INDEX.jsonl in the output directory.")
  private @Nullable Path historyFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path output = role.getOutputDirectory();
    role.openBench(spec)
        .runGenerator(
            start.index,
            start.startEpochSeconds,
            data.getDirectories(output),
            historyFile != null
                ? historyFile
                : output.resolve("history-" + start.index + ".jsonl"));
    return 0;
  }
}
