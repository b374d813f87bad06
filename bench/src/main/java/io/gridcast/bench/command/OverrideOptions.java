package io.gridcast.bench.command;

import io.gridcast.bench.workload.WorkloadReader.Overrides;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that change a workload. */
final class OverrideOptions {
  @Option(names = "--duration", paramLabel = "SECONDS", description = "Replaces duration_s.")
  private @Nullable Double durationSeconds;

  @Option(
      names = "--overwrite-state",
      description =
          "Replaces telemetry, other than alarms, by writes to uniformly chosen preloaded records.")
  private boolean overwritesState;

  @Option(
      names = "--extension",
      paramLabel = "JAR",
      description = "Installs a grid extension. It must refuse and issue no command.")
  private @Nullable String extensionJar;

  Overrides getOverrides() {
    return new Overrides(durationSeconds, overwritesState, extensionJar);
  }
}
