package io.gridcast.gateway.simulation;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.outstation.ControlRequest;
import io.gridcast.gateway.outstation.Equipment;
import io.gridcast.gateway.outstation.Equipment.Decision;
import io.gridcast.gateway.outstation.Equipment.Response;
import io.gridcast.gateway.outstation.Outstation;
import io.gridcast.gateway.outstation.OutstationLink;
import io.gridcast.gateway.outstation.OutstationListener;
import io.gridcast.gateway.outstation.OutstationVariant;
import io.gridcast.gateway.outstation.OutstationVariant.Deviation;
import io.gridcast.gateway.outstation.PointValue;
import io.gridcast.gateway.simulation.Findings.Oracle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The shipped outstation with scripted equipment, and the true history of its points. */
final class SimulatedSubstation implements Equipment, OutstationListener {
  static final int COMMON_ADDRESS = 513;

  // Alarm addresses. They are not consecutive, so each has its own frame in an interrogation.
  static final int STATUS = 500;
  static final int SCANNED_STATUS = 502;
  static final int SCAN_ONLY = 504;
  static final int INTERROGATION_ONLY = 506;
  static final int BREAKER = 508;

  /** An alarm address for raw ASDUs, which the oracles ignore. */
  static final int UNTRACKED_ALARM = 550;

  static final int MEASUREMENT = 100;
  static final int BREAKER_COMMAND = 2001;
  static final int BREAKER_OFF = 1;
  static final int BREAKER_ON = 2;
  static final Decision ACCEPTANCE = new Decision(Response.POSITIVE, 100);
  static final Decision REFUSAL = new Decision(Response.NEGATIVE, 100);
  static final Decision NO_RESPONSE = new Decision(Response.NONE, 0);
  private static final int MAX_TELEMETRY_BACKLOG = 60;

  private record Reading(int address, double value, int qualityBits) {
    Reading(PointValue point) {
      this(point.address(), point.value(), point.qualityBits());
    }
  }

  final Outstation outstation;
  final List<ControlRequest> requests = new ArrayList<>();
  final List<OutstationLink> startedLinks = new ArrayList<>();
  private final Simulation simulation;
  private final Map<Reading, Long> lastTrueMillis = new HashMap<>();
  private OutstationLink requestLink;
  private long tagMillis;
  private Asdu lastSelect;
  private long lastSelectMillis;

  Function<ControlRequest, Decision> commandPolicy = request -> ACCEPTANCE;
  boolean isReachable = true;
  boolean isBreakerStuck;
  boolean isClockStopped;
  boolean refusesInterrogations;
  long clockStepMillis;
  int interrogationCount;
  Asdu lastRequest;
  boolean closesAtTestCommand;
  long lastExecutionMillis;

  /**
   * The shortest time from the arrival of a select to the transmission of a confirmation for it.
   */
  long minSelectResponseMillis = Long.MAX_VALUE;

  SimulatedSubstation(Simulation simulation, OutstationVariant variant) {
    this.simulation = simulation;
    this.outstation = new Outstation(COMMON_ADDRESS, variant, this, this, simulation.random);
    outstation.setPoint(new PointValue(PointValue.Type.SINGLE, STATUS, 0));
    outstation.setPoint(new PointValue(PointValue.Type.SINGLE, SCANNED_STATUS, 0));
    outstation.setPoint(new PointValue(PointValue.Type.BIT_STRING, SCAN_ONLY, 0));
    outstation.setPoint(new PointValue(PointValue.Type.BIT_STRING, INTERROGATION_ONLY, 0));
    outstation.setPoint(new PointValue(PointValue.Type.DOUBLE, BREAKER, BREAKER_OFF));
    outstation.setPoint(new PointValue(PointValue.Type.FLOAT, MEASUREMENT, 50));
  }

  /** Changes a point without a report. */
  void setPoint(PointValue value) {
    simulation.findings.recordEvent("change", value);
    lastTrueMillis.put(
        new Reading(outstation.getPoint(value.address())), simulation.clock.getMillis());
    outstation.setPoint(value);
  }

  void reportPoint(PointValue value) {
    setPoint(value);
    long nowMillis = simulation.clock.getMillis();
    if (!isClockStopped) { // Changes within one tick are 1 ms apart.
      tagMillis = Math.max(tagMillis + 1, nowMillis);
    }
    outstation.setClockOffset(
        SimulatedClock.ORIGIN_MILLIS + clockStepMillis + tagMillis - nowMillis);
    List<Asdu> reports = outstation.reportPoint(value, nowMillis);
    if (simulation.alarmAddresses.get(value.address())) {
      simulation.alarmOracle.recordChange(value, nowMillis, reports);
    }
  }

  /** Queues up to {@code frameCount} cyclic measurements on a started connection. */
  void queueTelemetry(int frameCount) {
    if (startedLinks.stream().anyMatch(OutstationLink::isStarted)) {
      int freeCount = MAX_TELEMETRY_BACKLOG - outstation.getBacklogCount();
      for (int index = 0; index < Math.min(frameCount, freeCount); index++) {
        outstation.queueScan(MEASUREMENT, MEASUREMENT, false);
      }
    }
  }

  boolean wasTrueSince(int address, double value, int qualityBits, long sinceMillis) {
    Reading reading = new Reading(address, value, qualityBits);
    return reading.equals(new Reading(outstation.getPoint(address)))
        || lastTrueMillis.getOrDefault(reading, Long.MIN_VALUE) >= sinceMillis;
  }

  @Override
  public Decision decideCommand(ControlRequest request, long nowMillis) {
    requests.add(request);
    if (request.action() == ControlRequest.Action.SELECT) {
      lastSelect = lastRequest;
      lastSelectMillis = nowMillis;
    }
    Decision decision = commandPolicy.apply(request);
    simulation.findings.recordEvent("outstation decides", request, decision);
    simulation.commandOracle.recordDecision(requestLink, request, decision.response());
    return decision;
  }

  @Override
  public void executeCommand(ControlRequest request, long nowMillis) {
    lastExecutionMillis = nowMillis;
    PointValue breaker = outstation.getPoint(BREAKER);
    if (request.address() == BREAKER_COMMAND
        && request.value() != breaker.value()
        && !isBreakerStuck) {
      reportPoint(breaker.withValue(request.value()));
    }
  }

  @Override
  public void onLinkStarted(OutstationLink link) {
    startedLinks.add(link);
    simulation.findings.recordEvent("link", link.getNumber(), "started");
  }

  @Override
  public void onLinkClosed(OutstationLink link, String reason) {
    simulation.findings.recordEvent("link", link.getNumber(), "closed:", reason);
  }

  @Override
  public void onAsduReceived(OutstationLink link, Asdu asdu) {
    requestLink = link;
    lastRequest = asdu;
    interrogationCount += asdu.typeId() == Asdu.TYPE_INTERROGATION ? 1 : 0;
    if (closesAtTestCommand && asdu.typeId() == Asdu.TYPE_TEST_COMMAND) {
      outstation.closeLink(link, "unknown typeId=" + asdu.typeId());
    }
    if (refusesInterrogations && asdu.typeId() == Asdu.TYPE_INTERROGATION) {
      asdu.objects()[Asdu.ADDRESS_BYTES]++; // The outstation refuses the qualifier of a group.
    }
  }

  @Override
  public void onAsduSent(OutstationLink link, Asdu asdu) {
    simulation.alarmOracle.recordSend(link, asdu);
    if (lastSelect != null
        && asdu.isResponseTo(lastSelect)
        && (asdu.hasSameObjects(lastSelect)
            || simulation.variant.hasDeviation(Deviation.UNMIRRORED_TIME_TAG))) {
      minSelectResponseMillis =
          Math.min(minSelectResponseMillis, simulation.clock.getMillis() - lastSelectMillis);
    }
  }

  @Override
  public void onQueueOverflow() {
    simulation.findings.checkCondition(false, Oracle.NO_PROGRESS, "an event queue overflowed");
  }
}
