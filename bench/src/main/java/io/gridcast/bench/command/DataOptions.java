package io.gridcast.bench.command;

import io.gridcast.bench.RunDirectories;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that place a run's temporary data. */
final class DataOptions {
  /**
   * Unlike /tmp, which is often in memory, /var/tmp is on a disk, where a sync has its real cost.
   */
  @Option(
      names = "--data-dir",
      paramLabel = "DIRECTORY",
      description =
          "Where to create the temporary directory for the replicas' state and the raw history.")
  private Path dataParent = Path.of("/var/tmp");

  @Option(names = "--keep-data", description = "Does not delete that directory afterwards.")
  private boolean keepData;

  RunDirectories getDirectories(Path outputDirectory) {
    return new RunDirectories(outputDirectory, dataParent, keepData);
  }
}
