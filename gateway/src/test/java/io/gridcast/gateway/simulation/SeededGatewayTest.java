package io.gridcast.gateway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the gateway and the grid application under seeded outstation variants and faults. The
 * properties {@code gateway.firstSeed} and {@code gateway.seedCount} select other seeds.
 */
class SeededGatewayTest {
  private static final long FIRST_SEED = Long.getLong("gateway.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("gateway.seedCount", 500);
  private static final int MAX_FAILURE_COUNT = 10;

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void holdsEveryOracleUnderFaults() throws IOException {
    Map<String, Integer> totals = runSeeds(SEED_COUNT, UnaryOperator.identity(), 0);
    assertThat(totals.get("standing writes")).isPositive();
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void holdsEveryOracleIfItClaimsEachCommand() throws IOException {
    runSeeds(
        SEED_COUNT,
        configuration -> configuration.withGatewayOption(GatewayOption.CLAIM_EACH_COMMAND),
        0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void writesNoCommandThatWasReportedAsStopped(boolean claimsEachCommand) throws IOException {
    runSeeds(
        Math.max(1, SEED_COUNT / 5),
        configuration ->
            claimsEachCommand
                ? configuration.withGatewayOption(GatewayOption.CLAIM_EACH_COMMAND)
                : configuration,
        0.05);
  }

  private static Map<String, Integer> runSeeds(
      int seedCount, UnaryOperator<SeedConfiguration> configurationMutator, double stopProbability)
      throws IOException {
    List<String> failures = new ArrayList<>();
    Map<String, Integer> totals = new TreeMap<>();
    for (long seed = FIRST_SEED;
        seed < FIRST_SEED + seedCount && failures.size() < MAX_FAILURE_COUNT;
        seed++) {
      SeededRun run = new SeededRun(seed, configurationMutator);
      run.stopProbability = stopProbability;
      try {
        if (!run.runSimulation().isEmpty()) {
          failures.add(reportFailure(seed, run));
        }
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(reportFailure(seed, run), e);
      }
      addCounts(run, totals);
    }
    System.out.println("firstSeed=" + FIRST_SEED + ", seedCount=" + seedCount + ": " + totals);
    assertThat(failures).isEmpty();
    return totals;
  }

  @Test
  void repeatsRunOfSameSeed() {
    assertThat(collectLogLines(7)).isNotEmpty().isEqualTo(collectLogLines(7));
  }

  private static List<String> collectLogLines(long seed) {
    SeededRun run = new SeededRun(seed, UnaryOperator.identity());
    run.runSimulation();
    return run.simulation.findings.formatTrace().stream()
        .filter(line -> line.contains("logs:"))
        .toList();
  }

  private static void addCounts(SeededRun run, Map<String, Integer> totals) {
    Simulation simulation = run.simulation;
    totals.merge("reported changes", simulation.alarmOracle.getChangeCount(), Integer::sum);
    totals.merge("connections", simulation.substation.startedLinks.size(), Integer::sum);
    totals.merge("standing writes", simulation.commandOracle.getStandingWriteCount(), Integer::sum);
    totals.merge("faults", run.faults.getFaultCount(), Integer::sum);
    for (CommandResult result : simulation.group.getResults()) {
      totals.merge("commands " + result.status(), 1, Integer::sum);
      if (result.status() == CommandResult.Status.UNKNOWN
          && !simulation.commandOracle.wasWritten(result.commandNumber())) {
        totals.merge("commands UNKNOWN and unwritten", 1, Integer::sum);
      }
    }
  }

  private static String reportFailure(long seed, SeededRun run) throws IOException {
    Path traceFile = Path.of("target", "gateway-seed-" + seed + ".txt").toAbsolutePath();
    Files.write(traceFile, run.simulation.findings.formatTrace());
    return "%nseed=%d: %s%n%s%ntrace: %s%nrepeat with -Dgateway.firstSeed=%d -Dgateway.seedCount=1"
        .formatted(seed, run.simulation.findings.getFailures(), run.configuration, traceFile, seed);
  }
}
