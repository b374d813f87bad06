package io.gridcast.bench.command;

import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** Which host or generator to run, and when. */
final class StartOptions {
  @Option(
      names = "--index",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description = "The position of this machine in the list given to `bench init`, from 0.")
  int index;

  @Option(
      names = "--start-at",
      required = true,
      paramLabel = "SECONDS",
      showDefaultValue = Visibility.NEVER,
      description = "The Unix time at which the warm-up begins; the same for every role.")
  long startEpochSeconds;
}
