package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.HistoryChangedException;
import io.gridcast.client.RejectedException;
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
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients that hold commands, cursors and pages of a real cell through an outage of all hosts. */
@Timeout(240)
class HistoryChangeIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final SendOptions OPTIONS = new SendOptions(TIMEOUT, TIMEOUT, false);
  private static final int POINT_COUNT = 300;

  private enum Outage {
    RESTART,
    RESTORE,
    FORMAT
  }

  @TempDir static Path directory;
  private static LocalCell cell;

  private final ClientRuntime runtime = ClientRuntime.start();
  private final ScheduledExecutorService load = Executors.newScheduledThreadPool(2);
  private final Set<PointId> deliveredPoints = ConcurrentHashMap.newKeySet();
  private Future<?> sender;

  @BeforeAll
  static void startCellFromBackup() throws Exception {
    cell = LocalCell.startNew(directory.resolve("cell"), 1, TIMEOUT);
    cell.close();
    for (HostBundle host : cell.getDeployment().getHostBundles()) {
      FileTrees.copyTree(host.getWormholeDataDirectory(), getBackup(host, "log"));
      FileTrees.copyTree(host.getReplicasDirectory(), getBackup(host, "replicas"));
    }
    startCell();
  }

  @AfterAll
  static void stopCell() throws IOException {
    cell.close();
  }

  @AfterEach
  void stopClients() {
    load.shutdownNow();
    runtime.close();
  }

  @ParameterizedTest
  @EnumSource
  void numberNeverNamesAnotherCommand(Outage outage) throws Exception {
    if (outage == Outage.FORMAT) { // The restore has given the numbers a base.
      restartCell(outage);
    }
    int substation = outage.ordinal();
    int loadedSubstation = 10 + substation;
    GridClient console = connectClient(runtime, ClientId.ofConsole(0));
    startLoad(console, loadedSubstation);
    GridClient worker = connectClient(runtime, ClientId.ofSubstation(substation));
    GridClient publisher = connectClient(runtime, ClientId.ofSubstation(substation));
    IntStream.range(0, POINT_COUNT)
        .mapToObj(point -> publisher.publishPoint(PointId.ofNumber(point), 1))
        .toList()
        .forEach(CompletableFuture::join);
    CommandRun waiter = startCommand("command breaker off --wait --expiry 600", substation);
    String watch = "watch --count 1 --cursor " + directory.resolve(outage + ".cursor");
    startCommand(watch, substation).expectExitCode(0);
    BlockingQueue<GridEvent> commands = subscribeToCommands(worker);
    GridEvent.CommandIssued breaker = (GridEvent.CommandIssued) commands.take();
    BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    long numberBase;
    try (ClientRuntime slowRuntime = ClientRuntime.start(1, callbacks::add)) {
      GridClient reader = connectClient(slowRuntime, ClientId.ofConsole(1));
      callbacks.take().run(); // The client is ready.
      CompletableFuture<List<PointState>> points = reader.listPoints(substation);
      Runnable firstPage = callbacks.take();

      restartCell(outage);
      Command.Receipt receipt = sendNewCommand(substation);
      numberBase = receipt.commandNumber() / 1_000_000 * 1_000_000;
      GridEvent.CommandIssued earthSwitch = (GridEvent.CommandIssued) commands.take();
      firstPage.run();
      while (!points.isDone()) {
        callbacks.take().run();
      }

      if (outage == Outage.RESTART) {
        assertThat(points.join()).hasSize(POINT_COUNT);
        assertThat(worker.submitUpdate(new CommandClaim(1)).join().value().status())
            .isIn(CommandClaim.Status.GRANTED, CommandClaim.Status.ALREADY_CLAIMED);
        publisher.submitUpdate(new CommandResult(1, CommandResult.Status.SUCCEEDED, "")).join();
        assertThat(startCommand(watch, substation).expectExitCode(0).getLines().get(0))
            .contains("earth-switch");
        waiter.expectExitCode(0);
      } else {
        assertThat(receipt.commandNumber()).isEqualTo(numberBase + breaker.commandNumber());
        assertThat(numberBase > 0).isEqualTo(outage == Outage.RESTORE);
        assertThatThrownBy(points::join).hasCauseInstanceOf(HistoryChangedException.class);
        List.of(worker, publisher).forEach(client -> assertClaimsFail(client, breaker, outage));
        GridClient newProcess = connectClient(slowRuntime, ClientId.ofSubstation(substation));
        CompletableFuture<?> claim = newProcess.submitUpdate(new CommandClaim(1));
        while (!claim.isDone()) {
          callbacks.take().run();
        }
        assertThatThrownBy(claim::join).hasCauseInstanceOf(RejectedException.class);
        assertThat(startCommand(watch + " --acknowledge", substation).expectExitCode(2).getLines())
            .isEmpty();
        assertThat(startCommand("watch --count 1", substation).expectExitCode(0).getLines().get(0))
            .contains("earth-switch");
        assertThat(worker.submitUpdate(new CommandClaim(earthSwitch)).join().value().status())
            .isEqualTo(CommandClaim.Status.GRANTED);
        worker
            .submitUpdate(new CommandResult(earthSwitch, CommandResult.Status.SUCCEEDED, ""))
            .join();
        waiter.expectExitCode(2);
      }
    }
    checkLoad(loadedSubstation, numberBase);
  }

  /** A restore raises the base of the numbers, whereas a format repeats them. */
  private static void assertClaimsFail(
      GridClient client, GridEvent.CommandIssued withdrawn, Outage outage) {
    assertThatThrownBy(client.submitUpdate(new CommandClaim(withdrawn.commandNumber()))::join)
        .hasCauseInstanceOf(
            outage == Outage.FORMAT ? HistoryChangedException.class : RejectedException.class);
    assertThatThrownBy(client.submitUpdate(new CommandClaim(withdrawn))::join)
        .hasCauseInstanceOf(RejectedException.class);
  }

  private void restartCell(Outage outage) throws Exception {
    cell.close();
    applyOutage(outage);
    startCell();
  }

  @Test
  void waitingCommandOutlastsFailedPollsAndNeverSaysNotSent() throws Exception {
    CommandRun waiter;
    do { // On a loaded machine the command itself can time out.
      waiter =
          new CommandRun(
              "command 1 on --wait --expiry 5 --timeout 3 --substation 20 --dir",
              directory.resolve("cell").toString());
      while (waiter.getLines().isEmpty() && waiter.getErrors().isEmpty()) {
        Thread.sleep(10);
      }
    } while (waiter.getLines().isEmpty());
    cell.close();
    try {
      assertThat(waiter.expectExitCode(1).getErrors()).contains("status=unknown");
    } finally {
      startCell();
    }
  }

  private static BlockingQueue<GridEvent> subscribeToCommands(GridClient worker) {
    BlockingQueue<GridEvent> commands = new LinkedBlockingQueue<>();
    worker
        .getGroupClient()
        .subscribe(
            StreamId.OUTBOX,
            StreamStart.OLDEST,
            new GridEventListener() {
              @Override
              public void onGridEvent(Event event, GridEvent content) {
                commands.add(content);
              }

              @Override
              public void onHistoryChange(StreamCursor cursor) {}

              @Override
              public void onGap(long firstMissing, long nextSequence) {}
            });
    return commands;
  }

  /** Sends commands to a substation whose worker reports each late, by its number alone. */
  @SuppressWarnings(
      "FutureReturnValueIgnored") // Calls fail in an outage; the group's state is checked.
  private void startLoad(GridClient console, int substation) throws IOException {
    GridClient consumer = connectClient(runtime, ClientId.ofSubstation(substation));
    consumer.consumeOutbox(
        new GridEventListener() {
          @Override
          public void onExpired(Event event) {
            onEvent(event);
          }

          @Override
          public void onGridEvent(Event event, GridEvent content) {
            GridEvent.CommandIssued issued = (GridEvent.CommandIssued) content;
            PointId point = issued.command().point();
            deliveredPoints.add(point);
            if (!load.isShutdown()) {
              load.schedule(
                  () ->
                      consumer.submitUpdate(
                          new CommandResult(
                              issued.commandNumber(),
                              CommandResult.Status.SUCCEEDED,
                              point.toString())),
                  300,
                  TimeUnit.MILLISECONDS);
            }
          }
        });
    AtomicInteger commandCount = new AtomicInteger();
    sender =
        load.scheduleWithFixedDelay(
            () ->
                console.submitUpdate(
                    createCommand(substation, PointId.ofNumber(commandCount.incrementAndGet()))),
            0,
            100,
            TimeUnit.MILLISECONDS);
  }

  /** Each command that the group has must be delivered, and may have no other command's result. */
  private void checkLoad(int substation, long numberBase) throws Exception {
    GridClient console = connectClient(runtime, ClientId.ofConsole(2));
    while (console.readCommand(substation, numberBase + 5).join().isEmpty()) {
      Thread.sleep(50);
    }
    sender.cancel(false);
    for (long number = numberBase + 1; ; number++) {
      Optional<CommandState> state = console.readCommand(substation, number).join();
      if (state.isEmpty()) {
        return;
      }
      PointId point = state.get().issued().command().point();
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos() / 2;
      while (!deliveredPoints.contains(point) && System.nanoTime() < deadlineNanos) {
        Thread.sleep(10);
      }
      assertThat(deliveredPoints).contains(point);
      if (state.get().result() != null) {
        assertThat(state.get().result().detail()).isEqualTo(point.toString());
      }
    }
  }

  private Command.Receipt sendNewCommand(int substation) throws IOException {
    return connectClient(runtime, ClientId.ofConsole(2))
        .sendCommand(createCommand(substation, PointId.parse("earth-switch")))
        .join();
  }

  private static Command createCommand(int substation, PointId point) {
    return new Command(substation, point, Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1)
        .withLifetime(Command.MAX_LIFETIME_MILLIS);
  }

  private static void applyOutage(Outage outage) throws IOException {
    for (HostBundle host : cell.getDeployment().getHostBundles()) {
      if (outage == Outage.RESTORE) {
        replaceTree(host.getWormholeDataDirectory(), getBackup(host, "log"));
        replaceTree(host.getReplicasDirectory(), getBackup(host, "replicas"));
      } else if (outage == Outage.FORMAT) {
        FileTrees.deleteTree(host.getStateDirectory());
        Host.formatHost(host);
      }
    }
  }

  private static void replaceTree(Path target, Path source) throws IOException {
    FileTrees.deleteTree(target);
    Files.move(source, target);
  }

  private static void startCell() throws IOException, InterruptedException {
    cell = LocalCell.start(cell.getDeployment(), LaunchOptions.DEFAULT, Isolation.createLocal());
    cell.waitUntilReady(TIMEOUT);
  }

  private static Path getBackup(HostBundle host, String name) {
    return directory.resolve(name + "-" + host.getSlot());
  }

  private static GridClient connectClient(ClientRuntime runtime, ClientId client)
      throws IOException {
    return new GridClient(
        runtime.connect(Deployment.openClientBundle(directory.resolve("cell"), client), 0),
        OPTIONS);
  }

  private static CommandRun startCommand(String commandLine, int substation) {
    return new CommandRun(
        commandLine + " --timeout 120 --substation " + substation + " --dir",
        directory.resolve("cell").toString());
  }
}
