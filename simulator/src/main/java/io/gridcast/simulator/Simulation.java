package io.gridcast.simulator;

import io.gridcast.api.DueTimer;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.simulator.attack.AttackSchedule;
import io.gridcast.simulator.attack.VoteEcho;
import io.gridcast.simulator.check.Invariant;
import io.gridcast.simulator.check.InvariantViolation;
import io.gridcast.simulator.cluster.Cell;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedGroup;
import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.cluster.Workload;
import io.gridcast.simulator.fault.ApplicationFaultSchedule;
import io.gridcast.simulator.fault.BoundedFaultSchedule;
import io.gridcast.simulator.fault.FaultSchedule;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.fault.RestoreSchedule;
import io.gridcast.simulator.fault.TimerSchedule;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.simulator.runtime.Trace;
import io.gridcast.storage.LsmOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One random run. The seed determines the configuration, the traffic, the faults and the attacks.
 *
 * <p>Most seeds inject any faults within the safety bounds. The others stay within the bounds for
 * which timeliness is promised, and also check latency and the rebuild schedule.
 */
public final class Simulation {
  /** The least number of messages that a seed commits. */
  public static final int MIN_MESSAGE_COUNT = 200;

  private static final double TIMELY_PROBABILITY = 0.2;
  private static final long SLOW_READ_NANOS = 300 * Nanos.MICROSECOND;
  private static final double BYZANTINE_PROBABILITY = 0.75;
  private static final long CONVERGENCE_TIMEOUT_NANOS = 150 * Nanos.SECOND;
  private static final long DEADLINE_NANOS = 200 * Nanos.MILLISECOND;
  private static final long MAX_TIMER_DELAY_MICROS = 100_000;
  private static final int MAX_GROUPS_PER_SHARD = 3;
  private static final int CHECKPOINT_RATE = 20;
  private static final int FINAL_RATE = 200;

  /** What a seed has besides its random faults and attacks. */
  public enum Feature {
    /** A {@link RestoreSchedule}. */
    RESTORE,
    /** Verified application versions, and an {@link ApplicationFaultSchedule}. */
    VERIFIED,
    /** Like {@link #VERIFIED}, but those versions defer only some calls, as an extension does. */
    EXTENDED,
    /** A {@link TimerSchedule}. */
    TIMERS,
    /** Hosts that link and hash a predecessor's files. */
    SEALING
  }

  private final SeededRandom random;
  private final Cell cell;
  private final Workload workload;
  private final List<AttackSchedule> attacks = new ArrayList<>();
  private @Nullable TimerSchedule timers;

  private Simulation(Environment environment) {
    random = environment.getRandom().split();
    cell = new Cell(environment);
    workload = new Workload(cell);
    if (random.nextBoolean(BYZANTINE_PROBABILITY)) {
      environment.addCoverage("BYZANTINE_SEED", 1);
      cell.getShards().forEach(shard -> attacks.add(new AttackSchedule(environment, shard)));
    }
  }

  public static SimulationResult runSeed(long seed) {
    return runSeed(seed, Trace.Level.NONE, line -> {});
  }

  public static SimulationResult runSeed(
      long seed, Trace.Level traceLevel, Consumer<String> traceOutput) {
    return runSeed(seed, Set.of(), traceLevel, traceOutput);
  }

  public static SimulationResult runSeed(
      long seed, Set<Feature> features, Trace.Level traceLevel, Consumer<String> traceOutput) {
    boolean restoresBackups = features.contains(Feature.RESTORE);
    SeededRandom random = new SeededRandom(seed);
    boolean isTimely = !restoresBackups && random.nextBoolean(TIMELY_PROBABILITY);
    Environment environment =
        new Environment(drawSettings(seed, random, isTimely), random, traceLevel, traceOutput);
    environment
        .getTrace()
        .recordEvent("seed=" + seed, "isTimely=" + isTimely + " " + environment.getSettings());
    if (features.contains(Feature.VERIFIED)) {
      environment.useVerifiedVersions();
    }
    if (features.contains(Feature.EXTENDED)) {
      environment.useExtendedVersions();
    }
    if (features.contains(Feature.SEALING)) {
      environment.useSealing();
    }
    environment.useIoThreads();
    if (!isTimely && seed % 2 == 0) {
      environment.setLsmOptions(
          LsmOptions.TINY); // Its backlog is so small that writes are throttled.
    }
    Simulation simulation = new Simulation(environment);
    if (!isTimely && seed % 3 != 0) { // Calls then yield for their reads, and are repeated.
      simulation.cell.getHosts().forEach(host -> host.getDevice().setReadNanos(SLOW_READ_NANOS));
    }
    if (features.contains(Feature.TIMERS)) {
      simulation.timers =
          new TimerSchedule(
              simulation.cell, simulation.workload, simulation.random.split(), !isTimely);
    }
    Throwable failure = null;
    try (environment) {
      if (isTimely) {
        simulation.runTimelyPhase();
      } else {
        simulation.runFaultPhase(restoresBackups);
      }
      simulation.runConvergencePhase();
    } catch (InvariantViolation | RuntimeException e) {
      failure = e;
    }
    return new SimulationResult(
        seed,
        failure,
        environment.getNowNanos(),
        environment.getScheduler().getStepCount(),
        simulation.getAcknowledgedCount(),
        simulation.computeFingerprint(),
        environment.getCoverage());
  }

  private static CellSettings drawSettings(long seed, SeededRandom random, boolean isTimely) {
    return new CellSettings(
        new CellSettings.Layout(
            random.nextBoolean(0.2) ? 2 : 1,
            1 + Math.floorMod(seed, MAX_GROUPS_PER_SHARD),
            Math.floorMod(seed, 4) >= 2),
        random.nextBoolean(isTimely ? 0.1 : 0.4)
            ? 0
            : random.nextUniform(1500, isTimely ? 2500 : 6000),
        isTimely ? 50 : random.nextUniform(50, 250),
        random.nextUniform(500, 3000),
        (int) random.nextLogUniform(2048, 65_536),
        random.nextLogUniform(200_000, 3_000_000),
        random.nextLogUniform(20 * Nanos.MICROSECOND, 500 * Nanos.MICROSECOND),
        random.nextLogUniform(50 * Nanos.MICROSECOND, Nanos.MILLISECOND),
        (int) random.nextLogUniform(1024, 262_144),
        random.nextBoolean(0.3) ? 0 : (int) random.nextLogUniform(16, 800));
  }

  private void runFaultPhase(boolean restoresBackups) {
    workload.setRate((int) random.nextLogUniform(5, 30));
    startTimers();
    FaultSchedule schedule = new FaultSchedule(cell, workload, random.split());
    for (int shard = 0; shard < attacks.size(); shard++) {
      attacks.get(shard).startAttack(Faults.ALL_HOSTS, workload.getClients(shard));
    }
    ApplicationFaultSchedule applicationFaults = null;
    if (cell.getEnvironment().hasVerifiedVersions()) {
      applicationFaults = new ApplicationFaultSchedule(cell, workload, random.split());
    }
    if (random.nextBoolean(0.5)) {
      cell.getShards().forEach(shard -> VoteEcho.install(cell.getEnvironment(), shard));
    }
    if (restoresBackups) {
      new RestoreSchedule(cell, random.split()).runThroughRestore();
    }
    cell.runFor(random.nextLogUniform(4 * Nanos.SECOND, 30 * Nanos.SECOND));
    cell.checkResources();
    schedule.stopFaults();
    stopTimers();
    if (applicationFaults != null) {
      applicationFaults.stopFaults();
    }
  }

  private void runTimelyPhase() {
    awaitCondition(
        "the first view",
        () ->
            isConverged()
                && workload.getClients().stream().allMatch(client -> client.getStatus().leased()));
    workload.setRate(15);
    startTimers();
    BoundedFaultSchedule schedule = new BoundedFaultSchedule(cell, workload, random.split());
    attacks.forEach(attack -> attack.startAttack(schedule.getBadSlots(), List.of()));
    long durationNanos =
        9
            * Math.max(1000, cell.getEnvironment().getSettings().rebuildIntervalMillis())
            * Nanos.MILLISECOND;
    cell.runUntil(
        () -> {
          schedule.checkExposure();
          return workload.getMaxLatencyNanos() > DEADLINE_NANOS;
        },
        durationNanos);
    workload.setRate(0);
    schedule.stopFaults();
    stopTimers();
    cell.runFor(DEADLINE_NANOS + Nanos.MILLISECOND);
    if (workload.getMaxLatencyNanos() > DEADLINE_NANOS
        || workload.getClients().stream().anyMatch(SimulatedClient::hasPendingMessages)) {
      throw Invariant.TIMELINESS.createViolation(
          "maxLatency=%s clients=%s",
          Nanos.formatSeconds(workload.getMaxLatencyNanos()), workload.getClients());
    }
    for (SimulatedGroup group : cell.getGroups()) {
      for (DueTimer timer : group.getHistory().listFiredTimers()) {
        if (timer.timestampMicros() - timer.dueMicros() > MAX_TIMER_DELAY_MICROS) {
          throw Invariant.TIMELINESS.createViolation("%s fired late in %s", timer, group);
        }
      }
    }
  }

  private void startTimers() {
    if (timers != null) {
      timers.startUpdates();
    }
  }

  private void stopTimers() {
    if (timers != null) {
      timers.stopUpdates();
    }
  }

  /** Requires progress while hostile members are still at work, and then convergence. */
  private void runConvergencePhase() {
    attacks.forEach(AttackSchedule::stopIntercepting);
    cell.getEnvironment().getTrace().recordEvent("FAULT", "all faults have ended");
    workload.setRate(0);
    for (SimulatedClient client : workload.getClients()) {
      int initialCount = client.getResultCount();
      awaitCondition(
          "a result for " + client.getProcess(),
          () -> {
            if (!client.hasPendingMessages()) {
              workload.submitMessage(client);
            }
            return client.getResultCount() > initialCount;
          });
    }
    workload.setRate(CHECKPOINT_RATE);
    for (SimulatedShard shard : cell.getShards()) {
      long startIndex = shard.getLog().getEntries().size();
      awaitCondition(
          "a checkpoint of " + shard, () -> shard.getLog().getCheckpoint().index() > startIndex);
    }
    for (SimulatedGroup group : cell.getGroups()) {
      if (group.getHistory().hasPendingTimer()) {
        awaitCondition("the timers of " + group, () -> !group.getHistory().hasPendingTimer());
      }
      cell.getEnvironment().addCoverage("TIMER_FIRED", group.getHistory().listFiredTimers().size());
    }
    attacks.forEach(AttackSchedule::stopAttack);
    workload.setRate(FINAL_RATE);
    awaitCondition("the last messages", () -> getAcknowledgedCount() >= MIN_MESSAGE_COUNT);
    workload.setRate(0);
    awaitCondition("equal state on all slots", () -> isConverged() && workload.isIdle());
    awaitCondition(
        "all wormholes to vote", () -> cell.getHosts().stream().allMatch(SimulatedHost::isVoter));
  }

  private void awaitCondition(String description, BooleanSupplier condition) {
    if (!cell.runUntil(condition, CONVERGENCE_TIMEOUT_NANOS)) {
      throw Invariant.CONVERGENCE.createViolation(
          "timed out waiting for %s%s%n  %s",
          description, cell.describeState(), workload.getClients());
    }
  }

  private boolean isConverged() {
    return cell.getShards().stream().allMatch(SimulatedShard::isConverged);
  }

  private int getAcknowledgedCount() {
    return cell.getGroups().stream()
        .mapToInt(group -> group.getHistory().getAcknowledgedCount())
        .sum();
  }

  private Digest computeFingerprint() {
    Encoder encoder =
        new Encoder(1 << 16).putLong(cell.getEnvironment().getScheduler().getStepCount());
    cell.getShards().forEach(shard -> encoder.putList(shard.getLog().getEntries()));
    return Digest.compute(encoder.toBytes());
  }
}
