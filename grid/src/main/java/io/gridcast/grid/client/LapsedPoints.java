package io.gridcast.grid.client;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.MalformedDataException;
import io.gridcast.grid.message.ConnectionStatus;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.SnapshotPoint;
import io.gridcast.grid.message.SubstationPoint;
import io.gridcast.protocol.Event;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The snapshot's points whose gateway had missed its heartbeats. They are given as not topical, as
 * a read shows them. No update clears that flag, so they are given again after the next heartbeat.
 */
final class LapsedPoints {
  /** By substation, without the flag. No value is empty. */
  private final Map<Integer, Map<PointId, SubstationPoint>> points = new HashMap<>();

  /** Returns the point with the quality of a read, and keeps it if its deadline has passed. */
  SubstationPoint applyDeadline(SnapshotPoint entry) {
    SubstationPoint point = entry.point();
    if (!entry.hasDeadline() || entry.topicalMillis() > 0) {
      return point;
    }
    PointState state = point.state();
    points
        .computeIfAbsent(point.substation(), unused -> new LinkedHashMap<>())
        .put(state.point(), point);
    return new SubstationPoint(
        point.substation(), state.withQuality(state.quality().withFlag(Quality.Flag.NOT_TOPICAL)));
  }

  /** Removes the points that {@code event} concerns, and returns those that it makes topical. */
  List<SnapshotPoint> applyEvent(Event event) {
    ClientId sender = event.sender();
    if (sender == null || sender.role() != Role.SUBSTATION || event.kind() != Event.Kind.UPDATE) {
      return List.of();
    }
    Map<PointId, SubstationPoint> lapsed = points.get(sender.index());
    if (lapsed == null) {
      return List.of();
    }
    GridUpdate<?> update;
    try {
      update = GridUpdate.decode(event.payload());
    } catch (MalformedDataException e) { // The application has further messages.
      return List.of();
    }
    if (update instanceof PointUpdate change) {
      lapsed.remove(change.point());
      if (lapsed.isEmpty()) {
        points.remove(sender.index());
      }
    } else if (update instanceof GatewayLeaseUpdate lease
        && (lease.action() == GatewayLeaseUpdate.Action.ACQUIRE
            || lease.action() == GatewayLeaseUpdate.Action.RELEASE)) {
      points.remove(sender.index()); // A successor's heartbeat does not cover them.
    } else if (update instanceof ConnectionStatus status) {
      if (status.leaseEffect() == ConnectionStatus.LeaseEffect.RELEASE) {
        points.remove(sender.index());
      } else if (status.leaseEffect() == ConnectionStatus.LeaseEffect.RENEW
          && status.topicalMillis() > 0) {
        points.remove(sender.index());
        long deadlineMicros = event.timestampMicros() + status.topicalMillis() * 1000L;
        return lapsed.values().stream()
            .map(
                point ->
                    new SnapshotPoint(
                        point, true, (deadlineMicros - point.state().timestampMicros()) / 1000))
            .toList();
      }
    }
    return List.of();
  }

  boolean isEmpty() {
    return points.isEmpty();
  }

  void removeAll() {
    points.clear();
  }
}
