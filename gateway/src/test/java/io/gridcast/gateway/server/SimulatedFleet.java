package io.gridcast.gateway.server;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Role;
import io.gridcast.client.Rejections;
import io.gridcast.gateway.iec104.LinkParameters;
import io.gridcast.grid.application.InMemoryGroup;
import io.gridcast.grid.client.FleetEvent;
import io.gridcast.grid.client.PointListClient;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.KeyedCommand;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointList;
import io.gridcast.grid.message.PointListPage;
import io.gridcast.grid.message.PointListStatus;
import io.gridcast.grid.message.PointListUpdate;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.RelayedCommand;
import io.gridcast.grid.message.SnapshotPoint;
import io.gridcast.protocol.Event;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** One in-memory group with the real application, its servers, and a simulated clock. */
public final class SimulatedFleet {
  private static final ClientId ADMINISTRATOR = new ClientId(Role.ADMINISTRATOR, 0);

  InMemoryGroup group = new InMemoryGroup();
  int reassignedSubstation = -1;
  private final List<Server> servers = new ArrayList<>();
  private long nextSequence = 1;
  private long nowNanos;

  /** A server of one console. */
  public final class Server implements FleetPort {
    final ServerCore core;
    final List<String> log = new ArrayList<>();
    final Queue<FleetEvent> stream = new ArrayDeque<>();
    boolean isStreamHeld;
    long reachedSequence;
    RuntimeException commandFailure;
    private final ClientId console;
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    private Server(int console, ServerSettings settings) {
      this.console = ClientId.ofConsole(console);
      core = new ServerCore(settings, this, tasks::add, log::add, nowNanos);
    }

    public ServerCore getCore() {
      return core;
    }

    @Override
    public Set<Integer> listGroups() {
      return Set.of(0);
    }

    @Override
    public void followGroups(Set<Integer> groups) {
      reachedSequence = nextSequence;
      for (PointRange range = PointRange.ALL; range != null; ) {
        var page = group.answerQuery(console, new GridQuery.ScanSnapshot(range, PointFilter.ALL));
        for (SnapshotPoint entry : page.entries()) {
          stream.add(
              new FleetEvent.Point(0, entry.point(), entry.hasDeadline(), entry.topicalMillis()));
        }
        range = page.remainder();
      }
      stream.add(new FleetEvent.SnapshotEnd(0));
    }

    @Override
    public long getReachedSequence(int groupNumber) {
      return reachedSequence;
    }

    @Override
    public boolean mayHaveExpired(int groupNumber, long issuedMicros, long expiryMicros) {
      return getMicros() > expiryMicros;
    }

    @Override
    public CompletableFuture<Long> readNextSequence(int groupNumber) {
      return CompletableFuture.completedFuture(nextSequence);
    }

    @Override
    public CompletableFuture<List<PointListStatus>> listRevisions(int groupNumber) {
      return CompletableFuture.completedFuture(
          group.answerQuery(console, new GridQuery.ListPointLists(PointRange.ALL)).entries());
    }

    @Override
    public CompletableFuture<PointListClient.Snapshot> readPointList(
        int groupNumber, int substation) {
      if (substation == reassignedSubstation) {
        return CompletableFuture.failedFuture(
            new CompletionException(Rejections.createRejection("it is not provisioned")));
      }
      List<PointDefinition> definitions = new ArrayList<>();
      PointListPage page;
      do {
        int address =
            definitions.isEmpty() ? -1 : definitions.get(definitions.size() - 1).address();
        page = group.answerQuery(console, new GridQuery.ReadPointList(substation, address));
        definitions.addAll(page.definitions());
      } while (definitions.size() < page.pointCount());
      return CompletableFuture.completedFuture(
          new PointListClient.Snapshot(substation, page.revision(), new PointList(definitions)));
    }

    @Override
    public CompletableFuture<KeyedCommand.Receipt> sendCommand(
        int groupNumber, RelayedCommand command) {
      try {
        KeyedCommand.Receipt receipt = applyUpdate(console, command);
        return commandFailure == null
            ? CompletableFuture.completedFuture(receipt)
            : CompletableFuture.failedFuture(commandFailure);
      } catch (RejectedMessageException e) {
        return CompletableFuture.failedFuture(Rejections.createRejection(e.getMessage()));
      }
    }

    @Override
    public CompletableFuture<Optional<CommandState>> readCommand(
        int groupNumber, int substation, Command.Receipt receipt) {
      return CompletableFuture.completedFuture(
          group
              .answerQuery(console, new GridQuery.ReadCommand(substation, receipt.commandNumber()))
              .filter(receipt::matchesCommand));
    }

    void deliverEvent() {
      FleetEvent event = stream.remove();
      if (event instanceof FleetEvent.Change change) {
        reachedSequence = change.event().sequence() + 1;
      }
      core.handleEvent(event);
    }

    private void runTasks() {
      core.advanceTime(nowNanos, Instant.EPOCH.plus(getMicros(), ChronoUnit.MICROS));
      while (!tasks.isEmpty() || (!isStreamHeld && !stream.isEmpty())) {
        if (tasks.isEmpty()) {
          deliverEvent();
        } else {
          tasks.remove().run();
        }
      }
    }
  }

  public static ServerSettings createSettings(
      boolean allowsCommands, Map<Integer, Integer> addresses) {
    return new ServerSettings(
        LinkParameters.DEFAULT,
        ZoneOffset.UTC,
        addresses,
        allowsCommands,
        Duration.ofSeconds(10),
        Duration.ofSeconds(30));
  }

  public Server startServer(int console, ServerSettings settings) {
    Server server = new Server(console, settings);
    servers.add(server);
    while (!server.core.hasStarted()) {
      advanceTime(ServerCore.TICK_MILLIS);
    }
    return server;
  }

  public void importList(int substation, List<PointDefinition> definitions) {
    sweepList(substation, applyUpdate(ADMINISTRATOR, new PointListUpdate.Begin(substation, 1)));
    for (int index = 0; index < definitions.size(); index += 500) {
      List<PointDefinition> part =
          definitions.subList(index, Math.min(definitions.size(), index + 500));
      applyUpdate(ADMINISTRATOR, new PointListUpdate.Stage(substation, 1, index, part));
    }
    sweepList(
        substation,
        applyUpdate(
            ADMINISTRATOR, new PointListUpdate.Activate(substation, 1, definitions.size(), "")));
    servers.forEach(server -> server.followGroups(Set.of(0))); // An import restarts each snapshot.
  }

  /** Advances the clocks in one step, and lets each server handle what is due. */
  public void advanceTime(long deltaMillis) {
    nowNanos += deltaMillis * 1_000_000;
    group.advanceTime(deltaMillis * 1000);
    servers.forEach(Server::runTasks);
  }

  long getMicros() {
    return group.advanceTime(0);
  }

  <R> R applyUpdate(ClientId sender, GridUpdate<R> update) {
    int firstIndex = group.getGroupStream().size();
    R receipt = group.applyUpdate(sender, update);
    group.getGroupStream().stream().skip(firstIndex).forEach(each -> appendEvent(sender, each));
    return receipt;
  }

  void appendEvent(ClientId sender, GridUpdate<?> update) {
    Event event =
        new Event(
            nextSequence++,
            1,
            getMicros(),
            Long.MAX_VALUE,
            Event.Kind.UPDATE,
            "",
            sender,
            update.encode());
    servers.forEach(server -> server.stream.add(new FleetEvent.Change(0, event, false)));
  }

  /**
   * Starts an empty history. {@code writer} fills it, and the servers then get that as a replay.
   */
  void replaceHistory(Runnable writer) {
    servers.forEach(server -> server.stream.add(new FleetEvent.HistoryChange(0)));
    long nowMicros = getMicros();
    group = new InMemoryGroup();
    nextSequence = 1;
    writer.run();
    group.advanceTime(nowMicros - getMicros());
    servers.forEach(server -> server.followGroups(Set.of(0)));
  }

  private void sweepList(int substation, PointListUpdate.Receipt receipt) {
    for (boolean needsSweep = receipt.needsSweep(); needsSweep; ) {
      needsSweep = applyUpdate(ADMINISTRATOR, new PointListUpdate.Sweep(substation)).needsSweep();
    }
  }
}
