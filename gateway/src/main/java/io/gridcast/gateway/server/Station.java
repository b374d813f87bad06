package io.gridcast.gateway.server;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.AsduPacker;
import io.gridcast.gateway.iec104.MonitorEncoder;
import io.gridcast.gateway.iec104.TimeTag;
import io.gridcast.grid.client.FleetEvent;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One substation as the masters see it. It reports each change of a listed point at once. */
final class Station {
  final int substation;
  final MonitorEncoder encoder;
  final GroupMirror group;
  private final ServerContext context;
  private final ReportSink sink;
  private final Map<Integer, ServedPoint> points = new HashMap<>();
  private Map<Integer, IecType> commandTypes = Map.of();

  /** Sorted by type, so that they fill their frames. A new list replaces it. */
  private List<ServedPoint> polledPoints = List.of();

  private boolean hasList;

  // The gateway's last heartbeat, in agreed time.
  private long heartbeatMicros;
  private long deadlineMicros;
  private boolean hasHeartbeat;

  Station(int substation, GroupMirror group, ServerContext context, ReportSink sink) {
    this.substation = substation;
    this.group = group;
    this.context = context;
    this.sink = sink;
    encoder =
        new MonitorEncoder(context.settings.getCommonAddress(substation), context.settings.zone());
  }

  boolean isServed() {
    return hasList && encoder.commonAddress() != ServerSettings.NO_ADDRESS;
  }

  List<ServedPoint> getPolledPoints() {
    return polledPoints;
  }

  @Nullable ServedPoint findPolledPoint(int address) {
    ServedPoint point = points.get(address);
    return point != null && point.isListed() && !MonitorEncoder.isEventOnly(point.getListedType())
        ? point
        : null;
  }

  boolean hasCommand(int address, IecType type) {
    IecType listedType = commandTypes.get(address);
    return listedType != null && listedType.getPointType() == type.getPointType();
  }

  void applyList(List<PointDefinition> definitions) {
    hasList = !definitions.isEmpty();
    if (hasList && !isServed()) {
      context.log.writeLine(
          "substation-" + substation + " is not served: give it a --common-address that is free");
    }
    Map<Integer, PointDefinition> monitored = new HashMap<>();
    commandTypes = new HashMap<>();
    for (PointDefinition definition : isServed() ? definitions : List.<PointDefinition>of()) {
      if (definition.address() > Asdu.MAX_OBJECT_ADDRESS) {
        context.log.writeNotice(
            "substation-"
                + substation
                + " has addresses over "
                + Asdu.MAX_OBJECT_ADDRESS
                + ", which are not served");
      } else if (definition.type().isCommand()) {
        commandTypes.put(definition.address(), definition.type());
      } else {
        monitored.put(definition.address(), definition);
      }
    }
    List<Asdu> finalReports = new ArrayList<>();
    for (ServedPoint point : points.values()) {
      PointDefinition next = monitored.get(point.address);
      if (point.isListed() && (next == null || next.type() != point.getListedType())) {
        if (!MonitorEncoder.isEventOnly(point.getListedType())) {
          finalReports.add(encodeReport(point.createFinalReport(), 0, context.wallTime));
        }
        point.setListedType(null);
      }
    }
    AsduPacker.packAll(finalReports).forEach(sink::addReport);
    polledPoints = addListedPoints(monitored.values());
    reportDifferences();
  }

  void applySnapshotPoint(FleetEvent.Point entry) {
    PointState state = entry.point().state();
    if (state.label() == null) {
      return;
    }
    ServedPoint point = points.computeIfAbsent(state.point().number(), ServedPoint::new);
    point.setValue(
        state.label(),
        state.type(),
        state.quality(),
        state.sourceTimeMicros(),
        entry.hasDeadline());
    extendDeadline(state.timestampMicros(), entry.topicalMillis());
    if (group.isCurrent() && point.isListed()) {
      reportChange(point, false, context.wallTime);
    }
  }

  /** {@code isNew} is false for an event that the masters may have had in an earlier history. */
  void applyUpdate(PointUpdate update, long timestampMicros, boolean isNew) {
    if (update.label() == null) { // It is not listed, though the server's list may say so.
      ServedPoint unlisted = points.get(update.point().number());
      if (unlisted != null) {
        unlisted.markNotTopical();
        if (unlisted.isListed()) {
          reportChange(unlisted, false, context.wallTime);
        }
      }
      return;
    }
    ServedPoint point = points.computeIfAbsent(update.point().number(), ServedPoint::new);
    if (update.derivation() != null) {
      // Before the value is set, or the end of a lapse would report it with another time.
      extendDeadline(timestampMicros, update.derivation().topicalMillis());
    }
    point.setValue(
        update.label(),
        update.type(),
        update.quality(),
        update.sourceTimeMicros(),
        update.derivation() != null);
    // Of a backlog, only the sequence of events matters, and not each measurement.
    if (point.isListed() && isNew && (group.isCurrent() || !isMeasurement(point))) {
      reportChange(point, isChangeReport(update), toInstant(timestampMicros));
    }
  }

  /** Reports a replayed event as not topical, and then the point's newer value again. */
  void applyLateUpdate(PointUpdate update) {
    ServedPoint point = points.get(update.point().number());
    if (point == null
        || update.label() == null
        || !point.isListed()
        || isMeasurement(point)
        || !MonitorEncoder.hasTimeTag(point.getListedType())
        || !point.matchesList(update.type())
        || update.sourceTimeMicros() == 0) {
      return;
    }
    MonitorEncoder.Value event =
        new MonitorEncoder.Value(
            point.address,
            point.getListedType(),
            update.label().rawValue(),
            update.quality().withFlag(Quality.Flag.NOT_TOPICAL));
    sink.addReport(encodeReport(event, update.sourceTimeMicros(), context.wallTime));
    if (!MonitorEncoder.isEventOnly(point.getListedType())) {
      sink.addReport(encodeReport(point.getReport(), 0, context.wallTime));
    }
  }

  void extendDeadline(long timestampMicros, long topicalMillis) {
    long newDeadlineMicros = timestampMicros + topicalMillis * 1000;
    if (topicalMillis > 0 && newDeadlineMicros > deadlineMicros) {
      heartbeatMicros = timestampMicros;
      deadlineMicros = newDeadlineMicros;
      checkDeadline();
    }
  }

  void checkDeadline() {
    boolean hadHeartbeat = hasHeartbeat;
    hasHeartbeat =
        deadlineMicros != 0
            && !context.fleet.mayHaveExpired(group.number, heartbeatMicros, deadlineMicros);
    if (hasHeartbeat != hadHeartbeat && group.isCurrent()) {
      reportDifferences();
    }
  }

  /** A successor's heartbeats do not cover the values of the previous connection. */
  void endGatewayLease() {
    points.values().stream().filter(ServedPoint::hasDeadline).forEach(ServedPoint::markNotTopical);
    deadlineMicros = 0;
    hasHeartbeat = false;
    reportDifferences();
  }

  /**
   * An import can move a program's value without an update, and an unlisted point has none. The
   * snapshot that follows gives each value again.
   */
  void handleListChange() {
    points.values().removeIf(point -> !point.isListed());
    points.values().stream()
        .filter(point -> !point.hasDeadline())
        .forEach(ServedPoint::markNotTopical);
    reportDifferences();
  }

  /** A point that the next snapshot lacks stays not topical. */
  void discardValues() {
    points.values().removeIf(point -> !point.isListed());
    points.values().forEach(ServedPoint::markNotTopical);
    deadlineMicros = 0;
    hasHeartbeat = false;
  }

  /** Reports each point whose state differs from its last report. */
  void reportDifferences() {
    boolean hasReceiver = sink.hasReceiver();
    List<Asdu> reports = new ArrayList<>();
    for (ServedPoint point : polledPoints) {
      if (point.updateReport(isTopical(point))) {
        long sourceTimeMicros = point.takeSourceTime(false);
        if (hasReceiver) {
          reports.add(encodeReport(point.getReport(), sourceTimeMicros, context.wallTime));
        }
      }
    }
    AsduPacker.packAll(reports).forEach(sink::addReport);
  }

  private List<ServedPoint> addListedPoints(Collection<PointDefinition> definitions) {
    List<ServedPoint> polled = new ArrayList<>(definitions.size());
    for (PointDefinition definition : definitions) {
      ServedPoint point = points.computeIfAbsent(definition.address(), ServedPoint::new);
      if (!point.isListed()) {
        point.setListedType(definition.type());
      }
      point.setListedName(definition.name());
      if (!MonitorEncoder.isEventOnly(definition.type())) {
        polled.add(point);
      }
    }
    polled.sort(
        Comparator.comparing(ServedPoint::getListedType).thenComparingInt(point -> point.address));
    return polled;
  }

  private void reportChange(ServedPoint point, boolean isChangeReport, Instant time) {
    boolean isChanged = point.updateReport(isTopical(point));
    if (isChangeReport || (isChanged && !MonitorEncoder.isEventOnly(point.getListedType()))) {
      sink.addReport(encodeReport(point.getReport(), point.takeSourceTime(isChangeReport), time));
    }
  }

  private Asdu encodeReport(MonitorEncoder.Value value, long sourceTimeMicros, Instant substitute) {
    if (sourceTimeMicros == 0) {
      return encoder.encodeChange(value, substitute, TimeTag.Origin.SUBSTITUTED);
    }
    boolean isAmbiguous = value.quality().hasFlag(Quality.Flag.AMBIGUOUS_TIME);
    return encoder.encodeChange(
        value,
        toInstant(sourceTimeMicros),
        isAmbiguous ? TimeTag.Origin.INVALID : TimeTag.Origin.GENUINE);
  }

  private boolean isTopical(ServedPoint point) {
    return group.isCurrent() && (hasHeartbeat || !point.hasDeadline());
  }

  /** A polled value is none, nor the group's notice that a value is no longer topical. */
  private static boolean isChangeReport(PointUpdate update) {
    return update.derivation() == null
        ? !update.quality().hasFlag(Quality.Flag.NOT_TOPICAL)
        : update.derivation().evidence() == Evidence.REPORT;
  }

  private static boolean isMeasurement(ServedPoint point) {
    return point.getListedType().getPointType().isMeasurement();
  }

  private static Instant toInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
