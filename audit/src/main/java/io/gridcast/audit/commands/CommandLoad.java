package io.gridcast.audit.commands;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.client.InvalidCursorException;
import io.gridcast.client.SendOptions;
import io.gridcast.client.StreamCursor;
import io.gridcast.client.StreamStart;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.client.GridEventListener;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.provisioning.bundle.Deployment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One console's commands to 3 substations. Substation 0 names its events. Substation 1 uses only
 * numbers, from a thread that lags. Substation 2 restarts from its cursor, and reports by number
 * from a runtime that has seen no command.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Calls fail in an outage; the state is checked.
final class CommandLoad implements AutoCloseable {
  private static final int SUBSTATION_COUNT = 3;
  private static final int SEND_INTERVAL_MILLIS = 10;
  private static final int LAG_MILLIS = 50;
  private static final int RESTART_INTERVAL_MILLIS = 3000;
  private static final int PAGE_SIZE = 64;
  private static final SendOptions READ_OPTIONS =
      new SendOptions(Duration.ofMinutes(2), Duration.ofMinutes(2), false);

  private final CommandHistory history;
  private final SplittableRandom random;
  private final ClientRuntime runtime = ClientRuntime.start();
  private final ClientRuntime reportingRuntime = ClientRuntime.start();
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final Queue<Runnable> heldReports = new ConcurrentLinkedQueue<>();
  private final AtomicInteger invalidationCount = new AtomicInteger();
  private final AtomicInteger confirmedCount = new AtomicInteger();
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final GridClient console;
  private final GridClient reporter;
  private final ClientBundle restartingBundle;
  private @Nullable GroupClient restartingClient;
  private volatile @Nullable StreamCursor savedCursor;
  private volatile boolean isSending;
  private int lastId;

  /** The cell must be running, since this provisions the clients. */
  CommandLoad(Path directory, CommandHistory history, long seed) throws IOException {
    this.history = history;
    random = new SplittableRandom(seed);
    console = connectClient(directory, ClientId.ofConsole(0));
    GridClient naming = connectClient(directory, ClientId.ofSubstation(0));
    naming.consumeOutbox(new Listener((event, issued) -> scheduleReport(naming, issued, true)));
    GridClient numbering = connectClient(directory, ClientId.ofSubstation(1));
    GroupClient numberingGroup = numbering.getGroupClient();
    numberingGroup.subscribe(
        StreamId.OUTBOX,
        StreamStart.OLDEST,
        new Listener(
            (event, issued) -> {
              scheduleReport(numbering, issued, false);
              runLater(() -> numberingGroup.acknowledge(event.sequence()));
            }));
    restartingBundle = Deployment.openClientBundle(directory, ClientId.ofSubstation(2));
    reporter = new GridClient(reportingRuntime.connect(restartingBundle, 0));
    scheduler.scheduleWithFixedDelay(
        this::restartConsumer, 0, RESTART_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    scheduler.scheduleWithFixedDelay(
        this::sendCommand, 0, SEND_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Sends commands from now on, and returns once {@code count} more are confirmed. */
  void sendCommands(int count, Duration timeout) throws InterruptedException, IOException {
    isSending = true;
    int targetCount = confirmedCount.get() + count;
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (confirmedCount.get() < targetCount) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("count=" + count + " commands were not confirmed in " + timeout);
      }
      Thread.sleep(10);
    }
  }

  /** Returns once every command has an outcome. */
  void stopSending() throws InterruptedException {
    isSending = false;
    CompletableFuture.runAsync(() -> {}, scheduler).join();
    while (pendingCount.get() > 0) {
      Thread.sleep(10);
    }
  }

  /** Removes the reports that the substations have held back, to send them after an outage. */
  List<Runnable> takeHeldReports() {
    List<Runnable> reports = new ArrayList<>();
    for (Runnable report = heldReports.poll(); report != null; report = heldReports.poll()) {
      reports.add(report);
    }
    return reports;
  }

  /** Returns how often a listener was told of a change of history, or its cursor was refused. */
  int getInvalidationCount() {
    return invalidationCount.get();
  }

  int readHistoryNumber() {
    return new GridClient(console.getGroupClient(), READ_OPTIONS)
        .submitQuery(new GridQuery.ReadCommand(0, 0))
        .join()
        .position()
        .historyNumber();
  }

  List<CommandState> readCommands() {
    GridClient reader = new GridClient(console.getGroupClient(), READ_OPTIONS);
    List<Long> bases = history.listNumberBases();
    List<CommandState> commands = new ArrayList<>();
    for (int index = 0; index < SUBSTATION_COUNT; index++) {
      int substation = index;
      List<CommandState> page;
      long firstCount = 1;
      do {
        List<CompletableFuture<Optional<CommandState>>> reads =
            LongStream.range(firstCount, firstCount + PAGE_SIZE)
                .flatMap(count -> bases.stream().mapToLong(base -> base + count))
                .mapToObj(number -> reader.readCommand(substation, number))
                .toList();
        page = reads.stream().flatMap(read -> read.join().stream()).toList();
        commands.addAll(page);
        firstCount += PAGE_SIZE;
      } while (page.size() == PAGE_SIZE);
    }
    return commands;
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
    runtime.close();
    reportingRuntime.close();
  }

  private GridClient connectClient(Path directory, ClientId client) throws IOException {
    return new GridClient(runtime.connect(Deployment.openClientBundle(directory, client), 0));
  }

  private void sendCommand() {
    if (!isSending || pendingCount.get() >= PAGE_SIZE) {
      return;
    }
    int substation = random.nextInt(SUBSTATION_COUNT);
    PointId point = PointId.ofNumber(++lastId);
    Command command =
        new Command(substation, point, Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1)
            .withLifetime(random.nextInt(10) == 0 ? 100 : CommandHistory.LONG_LIFETIME_MILLIS);
    pendingCount.incrementAndGet();
    console
        .submitUpdate(command)
        .thenAccept(
            receipt -> {
              history.recordReceipt(
                  new CommandHistory.Key(
                      substation, receipt.value().commandNumber(), point.toString()),
                  receipt.position().historyNumber());
              confirmedCount.incrementAndGet();
            })
        .whenComplete((result, failure) -> pendingCount.decrementAndGet());
  }

  /** A third of the commands get no report, so that one for another command can reach them. */
  private void scheduleReport(GridClient client, GridEvent.CommandIssued issued, boolean isNamed) {
    CommandHistory.Key key = CommandHistory.Key.create(issued);
    long expiryMicros = isNamed ? issued.expiryMicros() : 0;
    long checksum = isNamed ? issued.computeChecksum() : 0;
    Runnable report =
        () -> {
          history.recordClaim(key);
          client.submitUpdate(new CommandClaim(key.commandNumber(), 0, expiryMicros, checksum));
          client.submitUpdate(
              new CommandResult(
                  key.commandNumber(),
                  CommandResult.Status.SUCCEEDED,
                  key.id(),
                  expiryMicros,
                  checksum));
        };
    switch (Integer.parseInt(key.id()) % 3) {
      case 0 -> runLater(report);
      case 1 -> heldReports.add(report);
      default -> {}
    }
  }

  private void runLater(Runnable task) {
    scheduler.schedule(task, LAG_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void restartConsumer() {
    if (restartingClient != null) {
      restartingClient.close();
    }
    restartingClient = runtime.connect(restartingBundle, 0);
    StreamCursor start = savedCursor;
    restartingClient
        .consumeOutbox(
            start == null ? StreamStart.OLDEST : StreamStart.at(start), new CursorListener())
        .getTermination()
        .whenComplete(
            (result, failure) -> {
              if (failure != null && failure.getCause() instanceof InvalidCursorException) {
                invalidationCount.incrementAndGet();
                savedCursor = null;
              }
            });
  }

  private class Listener implements GridEventListener {
    private final BiConsumer<Event, GridEvent.CommandIssued> handler;

    Listener(BiConsumer<Event, GridEvent.CommandIssued> handler) {
      this.handler = handler;
    }

    @Override
    public void onGridEvent(Event event, GridEvent content) {
      GridEvent.CommandIssued issued = (GridEvent.CommandIssued) content;
      history.recordDelivery(CommandHistory.Key.create(issued));
      handler.accept(event, issued);
    }

    @Override
    public void onExpired(Event event) {
      onEvent(event);
    }

    @Override
    public void onGap(long firstMissing, long nextSequence) {}

    @Override
    public void onHistoryChange(StreamCursor cursor) {
      invalidationCount.incrementAndGet();
    }
  }

  private final class CursorListener extends Listener {
    private @Nullable StreamCursor start;

    CursorListener() {
      super((event, issued) -> scheduleReport(reporter, issued, false));
    }

    @Override
    public void onStart(StreamCursor cursor) {
      start = cursor;
    }

    @Override
    public void onHistoryChange(StreamCursor cursor) {
      super.onHistoryChange(cursor);
      start = cursor;
    }

    @Override
    public void onGridEvent(Event event, GridEvent content) {
      super.onGridEvent(event, content);
      savedCursor = start == null ? null : start.advancePast(event);
    }
  }
}
