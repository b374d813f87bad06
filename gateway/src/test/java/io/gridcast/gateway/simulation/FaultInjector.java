package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.SeedConfiguration.drawElement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Draws the faults of a seeded run, and restarts the gateways that they end. */
final class FaultInjector {
  private enum Fault {
    KILL,
    POWER_LOSS,
    STOP,
    PAUSE,
    RESET,
    CUT,
    STALL,
    UPLINK_OUTAGE,
    STOP_DURING_UPLINK_OUTAGE,
    GROUP_OUTAGE,
    SPOOL_FAULT
  }

  private final Simulation simulation;
  private final Random random;
  private final SimulatedClock clock;
  private final Set<SimulatedGateway> restartingGateways = new HashSet<>();
  private int faultCount;

  FaultInjector(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.random;
    this.clock = simulation.clock;
  }

  int getFaultCount() {
    return faultCount;
  }

  void injectFault() {
    List<SimulatedGateway> candidates = new ArrayList<>();
    for (SimulatedGateway each : simulation.gateways) {
      candidates.addAll(Collections.nCopies(each.socket.getLink() == null ? 1 : 4, each));
    }
    injectFault(drawElement(random, candidates));
  }

  void scheduleRestarts() {
    for (SimulatedGateway gateway : simulation.gateways) {
      if (!gateway.isRunning() && restartingGateways.add(gateway)) {
        clock.scheduleAction(
            clock.getMillis() + drawElement(random, List.of(500, 5000, 30_000)),
            () -> {
              restartingGateways.remove(gateway);
              gateway.startProcess();
            });
      }
    }
  }

  private void injectFault(SimulatedGateway gateway) {
    Fault fault = drawElement(random, List.of(Fault.values()));
    int durationMillis = drawElement(random, List.of(1500, 4500, 6500, 20_000));
    faultCount++;
    simulation.findings.recordEvent("FAULT", fault, "gateway", gateway.index, durationMillis, "ms");
    switch (fault) {
      case KILL -> gateway.killProcess();
      case POWER_LOSS -> {
        gateway.socket.cutConnection();
        gateway.killProcess();
      }
      case STOP -> gateway.requestStop();
      case PAUSE -> gateway.pauseProcess(durationMillis);
      case RESET -> gateway.socket.resetConnection();
      case CUT -> gateway.socket.cutConnection();
      case STALL -> gateway.socket.stallConnection(durationMillis);
      case UPLINK_OUTAGE -> gateway.uplink.setOutage(durationMillis);
      case STOP_DURING_UPLINK_OUTAGE -> {
        gateway.uplink.setOutage(durationMillis);
        clock.scheduleAction(
            clock.getMillis() + random.nextInt(durationMillis), gateway::requestStop);
      }
      case GROUP_OUTAGE ->
          simulation.gateways.forEach(each -> each.uplink.setOutage(durationMillis));
      case SPOOL_FAULT -> {
        gateway.spool.fault =
            random.nextBoolean() ? SimulatedSpool.Fault.FULL : SimulatedSpool.Fault.IO_ERROR;
        clock.scheduleAction(
            clock.getMillis() + durationMillis,
            () -> gateway.spool.fault = SimulatedSpool.Fault.NONE);
        injectFault(gateway); // Only another fault makes the gateway write a log.
      }
    }
  }
}
