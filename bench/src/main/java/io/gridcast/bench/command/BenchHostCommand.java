package io.gridcast.bench.command;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The host role of a run on several machines. */
@Command(
    name = "host",
    description =
        "Runs one host and its share of the faults. After a power loss, run it again to resume.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class BenchHostCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private RoleOptions role;
  @Mixin private StartOptions start;
  @Mixin private DataOptions data;

  @Override
  public Integer call() throws IOException, InterruptedException {
    role.openBench(spec)
        .runHost(
            start.index, start.startEpochSeconds, data.getDirectories(role.getOutputDirectory()));
    return 0;
  }
}
