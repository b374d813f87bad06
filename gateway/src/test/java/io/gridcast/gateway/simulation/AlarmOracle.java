package io.gridcast.gateway.simulation;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.outstation.OutstationLink;
import io.gridcast.gateway.outstation.PointValue;
import io.gridcast.gateway.simulation.Findings.Oracle;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointUpdate;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Matches the alarm stream with the frames that the outstation sent. A connection's report alarms
 * must be its reports, in order, so each alarm has a known change even if all pulses look alike.
 */
final class AlarmOracle {
  private static final int BIT_STRING_TYPE_ID = 7;

  /** One real change. Two changes are different objects, even with equal values. */
  private static final class Change {
    final PointValue value;
    final long timeMillis;
    int alarmCount;
    int unlabelledAlarmCount;

    Change(PointValue value, long timeMillis) {
      this.value = value;
      this.timeMillis = timeMillis;
    }

    @Override
    public String toString() {
      return "the change to " + value + " at " + timeMillis + " ms";
    }
  }

  private record SentReport(int frameIndex, Change change) {}

  private record PolledValue(int address, double value) {}

  private static final class Connection {
    final List<Asdu> sentFrames = new ArrayList<>();
    final Deque<SentReport> unraisedReports = new ArrayDeque<>();
    int readCount;
    boolean mayLoseFrames;
  }

  private final Findings findings;
  private final List<Change> changes = new ArrayList<>();
  private final IdentityHashMap<Asdu, Change> changesByReport = new IdentityHashMap<>();
  private final Map<OutstationLink, Connection> connections = new LinkedHashMap<>();
  private final Map<Long, OutstationLink> linksByLeaseId = new HashMap<>();
  private final Map<Integer, Change> lastChanges = new HashMap<>();
  private final Map<Integer, Long> alarmCounts = new HashMap<>();
  private final Set<PolledValue> raisedPolledValues = new HashSet<>();

  AlarmOracle(Findings findings) {
    this.findings = findings;
  }

  int getChangeCount() {
    return changes.size();
  }

  long getAlarmCount(int address) {
    return alarmCounts.getOrDefault(address, 0L);
  }

  /** Returns whether the report of the address's last change has raised its alarm. */
  boolean hasRaisedLastChange(int address) {
    return lastChanges.containsKey(address) && lastChanges.get(address).alarmCount > 0;
  }

  void recordChange(PointValue value, long nowMillis, List<Asdu> reports) {
    Change change = new Change(value, nowMillis);
    changes.add(change);
    lastChanges.put(value.address(), change);
    reports.forEach(report -> changesByReport.put(report, change));
  }

  void recordLease(long leaseId, OutstationLink link) {
    if (linksByLeaseId.put(leaseId, link) != null) {
      throw new IllegalStateException("a gateway sent STARTDT without a new lease");
    }
  }

  void recordSend(OutstationLink link, Asdu asdu) {
    Connection connection = getConnection(link);
    Change change = changesByReport.get(asdu);
    if (change != null) {
      connection.unraisedReports.add(new SentReport(connection.sentFrames.size(), change));
    }
    connection.sentFrames.add(asdu);
  }

  /** Records that the gateway has read the link's next I frame. */
  void recordRead(OutstationLink link) {
    getConnection(link).readCount++;
  }

  /** Only an event buffer can restore the link's unacknowledged frames, as after a kill. */
  void permitLoss(OutstationLink link) {
    getConnection(link).mayLoseFrames = true;
  }

  void permitLoss(long leaseId) {
    if (linksByLeaseId.containsKey(leaseId)) {
      permitLoss(linksByLeaseId.get(leaseId));
    }
  }

  void checkAlarm(long leaseId, GridEvent.Alarm alarm) {
    PointUpdate update = alarm.update();
    alarmCounts.merge(update.point().number(), 1L, Long::sum);
    if (alarm.evidence() != Evidence.REPORT) {
      findings.checkCondition(alarm.possibleRepeat(), Oracle.INVENTED_ALARM, "no label:", alarm);
      raisedPolledValues.add(new PolledValue(update.point().number(), update.value()));
      return;
    }
    SentReport report = getConnection(linksByLeaseId.get(leaseId)).unraisedReports.poll();
    findings.checkCondition(report != null, Oracle.INVENTED_ALARM, "no report precedes", alarm);
    if (report == null) {
      return;
    }
    Change change = report.change();
    findings.checkCondition(
        update.point().number() == change.value.address()
            && update.value() == change.value.value()
            && update.quality().bits() == change.value.qualityBits(),
        Oracle.LOST_ALARM,
        alarm,
        "was raised in place of",
        change);
    change.alarmCount++;
    change.unlabelledAlarmCount += alarm.possibleRepeat() ? 0 : 1;
    findings.checkCondition(
        change.unlabelledAlarmCount <= 1,
        Oracle.INVENTED_ALARM,
        change,
        "has two unlabelled alarms");
  }

  void checkAcknowledgements() {
    connections.forEach(
        (link, connection) -> {
          SentReport report = connection.unraisedReports.peek();
          if (report != null && report.frameIndex() < link.getAcknowledgedCount()) {
            findings.checkCondition(
                false, Oracle.LOST_ALARM, report.change(), "was acknowledged before its alarm");
          }
        });
  }

  /** Requires that the gateways have had time to commit all that they hold. */
  void checkCompleteness(boolean hasEventBuffer) {
    if (hasEventBuffer) {
      changes.forEach(this::checkRaised);
    }
    connections.forEach(
        (link, connection) -> {
          long retainedCount =
              connection.mayLoseFrames ? link.getAcknowledgedCount() : connection.readCount;
          for (Asdu frame : connection.sentFrames.subList(0, (int) retainedCount)) {
            if (changesByReport.containsKey(frame)) {
              checkRaised(changesByReport.get(frame));
            } else if (frame.typeId() == BIT_STRING_TYPE_ID && !frame.isChangeReport()) {
              checkPolledPulse(ByteBuffer.wrap(frame.objects()).order(ByteOrder.LITTLE_ENDIAN));
            }
          }
        });
  }

  private void checkRaised(Change change) {
    findings.checkCondition(change.alarmCount > 0, Oracle.LOST_ALARM, change, "has no alarm");
  }

  /** Each pulse of a polled bit string has a unique value, which identifies its alarm. */
  private void checkPolledPulse(ByteBuffer object) {
    PolledValue polled = new PolledValue(object.getShort(0), object.getInt(Asdu.ADDRESS_BYTES));
    findings.checkCondition(
        polled.value() == 0 || raisedPolledValues.contains(polled),
        Oracle.LOST_ALARM,
        polled,
        "has no alarm");
  }

  private Connection getConnection(OutstationLink link) {
    return connections.computeIfAbsent(link, unused -> new Connection());
  }
}
