package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.SeedConfiguration.drawElement;
import static io.gridcast.gateway.simulation.SimulatedSubstation.BREAKER;
import static io.gridcast.gateway.simulation.SimulatedSubstation.BREAKER_OFF;
import static io.gridcast.gateway.simulation.SimulatedSubstation.BREAKER_ON;
import static io.gridcast.gateway.simulation.SimulatedSubstation.INTERROGATION_ONLY;
import static io.gridcast.gateway.simulation.SimulatedSubstation.SCANNED_STATUS;
import static io.gridcast.gateway.simulation.SimulatedSubstation.SCAN_ONLY;
import static io.gridcast.gateway.simulation.SimulatedSubstation.STATUS;

import io.gridcast.gateway.outstation.Equipment.Decision;
import io.gridcast.gateway.outstation.Equipment.Response;
import io.gridcast.gateway.outstation.PointValue;
import io.gridcast.gateway.simulation.Findings.Oracle;
import io.gridcast.gateway.simulation.SeedConfiguration.Load;
import io.gridcast.grid.message.Command;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** One seed: 180 s of load with faults, 110 s of load without, and then convergence. */
final class SeededRun {
  private static final int STEP_MILLIS = 100;
  private static final int LOAD_START_MILLIS = 15_000;
  private static final int FAULT_END_MILLIS = LOAD_START_MILLIS + 180_000;
  private static final int PROBE_START_MILLIS = LOAD_START_MILLIS + 230_000;
  private static final int LOAD_END_MILLIS = LOAD_START_MILLIS + 290_000;

  /** With k=3, confirmations can wait behind the faults' backlog for minutes. */
  private static final int MAX_LOAD_MILLIS = 800_000;

  /**
   * The select's claim and grant, its result and that receipt, and the operate's claim and grant.
   */
  private static final int SELECT_TO_EXECUTE_HOP_COUNT = 6;

  private static final int CONVERGENCE_TIMEOUT_MILLIS = 500_000;

  /** Over t1, after which the outstation replays the events of an abandoned connection. */
  private static final int DRAIN_MILLIS = 20_000;

  private static final List<Integer> ALARM_POINTS =
      List.of(STATUS, SCANNED_STATUS, SCAN_ONLY, INTERROGATION_ONLY, BREAKER);

  final SeedConfiguration configuration;
  final Simulation simulation;
  final FaultInjector faults;

  /** The probability of a tag or a cancellation of the open command in each 100 ms of faults. */
  double stopProbability;

  private final Random random;
  private final SimulatedSubstation substation;
  private final SeededConsole console;
  private final OrderOracle orderOracle;
  private boolean hasLoad = true;
  private boolean hasTelemetry = true;
  private int pulseCount;
  private int requestCountBeforeProbes;
  private long firstProbeMillis = Long.MAX_VALUE;

  SeededRun(long seed, UnaryOperator<SeedConfiguration> configurationMutator) {
    random = new Random(new SplittableRandom(seed).nextLong());
    configuration = configurationMutator.apply(SeedConfiguration.drawConfiguration(random));
    simulation = new Simulation(random, configuration.variant(), configuration.gatewayOptions());
    substation = simulation.substation;
    faults = new FaultInjector(simulation);
    console = new SeededConsole(simulation);
    orderOracle = new OrderOracle(simulation, !configuration.hasClockSteps());
  }

  /** Returns the first failure of each oracle. */
  Map<Oracle, String> runSimulation() {
    for (SimulatedGateway gateway : simulation.gateways) {
      gateway.uplink.delayMillis = configuration.uplinkDelayMillis();
      gateway.uplink.isRefused = request -> hasFaults() && random.nextDouble() < 0.004;
      gateway.startProcess();
    }
    simulation.advanceTime(LOAD_START_MILLIS); // Stores the points' first values.
    substation.commandPolicy = request -> drawDecision();
    simulation.workload = this::runWorkloadStep;
    awaitExecution();
    hasLoad = false;
    awaitProgress(this::hasConverged, CONVERGENCE_TIMEOUT_MILLIS, "no convergence");
    simulation.advanceTime(DRAIN_MILLIS);
    awaitProgress(this::hasConverged, CONVERGENCE_TIMEOUT_MILLIS, "no lasting convergence");
    simulation.checkFinalState();
    return simulation.findings.getFailures();
  }

  /**
   * A select whose confirmation comes too late must not operate. So the telemetry ends early if the
   * outstation has itself held back every confirmation, and only then.
   */
  private void awaitExecution() {
    simulation.advanceTime(LOAD_END_MILLIS - getMillis());
    BooleanSupplier hasExecuted = () -> substation.lastExecutionMillis > firstProbeMillis;
    if (simulation.advanceUntil(hasExecuted, MAX_LOAD_MILLIS - getMillis())) {
      return;
    }
    long transitMillis =
        SELECT_TO_EXECUTE_HOP_COUNT * (configuration.uplinkDelayMillis() + (long) STEP_MILLIS);
    simulation.findings.checkCondition(
        substation.minSelectResponseMillis > Command.DEFAULT_LIFETIME_MILLIS - transitMillis
            && configuration.load() == Load.SATURATED
            && substation.requests.size() > requestCountBeforeProbes,
        Oracle.NO_PROGRESS,
        "no select operated after the faults, with minSelectResponseMillis",
        substation.minSelectResponseMillis);
    hasTelemetry = false;
    awaitProgress(hasExecuted, CONVERGENCE_TIMEOUT_MILLIS, "no select operated on an idle link");
  }

  private void awaitProgress(BooleanSupplier condition, long timeoutMillis, String failure) {
    simulation.findings.checkCondition(
        simulation.advanceUntil(condition, timeoutMillis), Oracle.NO_PROGRESS, failure);
  }

  private boolean hasConverged() {
    return substation.outstation.getBacklogCount() == 0
        && simulation.reportedAddresses.stream().allMatch(simulation::matchesOutstation)
        && simulation.matchesOutstation(SCAN_ONLY)
        && simulation.gateways.stream().allMatch(gateway -> gateway.spool.isEmpty())
        && simulation.group.getResults().size() == simulation.commandOracle.getCommandCount();
  }

  private void runWorkloadStep() {
    if (getMillis() % STEP_MILLIS != 0) {
      return;
    }
    orderOracle.checkPoints();
    faults.scheduleRestarts();
    simulation.gateways.forEach(each -> each.uplink.holdProbability = hasFaults() ? 0.004 : 0);
    if (hasFaults() && random.nextDouble() < configuration.faultProbability()) {
      faults.injectFault();
    }
    if (hasLoad) {
      changeProcess();
      sendCommands();
    }
    if (getMillis() % 3000 == 0) {
      substation.outstation.queueScan(SCANNED_STATUS, SCAN_ONLY);
    }
  }

  private void changeProcess() {
    if (random.nextDouble() < 0.06) {
      changePoint(drawElement(random, ALARM_POINTS));
    }
    if (configuration.hasClockSteps() && random.nextDouble() < 0.002) {
      int stepMillis = drawElement(random, List.of(0, -30_000, 30_000, 1_000_000_000));
      substation.clockStepMillis = stepMillis;
    }
    if (configuration.load() == Load.SATURATED
        || (configuration.load() == Load.BURSTS && getMillis() % 5000 < 200)) {
      substation.queueTelemetry(hasTelemetry ? configuration.variant().sendWindow() : 0);
    }
  }

  private void changePoint(int address) {
    PointValue point = substation.outstation.getPoint(address);
    if (address == BREAKER) {
      substation.reportPoint(point.withValue(BREAKER_OFF + BREAKER_ON - point.value()));
    } else if (address == SCAN_ONLY || address == INTERROGATION_ONLY) {
      substation.setPoint(point.withValue(point.value() == 0 ? ++pulseCount : 0));
    } else {
      for (int count = drawElement(random, List.of(1, 1, 2, 4)); count > 0; count--) {
        point =
            address == STATUS && random.nextBoolean()
                ? point.withQualityBits(point.qualityBits() ^ PointValue.NOT_TOPICAL_BIT)
                : point.withValue(1 - point.value());
        substation.reportPoint(point);
      }
    }
  }

  private void sendCommands() {
    console.pollResult();
    if (getMillis() == PROBE_START_MILLIS) {
      substation.minSelectResponseMillis = Long.MAX_VALUE;
      requestCountBeforeProbes = substation.requests.size();
    }
    if (getMillis() >= PROBE_START_MILLIS) {
      if (console.isIdle() && getMillis() % 2000 == 0) {
        firstProbeMillis = Math.min(firstProbeMillis, getMillis());
        console.startCommand(Command.Action.SELECT);
      }
    } else if (random.nextDouble() < (console.isIdle() ? 0.01 : 0.002)) {
      console.startCommand(
          random.nextBoolean() ? Command.Action.SELECT : Command.Action.DIRECT_OPERATE);
    }
    if (stopProbability > 0 && hasFaults() && random.nextDouble() < stopProbability) {
      console.stopCommand();
    }
  }

  private Decision drawDecision() {
    if (!hasFaults()) {
      return SimulatedSubstation.ACCEPTANCE;
    }
    if (random.nextDouble() < 0.08) {
      return SimulatedSubstation.NO_RESPONSE;
    }
    return new Decision(
        random.nextDouble() < 0.75 ? Response.POSITIVE : Response.NEGATIVE,
        random.nextDouble() < 0.75 ? 100 : drawElement(random, List.of(500, 2000, 8000, 12_000)));
  }

  private boolean hasFaults() {
    return getMillis() >= LOAD_START_MILLIS && getMillis() < FAULT_END_MILLIS;
  }

  private long getMillis() {
    return simulation.clock.getMillis();
  }
}
