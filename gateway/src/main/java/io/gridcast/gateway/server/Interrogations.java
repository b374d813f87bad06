package io.gridcast.gateway.server;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.AsduPacker;
import io.gridcast.grid.message.PointType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers one master's interrogations. A part is read when the previous one has been sent, and
 * joins its station's changes in their queue, so no value follows a newer one.
 */
final class Interrogations {
  /** About 9 frames, which is the most that delays a change. */
  private static final int POINTS_PER_PART = 256;

  /** A master that switches from another connection may not interrogate, and has missed changes. */
  private static final long BACKGROUND_SCAN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Key(Station station, int cause) {}

  private static final class Scan {
    /** Null for a background scan. */
    final @Nullable Asdu request;

    List<ServedPoint> points = List.of();
    int nextIndex;

    Scan(@Nullable Asdu request) {
      this.request = request;
    }
  }

  private final ServerContext context;
  private final SendQueue queue;
  private final Map<Key, Scan> requestedScans = new LinkedHashMap<>();
  private final Map<Key, Scan> backgroundScans = new LinkedHashMap<>();
  private final long backgroundAtNanos;
  private boolean isPartQueued;

  Interrogations(ServerContext context, SendQueue queue, Collection<Station> stations) {
    this.context = context;
    this.queue = queue;
    backgroundAtNanos = context.nowNanos + BACKGROUND_SCAN_DELAY_NANOS;
    stations.forEach(
        station ->
            backgroundScans.put(new Key(station, Asdu.CAUSE_BACKGROUND_SCAN), new Scan(null)));
  }

  /** Confirms {@code request}, or refuses it while an equal one is being answered. */
  void addRequest(Station station, Asdu request) {
    boolean isGeneral = request.typeId() == Asdu.TYPE_INTERROGATION;
    Asdu own =
        new Asdu(
            request.typeId(),
            1,
            Asdu.CAUSE_ACTIVATION_CONFIRMATION,
            request.originator(),
            station.encoder.commonAddress(),
            request.objects());
    Key key = new Key(station, isGeneral ? Asdu.CAUSE_INTERROGATED : Asdu.CAUSE_COUNTER_REQUEST);
    if (requestedScans.putIfAbsent(key, new Scan(own)) != null) {
      queue.addResponse(own.createRefusal(Asdu.CAUSE_ACTIVATION_CONFIRMATION));
      return;
    }
    // A response could overtake the termination of the previous interrogation.
    queue.addOrdered(own, null);
    if (isGeneral) {
      backgroundScans.remove(new Key(station, Asdu.CAUSE_BACKGROUND_SCAN));
    }
  }

  void queueNextPart() {
    while (!isPartQueued) {
      Map<Key, Scan> scans =
          requestedScans.isEmpty() && context.nowNanos >= backgroundAtNanos
              ? backgroundScans
              : requestedScans;
      if (scans.isEmpty()) {
        return;
      }
      Map.Entry<Key, Scan> first = scans.entrySet().iterator().next();
      List<Asdu> part = readPart(first.getKey(), first.getValue());
      if (first.getValue().nextIndex == first.getValue().points.size()) {
        Asdu request = first.getValue().request;
        if (request != null) {
          part.add(request.withCause(Asdu.CAUSE_ACTIVATION_TERMINATION));
        }
        scans.remove(first.getKey());
      }
      isPartQueued = !part.isEmpty();
      for (int index = 0; index < part.size(); index++) {
        queue.addOrdered(
            part.get(index), index < part.size() - 1 ? null : frameNumber -> isPartQueued = false);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static List<Asdu> readPart(Key key, Scan scan) {
    if (scan.points != key.station().getPolledPoints()) { // A new list starts the scan again.
      scan.points = key.station().getPolledPoints();
      scan.nextIndex = 0;
    }
    int originator = scan.request == null ? 0 : scan.request.originator();
    List<Asdu> values = new ArrayList<>();
    while (scan.nextIndex < scan.points.size() && values.size() < POINTS_PER_PART) {
      ServedPoint point = scan.points.get(scan.nextIndex++);
      boolean isCounter = point.getListedType().getPointType() == PointType.INTEGRATED_TOTAL;
      if (isCounter == (key.cause() == Asdu.CAUSE_COUNTER_REQUEST)) {
        values.add(key.station().encoder.encodePolled(point.getReport(), key.cause(), originator));
      }
    }
    return AsduPacker.packAll(values);
  }
}
