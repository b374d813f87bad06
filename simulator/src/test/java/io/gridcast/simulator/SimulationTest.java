package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.runtime.Trace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("gridcast.seeds", 120);

  @Test
  void quickSuitePassesAndReachesEveryFaultAndPath() {
    List<String> failures = new ArrayList<>();

    SimulationSuite suite =
        SimulationSuite.runSeeds(
            1,
            SEED_COUNT,
            Math.min(4, Runtime.getRuntime().availableProcessors()),
            result -> {
              if (result.failure() != null
                  || result.acknowledgedCount() < Simulation.MIN_MESSAGE_COUNT) {
                failures.add(result.formatSummary());
              }
            });

    assertThat(failures).isEmpty();
    assertThat(suite.findUnreachedPaths()).isEmpty();
  }

  @Test
  void seedsWithARestorePassAndReachBothStepsOfTheRecovery() {
    SimulationSuite suite =
        SimulationSuite.runSeeds(1, 20, Set.of(Simulation.Feature.RESTORE), 3, result -> {});

    assertThat(suite.getFailedSeeds()).as("failed seeds of `simulate --restore`").isEmpty();
    assertThat(suite.getSeedCounts())
        .containsKeys(
            "STEP_RESTORE_OLDER_CHECKPOINT",
            "STEP_TRUNCATE_LOG",
            "TRUNCATION_CHECKED_AGAINST_BACKUP");
  }

  @Test
  void seedsWithAVerifiedApplicationPassAndReachEachOfItsFaults() {
    Set<Simulation.Feature> features = Set.of(Simulation.Feature.VERIFIED);
    Map<Long, SimulationResult> results = new HashMap<>();

    SimulationSuite suite =
        SimulationSuite.runSeeds(1, 24, features, 4, result -> results.put(result.seed(), result));

    assertThat(suite.getFailedSeeds()).as("failed seeds of `simulate --verified`").isEmpty();
    assertThat(suite.getSeedCounts().keySet())
        .containsAll(SimulationSuite.listVerifiedPaths().toList());
    assertThat(Simulation.runSeed(2, features, Trace.Level.NONE, line -> {}))
        .as("a replay, although workers have threads")
        .isEqualTo(results.get(2L));
  }

  @Test
  void seedsWithTimersPassInDirectAndVerifiedApplications() {
    for (Set<Simulation.Feature> features :
        List.of(
            Set.of(Simulation.Feature.TIMERS),
            Set.of(Simulation.Feature.TIMERS, Simulation.Feature.EXTENDED),
            Set.of(Simulation.Feature.TIMERS, Simulation.Feature.VERIFIED))) {
      SimulationSuite suite = SimulationSuite.runSeeds(1, 12, features, 4, result -> {});

      assertThat(suite.getFailedSeeds()).as("failed seeds with features=" + features).isEmpty();
      assertThat(suite.getSeedCounts()).containsKey("TIMER_FIRED");
    }
  }

  @Test
  void seedsPassWhileReplicasRelyOnTheirHostsHashes() {
    SimulationSuite suite =
        SimulationSuite.runSeeds(
            1, SEED_COUNT / 6, Set.of(Simulation.Feature.SEALING), 4, result -> {});

    assertThat(suite.getFailedSeeds()).as("failed seeds of `simulate --sealing`").isEmpty();
    assertThat(suite.getSeedCounts())
        .containsKeys("HASHED_FILE_AT_RESTART", "HASHED_FILE_AT_REBUILD", "DAMAGE_DETECTED");
  }

  @Test
  void seedReplaysIdenticallyWithAndWithoutTrace() {
    for (long seed = 1; seed <= 4; seed++) {
      List<String> firstTrace = new ArrayList<>();
      List<String> secondTrace = new ArrayList<>();

      SimulationResult untraced = Simulation.runSeed(seed);

      assertThat(Simulation.runSeed(seed, Trace.Level.MESSAGES, firstTrace::add))
          .isEqualTo(untraced);
      assertThat(Simulation.runSeed(seed, Trace.Level.MESSAGES, secondTrace::add))
          .isEqualTo(untraced);
      assertThat(firstTrace).as("seed=" + seed).hasSizeGreaterThan(1000).isEqualTo(secondTrace);
    }
  }

  @Test
  void suiteReportsPathsThatNoSeedReached() {
    assertThat(SimulationSuite.runSeeds(1, 1, 1, result -> {}).findUnreachedPaths()).isNotEmpty();
  }
}
