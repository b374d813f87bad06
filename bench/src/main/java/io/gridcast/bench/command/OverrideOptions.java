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

  /**
   * Off by default, since it reads every thread's counters each second; see
   * journal/time-breakdown.md.
   */
  @Option(
      names = "--time-breakdown",
      description = "Traces 1 commit in 32, times every thread, and writes time-breakdown.md.")
  private boolean breaksDownTime;

  Overrides getOverrides() {
    return new Overrides(durationSeconds, overwritesState, extensionJar, breaksDownTime);
  }
}
