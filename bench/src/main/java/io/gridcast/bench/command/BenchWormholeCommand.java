package io.gridcast.bench.command;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The role of a separate wormhole in a run on several machines. */
@Command(
    name = "wormhole",
    description =
        "Runs one of the --wormholes of `bench init`. After a power loss, run it again to resume.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class BenchWormholeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private RoleOptions role;
  @Mixin private StartOptions start;
  @Mixin private DataOptions data;

  @Override
  public Integer call() throws IOException, InterruptedException {
    role.openBench(spec)
        .runWormhole(
            start.index, start.startEpochSeconds, data.getDirectories(role.getOutputDirectory()));
    return 0;
  }
}
