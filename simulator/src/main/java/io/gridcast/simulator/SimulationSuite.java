package io.gridcast.simulator;

import io.gridcast.hostile.AttackKind;
import io.gridcast.simulator.check.CallFault;
import io.gridcast.simulator.fault.FaultKind;
import io.gridcast.simulator.runtime.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads, and adds up what they reached. */
public final class SimulationSuite {
  private static final List<String> REQUIRED_PATHS =
      List.of(
          "NEGATIVE_OFFSET",
          "POSITIVE_OFFSET",
          "ELECTION_WON",
          "RESTART_ADMITTED",
          "COLD_START_ALL_HOSTS",
          "COLD_START_WITH_EMPTY_DISKS",
          "COLD_START_SIX_HOSTS",
          "COLD_START_FORCED",
          "HOST_HALTED",
          "SNAPSHOT_INSTALLED",
          "LOG_TRUNCATED",
          "CHECKPOINT_COMMITTED",
          "COMPACTION_COMMITTED",
          "COMPACTION_NEEDED_HOSTILE_VOTE",
          "COMPACTION_REPLAYED_WITHOUT_MEMBERS",
          "RESTORE_MOVED",
          "WRITE_THROTTLED",
          "APPLICATION_ACTIVATED",
          "REBUILD_PLANNED",
          "REBUILD_REACTIVE",
          "REBUILD_ORDERED",
          "OVERDUE",
          "DAMAGE_DETECTED",
          "REPLACEMENT_FAILED",
          "ExpiredException",
          "HOSTILE_CLIENT",
          "INTERCEPT_CLIENT");

  private final Map<String, Long> seedCounts = new TreeMap<>();
  private final List<Long> failedSeeds = new ArrayList<>();
  private final Consumer<SimulationResult> listener;
  private final Set<Simulation.Feature> features;
  private long simulatedNanos;
  private long acknowledgedCount;

  private SimulationSuite(Set<Simulation.Feature> features, Consumer<SimulationResult> listener) {
    this.features = features;
    this.listener = listener;
  }

  /** Blocks until all seeds have run. {@code listener} gets the results one at a time. */
  public static SimulationSuite runSeeds(
      long firstSeed, long seedCount, int threadCount, Consumer<SimulationResult> listener) {
    return runSeeds(firstSeed, seedCount, Set.of(), threadCount, listener);
  }

  /** The same, with {@code features} in each seed. */
  public static SimulationSuite runSeeds(
      long firstSeed,
      long seedCount,
      Set<Simulation.Feature> features,
      int threadCount,
      Consumer<SimulationResult> listener) {
    SimulationSuite suite = new SimulationSuite(features, listener);
    AtomicLong nextOffset = new AtomicLong();
    Runnable worker =
        () -> {
          for (long offset = nextOffset.getAndIncrement();
              offset < seedCount;
              offset = nextOffset.getAndIncrement()) {
            suite.addResult(
                Simulation.runSeed(firstSeed + offset, features, Trace.Level.NONE, line -> {}));
          }
        };
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    try {
      Stream.generate(() -> CompletableFuture.runAsync(worker, threads))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    } finally {
      nextOffset.set(seedCount);
      threads.shutdown();
    }
    return suite;
  }

  public synchronized List<Long> getFailedSeeds() {
    return failedSeeds.stream().sorted().toList();
  }

  /** Returns, for each fault kind and code path, the number of seeds that reached it. */
  public synchronized Map<String, Long> getSeedCounts() {
    return new TreeMap<>(seedCounts);
  }

  /** Returns the fault kinds, attacks and required code paths that no seed reached. */
  public synchronized List<String> findUnreachedPaths() {
    return Stream.of(
            Stream.of(FaultKind.values()).map(Enum::name),
            AttackKind.listProtocolKinds().stream().map(kind -> "ATTACK_" + kind),
            REQUIRED_PATHS.stream(),
            features.contains(Simulation.Feature.VERIFIED)
                ? listVerifiedPaths()
                : Stream.<String>empty())
        .flatMap(Function.identity())
        .filter(name -> !seedCounts.containsKey(name))
        .toList();
  }

  public synchronized long getSimulatedNanos() {
    return simulatedNanos;
  }

  public synchronized long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  static Stream<String> listVerifiedPaths() {
    return Stream.concat(
        Stream.of(CallFault.values()).map(fault -> "CALL_" + fault),
        Stream.of(
            "CALL_TIMED_OUT",
            "RANDOM_RESULT_DECIDED",
            "SENDER_THROTTLED",
            "VOTE_ECHO",
            "WORKER_KILLED"));
  }

  private synchronized void addResult(SimulationResult result) {
    result.coverage().keySet().forEach(name -> seedCounts.merge(name, 1L, Long::sum));
    simulatedNanos += result.simulatedNanos();
    acknowledgedCount += result.acknowledgedCount();
    if (result.failure() != null) {
      failedSeeds.add(result.seed());
    }
    listener.accept(result);
  }
}
