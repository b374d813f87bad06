package io.gridcast.gateway.server;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.grid.client.FleetEvent;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.PointDefinition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Offers the listed points of a console's groups to IEC 104 masters. It has no socket, thread or
 * clock, and one thread makes all calls.
 */
public final class ServerCore {
  public static final long TICK_MILLIS = 25;
  public static final int MAX_CONNECTION_COUNT = 16;

  /** Until then, a master would be told that the missing common addresses are unknown. */
  private static final long MAX_START_NANOS = TimeUnit.SECONDS.toNanos(120);

  private final ServerContext context;
  private final CommandRelay relay;
  private final Map<Integer, GroupMirror> groups = new TreeMap<>();

  /** The served ones, by common address. */
  private final Map<Integer, Station> stations = new TreeMap<>();

  private final List<MasterConnection> connections = new ArrayList<>();
  private final long startNanos;
  private long tickAtNanos = Long.MIN_VALUE;

  /** {@code coreExecutor} runs a task later, on the thread that calls this core. */
  public ServerCore(
      ServerSettings settings,
      FleetPort fleet,
      Executor coreExecutor,
      Consumer<String> log,
      long nowNanos) {
    context = new ServerContext(settings, fleet, coreExecutor, log);
    context.nowNanos = nowNanos;
    startNanos = nowNanos;
    relay = new CommandRelay(context);
    GroupListener listener = new GroupListener();
    fleet
        .listGroups()
        .forEach(group -> groups.put(group, new GroupMirror(group, context, listener)));
    fleet.followGroups(fleet.listGroups());
  }

  /** Returns whether each group has been current, or is unreachable. */
  public boolean hasStarted() {
    return context.nowNanos - startNanos >= MAX_START_NANOS
        || groups.values().stream().allMatch(GroupMirror::hasStarted);
  }

  public int getStationCount() {
    return stations.size();
  }

  public void handleEvent(FleetEvent event) {
    Objects.requireNonNull(groups.get(event.group())).handleEvent(event);
  }

  /** Returns null, and logs that, if there are too many. The history shows {@code name}. */
  public @Nullable MasterConnection acceptConnection(String name) {
    connections.removeIf(MasterConnection::isClosed);
    if (connections.size() >= MAX_CONNECTION_COUNT) {
      logRefusal(name, "maxConnectionCount=" + MAX_CONNECTION_COUNT);
      return null;
    }
    MasterConnection connection =
        new MasterConnection(
            name, context, link -> new MasterSession(name, context, link, stations, relay));
    connections.add(connection);
    context.log.writeNotice(name + ": connected");
    return connection;
  }

  public void logRefusal(String name, String reason) {
    context.log.writeNotice(name + ": connection refused: " + reason);
  }

  /** Call it at least each tick, and between a read and the use of its bytes. */
  public void advanceTime(long nowNanos, Instant wallTime) {
    long elapsedMicros = (nowNanos - context.nowNanos) / 1000;
    context.nowNanos = nowNanos;
    context.wallTime = wallTime;
    if (elapsedMicros > GroupMirror.MAX_LAG_MICROS) {
      // A command may have waited in a socket, and no event says that the values are old.
      String reason = "this process has paused for " + elapsedMicros / 1000 + " ms";
      connections.forEach(connection -> connection.close(reason));
      groups.values().forEach(group -> group.markOutdated(reason));
    }
    if (nowNanos >= tickAtNanos) {
      tickAtNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS);
      connections.removeIf(MasterConnection::isClosed);
      groups.values().forEach(GroupMirror::advanceTime);
      if (!groups.values().stream().allMatch(GroupMirror::isCurrent)) {
        relay.markListsUncertain();
      }
      relay.advanceTime();
      connections.forEach(MasterConnection::checkTimers);
    }
  }

  private final class GroupListener implements GroupMirror.Listener {
    @Override
    public boolean hasReceiver() {
      return connections.stream().anyMatch(MasterConnection::isStarted);
    }

    @Override
    public void addReport(Asdu report) {
      for (MasterConnection connection : connections) {
        connection.addReport(report);
      }
    }

    @Override
    public void onList(Station station, List<PointDefinition> definitions) {
      Station previous = stations.get(station.encoder.commonAddress());
      if (previous != null && !previous.equals(station) && !definitions.isEmpty()) {
        previous.applyList(List.of()); // The substation was assigned to another group.
      }
      station.applyList(definitions);
      if (station.isServed()) {
        stations.put(station.encoder.commonAddress(), station);
      } else if (stations.remove(station.encoder.commonAddress(), station)) {
        relay.addRemovedStation(station);
      }
    }

    @Override
    public void onCommandResult(int substation, CommandResult result) {
      relay.handleStreamResult(substation, result);
    }
  }
}
