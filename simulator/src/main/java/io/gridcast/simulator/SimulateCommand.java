package io.gridcast.simulator;

import io.gridcast.host.ToolCommand;
import io.gridcast.simulator.runtime.Trace;
import java.io.PrintWriter;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** Runs the deterministic simulator. */
@Command(
    name = "simulate",
    description = {
      "Runs the production cores on a simulated network, clock and disk, with random faults and attacks.",
      "Exits 1 if a seed breaks an invariant, or if 200 or more seeds leave a fault kind or a required path unreached."
    })
public final class SimulateCommand implements Callable<Integer>, ToolCommand {
  private static final int MIN_SEEDS_FOR_COVERAGE = 200;
  private static final int MAX_THREADS = 1024;

  @Spec @Nullable CommandSpec specification;

  @Option(names = "--first-seed", paramLabel = "SEED", description = "The first seed of the range.")
  long firstSeed = 1;

  @Option(names = "--seeds", paramLabel = "COUNT", description = "The number of seeds.")
  long seedCount = 1000;

  @Option(names = "--threads", paramLabel = "COUNT", description = "Seeds that run at once.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--replay",
      paramLabel = "SEED",
      description = "Runs one seed and prints its trace.")
  @Nullable Long replaySeed;

  @Option(
      names = "--trace",
      paramLabel = "LEVEL",
      description = "The detail of a replay: ${COMPLETION-CANDIDATES}.")
  Trace.Level traceLevel = Trace.Level.EVENTS;

  @Option(
      names = "--restore",
      description =
          "Each seed also restores outdated replica directories, and accepts the data loss.")
  boolean restoresBackups;

  @Option(
      names = "--verified",
      description =
          "The application runs in workers, and some of its calls hang, crash or are nondeterministic.")
  boolean usesVerifiedVersions;

  @Option(
      names = "--extended",
      description = "Like --verified, but only some calls need a worker, as with an extension.")
  boolean usesExtendedVersions;

  @Option(names = "--timers", description = "The application sets and cancels timers.")
  boolean usesTimers;

  @Option(names = "--sealing", description = "Hosts link and hash a predecessor's files.")
  boolean usesSealing;

  @Override
  public Integer call() {
    PrintWriter output = Objects.requireNonNull(specification).commandLine().getOut();
    if (seedCount < 1 || threadCount < 1 || threadCount > MAX_THREADS) {
      throw new IllegalArgumentException(
          "expected --seeds="
              + seedCount
              + " >= 1 and --threads="
              + threadCount
              + " from 1 to "
              + MAX_THREADS);
    }
    checkOptionsApply();
    boolean hasPassed = replaySeed == null ? runSuite(output) : replaySeed(replaySeed, output);
    output.flush();
    return hasPassed ? 0 : 1;
  }

  private void checkOptionsApply() {
    ParseResult parsed = Objects.requireNonNull(specification).commandLine().getParseResult();
    if (replaySeed == null && parsed.hasMatchedOption("--trace")) {
      throw new IllegalArgumentException("--trace needs --replay");
    }
    for (String option : List.of("--first-seed", "--seeds", "--threads")) {
      if (replaySeed != null && parsed.hasMatchedOption(option)) {
        throw new IllegalArgumentException("--replay cannot be combined with " + option);
      }
    }
  }

  private Set<Simulation.Feature> getFeatures() {
    Set<Simulation.Feature> features = EnumSet.noneOf(Simulation.Feature.class);
    if (restoresBackups) {
      features.add(Simulation.Feature.RESTORE);
    }
    if (usesExtendedVersions) {
      features.add(Simulation.Feature.EXTENDED);
    }
    if (usesVerifiedVersions) {
      features.add(Simulation.Feature.VERIFIED);
    }
    if (usesTimers) {
      features.add(Simulation.Feature.TIMERS);
    }
    if (usesSealing) {
      features.add(Simulation.Feature.SEALING);
    }
    return features;
  }

  private boolean replaySeed(long seed, PrintWriter output) {
    SimulationResult result = Simulation.runSeed(seed, getFeatures(), traceLevel, output::println);
    output.println(result.formatSummary());
    Throwable failure = result.failure();
    if (failure != null) {
      failure.printStackTrace(output);
    }
    return failure == null;
  }

  private boolean runSuite(PrintWriter output) {
    long startNanos = System.nanoTime();
    SimulationSuite suite =
        SimulationSuite.runSeeds(
            firstSeed,
            seedCount,
            getFeatures(),
            threadCount,
            result -> {
              if (result.failure() != null) {
                output.println(result.formatSummary());
              }
            });
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    output.println("seeds that reached each fault and path:");
    suite
        .getSeedCounts()
        .forEach((name, count) -> output.printf(Locale.ROOT, "%10d %s%n", count, name));
    List<String> unreached =
        seedCount < MIN_SEEDS_FOR_COVERAGE ? List.of() : suite.findUnreachedPaths();
    if (!unreached.isEmpty()) {
      output.println("FAILED: no seed reached " + unreached);
    }
    output.printf(
        Locale.ROOT,
        "%d seeds from %d, %d failed; %d messages in %.0f simulated seconds; %.1f s on %d threads%n",
        seedCount,
        firstSeed,
        suite.getFailedSeeds().size(),
        suite.getAcknowledgedCount(),
        suite.getSimulatedNanos() / 1e9,
        elapsedSeconds,
        threadCount);
    return suite.getFailedSeeds().isEmpty() && unreached.isEmpty();
  }
}
