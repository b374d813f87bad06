package io.gridcast.gateway.server;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.MalformedDataException;
import io.gridcast.grid.client.FleetEvent;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.ConnectionStatus;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.LateUpdate;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointListStatus;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.protocol.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Applies one group's stream to its stations, and decides whether their values are current. They
 * become so once the snapshot and the lists are complete, and the stream has promptly reached an
 * end that was read afterwards.
 */
final class GroupMirror {
  /** As for a gateway's heartbeats. */
  static final long MAX_LAG_MICROS = 4_000_000;

  /** Half of the above, so that a steady lag does not alternate the quality. */
  private static final long CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long REFOLLOW_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long NEVER = Long.MAX_VALUE;

  /** Receives what concerns the whole server. */
  interface Listener extends ReportSink {
    void onList(Station station, List<PointDefinition> definitions);

    void onCommandResult(int substation, CommandResult result);
  }

  final int number;
  private final ServerContext context;
  private final Listener listener;
  private final ListLoader lists;
  private final Map<Integer, Station> stations = new HashMap<>();
  private boolean hasSnapshot;
  private boolean isReachable = true;
  private boolean isCurrent;
  private boolean wasCurrent;
  private long refollowAtNanos = NEVER;
  private long lastEventMicros;
  private long historyChangeNanos = ServerContext.NO_EVENT;

  /** A new history replays its retained events. The masters may have had those up to this time. */
  private long replayedMicros;

  // The last read of the stream's end.
  private long probeCount;
  private long probeDeadlineNanos = Long.MIN_VALUE;
  private long probedSequence = NEVER;

  GroupMirror(int number, ServerContext context, Listener listener) {
    this.number = number;
    this.context = context;
    this.listener = listener;
    lists = new ListLoader(number, context, this::applyList);
  }

  boolean isCurrent() {
    return isCurrent;
  }

  /** Returns whether the server's start need no longer wait for this group. */
  boolean hasStarted() {
    return wasCurrent || !isReachable;
  }

  /** Returns whether an execute may repeat one that only an earlier history has. */
  boolean mayHaveLostExecute(long timeTagMicros) {
    return context.mayRepeatFromBefore(historyChangeNanos, timeTagMicros);
  }

  void handleEvent(FleetEvent event) {
    if (event instanceof FleetEvent.Change change) {
      applyChange(change.event());
    } else if (event instanceof FleetEvent.Point entry) {
      getStation(entry.point().substation()).applySnapshotPoint(entry);
    } else if (event instanceof FleetEvent.SnapshotEnd) {
      hasSnapshot = true;
      lists.requestCheck();
    } else if (event instanceof FleetEvent.Gap) {
      discardValues("the stream has a gap");
    } else if (event instanceof FleetEvent.HistoryChange) {
      replayedMicros = lastEventMicros;
      historyChangeNanos = context.nowNanos;
      lists.discardRevisions();
      discardValues("its history has changed");
    } else if (event instanceof FleetEvent.Unreachable outage) {
      isReachable = false;
      markOutdated("it is unreachable: " + outage.reason());
    } else if (event instanceof FleetEvent.Reachable) {
      isReachable = true;
    } else if (event instanceof FleetEvent.Failure failure) {
      isReachable = false;
      refollowAtNanos = context.nowNanos + REFOLLOW_DELAY_NANOS;
      lists.discardRevisions();
      discardValues("its stream has failed: " + failure.reason());
    }
  }

  void advanceTime() {
    if (context.nowNanos >= refollowAtNanos) {
      refollowAtNanos = NEVER;
      isReachable = true; // The new subscription reports its own outage.
      context.fleet.followGroups(Set.of(number));
    }
    lists.advanceTime();
    stations.values().forEach(Station::checkDeadline);
    if (isCurrent || !hasSnapshot || !isReachable || !lists.isIdle()) {
      return;
    }
    if (context.nowNanos >= probeDeadlineNanos) {
      probeStreamEnd();
    } else if (context.fleet.getReachedSequence(number) >= probedSequence) {
      if (wasCurrent) {
        context.log.writeLine("group " + number + " is current again");
      }
      isCurrent = true;
      wasCurrent = true;
      stations.values().forEach(Station::reportDifferences);
    }
  }

  void markOutdated(String reason) {
    probeCount++;
    probeDeadlineNanos = Long.MIN_VALUE;
    String line = "group " + number + " is not topical, since " + reason;
    if (isCurrent) {
      isCurrent = false;
      context.log.writeLine(line);
      stations.values().forEach(Station::reportDifferences);
    } else {
      context.log.writeNotice(line);
    }
  }

  private void probeStreamEnd() {
    long probeNumber = ++probeCount;
    probeDeadlineNanos = context.nowNanos + CATCH_UP_NANOS;
    probedSequence = NEVER;
    long reachedSequence = context.fleet.getReachedSequence(number);
    context.handleOutcome(
        context.fleet.readNextSequence(number),
        sequence -> {
          if (sequence < reachedSequence) { // The stream has yet to report its new history.
            historyChangeNanos = context.nowNanos;
          } else if (probeNumber == probeCount) {
            probedSequence = sequence;
          }
        },
        failure -> {}); // The next probe follows at the deadline.
  }

  private void discardValues(String reason) {
    hasSnapshot = false;
    markOutdated(reason);
    stations.values().forEach(Station::discardValues);
  }

  private void applyChange(Event event) {
    long timestampMicros = event.timestampMicros();
    lastEventMicros = Math.max(lastEventMicros, timestampMicros);
    if (isCurrent
        && context.fleet.mayHaveExpired(
            number, timestampMicros, timestampMicros + MAX_LAG_MICROS)) {
      markOutdated("its stream is over 4 s behind");
    }
    ClientId sender = event.sender();
    if (sender == null || event.kind() != Event.Kind.UPDATE) {
      return;
    }
    GridUpdate<?> update;
    try {
      update = GridUpdate.decode(event.payload());
    } catch (MalformedDataException e) { // The application has further messages.
      return;
    }
    if (update instanceof PointListStatus status && status.isChanged()) {
      getStation(status.substation()).handleListChange();
      lists.requestCheck();
    } else if (sender.role() == Role.SUBSTATION) {
      applyUpdate(getStation(sender.index()), update, timestampMicros);
    }
  }

  private void applyUpdate(Station station, GridUpdate<?> update, long timestampMicros) {
    boolean isNew = isCurrent || timestampMicros > replayedMicros;
    if (update instanceof PointUpdate change) {
      station.applyUpdate(change, timestampMicros, isNew);
    } else if (update instanceof LateUpdate late && isNew) {
      station.applyLateUpdate(late.update());
    } else if (update instanceof CommandResult result) {
      listener.onCommandResult(station.substation, result);
    } else if (update instanceof ConnectionStatus status) {
      switch (status.leaseEffect()) {
        case RENEW -> station.extendDeadline(timestampMicros, status.topicalMillis());
        case RELEASE -> station.endGatewayLease();
        case NONE -> {}
      }
    } else if (update instanceof GatewayLeaseUpdate lease
        && (lease.action() == GatewayLeaseUpdate.Action.ACQUIRE
            || lease.action() == GatewayLeaseUpdate.Action.RELEASE)) {
      station.endGatewayLease();
    }
  }

  private void applyList(int substation, List<PointDefinition> definitions) {
    listener.onList(getStation(substation), definitions);
  }

  private Station getStation(int substation) {
    return stations.computeIfAbsent(
        substation, unused -> new Station(substation, this, context, listener));
  }
}
