package io.gridcast.gateway.simulation;

import io.gridcast.gateway.GatewayCore;
import io.gridcast.gateway.SpoolPort;
import io.gridcast.gateway.simulation.Findings.Oracle;
import io.gridcast.grid.message.GridEvent;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A gateway's machine: its uplink, socket and spool, and the real core while a process runs. */
final class SimulatedGateway {
  private static final int MAX_STEPS_PER_TICK = 100_000;
  private static final int MAX_STOP_MILLIS = 5000;

  final int index;
  final SimulatedUplink uplink;
  final SimulatedSocket socket;
  final SimulatedSpool spool = new SimulatedSpool();
  final List<String> logLines = new ArrayList<>();
  private final Simulation simulation;
  private final SimulatedClock clock;
  private GatewayCore core;
  private long originNanos;
  private long deliveredSequence;
  private long pauseEndMillis;
  private long stopDeadlineMillis;

  /** The spool that the next process uses. */
  SpoolPort spoolPort = spool;

  SimulatedGateway(Simulation simulation, int index) {
    this.simulation = simulation;
    this.clock = simulation.clock;
    this.index = index;
    this.uplink = new SimulatedUplink(simulation, this);
    this.socket = new SimulatedSocket(simulation, this);
  }

  boolean isRunning() {
    return core != null;
  }

  boolean isConnected() {
    return socket.getLink() != null && socket.getLink().isStarted();
  }

  long getPauseEndMillis() {
    return pauseEndMillis;
  }

  /** Returns the process's monotonic time, whose origin is arbitrary. */
  long getNanos() {
    return originNanos + clock.getMillis() * 1_000_000;
  }

  void startProcess() {
    simulation.findings.recordEvent("gateway", index, "starts");
    originNanos = simulation.random.nextLong() >> 2;
    deliveredSequence = 0;
    stopDeadlineMillis = Long.MAX_VALUE;
    core =
        new GatewayCore(
            simulation.createGatewaySettings(),
            socket,
            uplink,
            spoolPort,
            this::recordLogLine,
            new Random(simulation.random.nextLong()));
  }

  /** Sends SIGTERM, and SIGCONT if the process is paused. */
  void requestStop() {
    if (core != null) {
      pauseEndMillis = Math.min(pauseEndMillis, clock.getMillis() + SimulatedClock.TICK_MILLIS);
      stopDeadlineMillis = Math.min(stopDeadlineMillis, clock.getMillis() + MAX_STOP_MILLIS);
      core.requestStop();
    }
  }

  void killProcess() {
    if (socket.getLink() != null) {
      simulation.alarmOracle.permitLoss(socket.getLink());
    }
    endProcess();
  }

  void pauseProcess(long durationMillis) {
    if (stopDeadlineMillis == Long.MAX_VALUE) {
      pauseEndMillis = clock.getMillis() + durationMillis;
    }
  }

  void advanceTick() {
    if (core == null || clock.getMillis() < pauseEndMillis) {
      return;
    }
    deliverEvents();
    Instant wallTime = Instant.ofEpochMilli(SimulatedClock.ORIGIN_MILLIS + clock.getMillis());
    for (int stepCount = 0; core.advanceTime(getNanos(), wallTime); stepCount++) {
      if (stepCount == MAX_STEPS_PER_TICK) {
        throw new IllegalStateException("the core is still busy after stepCount=" + stepCount);
      }
    }
    if (core.getFailure() != null) {
      throw new IllegalStateException("gateway " + index + " failed", core.getFailure());
    }
    simulation.findings.checkCondition(
        clock.getMillis() <= stopDeadlineMillis, Oracle.NO_PROGRESS, "a stop took over 5 s");
    if (core.isStopped()) {
      endProcess();
    }
  }

  /** A log that the disk has refused ends with the process, which must have reported the fault. */
  private void endProcess() {
    if (logLines.stream().anyMatch(line -> line.contains("the spool is unusable"))) {
      spool.unwrittenLeaseIds.forEach(simulation.alarmOracle::permitLoss);
    }
    spool.unwrittenLeaseIds.clear();
    socket.closeConnection();
    simulation.commandOracle.recordExit(this);
    simulation.findings.recordEvent("gateway", index, "has ended");
    core = null;
  }

  private void deliverEvents() {
    List<GridEvent> outbox = simulation.group.getOutbox();
    deliveredSequence = Math.max(deliveredSequence, simulation.group.acknowledgedSequence);
    while (uplink.isUp() && deliveredSequence < outbox.size()) {
      GridEvent event = outbox.get((int) deliveredSequence);
      if (event instanceof GridEvent.CommandGranted grant) {
        simulation.commandOracle.recordStandingGrant(this, grant);
      }
      core.enqueueEvent(++deliveredSequence, event);
    }
  }

  private void recordLogLine(String line) {
    logLines.add(line);
    simulation.findings.recordEvent("gateway", index, "logs:", line);
  }
}
