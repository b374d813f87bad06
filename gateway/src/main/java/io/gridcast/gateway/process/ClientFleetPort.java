package io.gridcast.gateway.process;

import io.gridcast.client.RevokedException;
import io.gridcast.gateway.GatewayLog;
import io.gridcast.gateway.server.FleetPort;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.grid.client.FleetCursor;
import io.gridcast.grid.client.FleetEvent;
import io.gridcast.grid.client.FleetListener;
import io.gridcast.grid.client.FleetSelection;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.client.PointListClient;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.KeyedCommand;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointListStatus;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.RelayedCommand;
import io.gridcast.protocol.StreamId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a server's core to a {@link FleetClient}. Only the core's thread calls it. */
final class ClientFleetPort implements FleetPort, AutoCloseable {
  /** Beyond it, the streams wait for the core. */
  private static final int MAX_QUEUED_EVENTS = 4096;

  private final FleetClient fleet;
  private final Executor coreExecutor;
  private final Consumer<FleetEvent> eventHandler;
  private final Map<Integer, GridClient> clients = new HashMap<>();
  private final Map<Integer, Follower> followers = new HashMap<>();
  private final Semaphore eventPermits = new Semaphore(MAX_QUEUED_EVENTS);

  ClientFleetPort(FleetClient fleet, Executor coreExecutor, Consumer<FleetEvent> eventHandler) {
    this.fleet = fleet;
    this.coreExecutor = coreExecutor;
    this.eventHandler = eventHandler;
    // A subscription has connections of its own, so no backlog of events delays a command.
    fleet.listGroups().forEach(group -> clients.put(group, fleet.getGridClient(group)));
  }

  @Override
  public Set<Integer> listGroups() {
    return clients.keySet();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Each outcome reaches the core's thread.
  public void followGroups(Set<Integer> groups) {
    Follower follower = new Follower();
    groups.forEach(group -> followers.put(group, follower));
    FleetSelection selection =
        new FleetSelection(StreamId.GROUP, groups, PointFilter.ALL, true, false);
    fleet
        .subscribe(selection, FleetCursor.START, follower)
        .getTermination()
        .whenComplete((unused, failure) -> coreExecutor.execute(() -> follower.handleEnd(failure)));
  }

  @Override
  public long getReachedSequence(int group) {
    Follower follower = followers.get(group);
    return follower == null ? 0 : follower.appliedCursor.getNextSequence(group);
  }

  @Override
  public boolean mayHaveExpired(int group, long issuedMicros, long expiryMicros) {
    return getClient(group).getGroupClient().mayHaveExpired(issuedMicros, expiryMicros);
  }

  @Override
  public CompletableFuture<Long> readNextSequence(int group) {
    GridClient grid = getClient(group);
    return grid.getGroupClient().readNextSequence(StreamId.GROUP, grid.getSendOptions());
  }

  @Override
  public CompletableFuture<List<PointListStatus>> listRevisions(int group) {
    return getClient(group).readList(new GridQuery.ListPointLists(PointRange.ALL));
  }

  @Override
  public CompletableFuture<PointListClient.Snapshot> readPointList(int group, int substation) {
    return new PointListClient(getClient(group)).readPointList(substation);
  }

  @Override
  public CompletableFuture<KeyedCommand.Receipt> sendCommand(int group, RelayedCommand command) {
    return getClient(group).sendRelayedCommand(command);
  }

  @Override
  public CompletableFuture<Optional<CommandState>> readCommand(
      int group, int substation, Command.Receipt receipt) {
    return getClient(group).readCommand(substation, receipt);
  }

  /** Lets the subscriptions' threads run until the caller closes the fleet. */
  @Override
  public void close() {
    eventPermits.release(Integer.MAX_VALUE / 2);
  }

  private GridClient getClient(int group) {
    return Objects.requireNonNull(clients.get(group));
  }

  private final class Follower implements FleetListener {
    private FleetCursor appliedCursor = FleetCursor.START;

    @Override
    public void onEvent(FleetEvent event, FleetCursor cursor) {
      postEvent(event, cursor);
    }

    @Override
    public void onProgress(FleetCursor cursor) {
      postEvent(null, cursor);
    }

    private void postEvent(@Nullable FleetEvent event, FleetCursor cursor) {
      eventPermits.acquireUninterruptibly();
      coreExecutor.execute(
          () -> {
            eventPermits.release();
            appliedCursor = cursor;
            if (event != null) {
              deliverEvent(event);
            }
          });
    }

    private void deliverEvent(FleetEvent event) {
      if (equals(followers.get(event.group()))) {
        if (event instanceof FleetEvent.Failure) {
          followers.remove(event.group());
        }
        eventHandler.accept(event);
      }
    }

    private void handleEnd(@Nullable Throwable failure) {
      if (failure != null && failure.getCause() instanceof RevokedException revocation) {
        throw revocation;
      }
      String reason = failure == null ? "closed" : GatewayLog.describeFailure(failure);
      listGroups().forEach(group -> deliverEvent(new FleetEvent.Failure(group, reason)));
    }
  }
}
