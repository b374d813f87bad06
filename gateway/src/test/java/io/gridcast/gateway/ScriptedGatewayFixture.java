package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.CONSOLE;
import static io.gridcast.gateway.GatewayFixture.SUBSTATION;
import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.client.Rejections;
import io.gridcast.gateway.iec104.CommandEncoder;
import io.gridcast.gateway.iec104.LinkParameters;
import io.gridcast.grid.application.InMemoryGroup;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Any number of gateways between a {@link ScriptedOutstation} and the grid application. */
@Timeout(60)
abstract class ScriptedGatewayFixture {
  private static final int BARRIER_ADDRESS = 9000;

  final InMemoryGroup group = new InMemoryGroup();
  final List<String> logLines = new CopyOnWriteArrayList<>();
  ScriptedOutstation outstation;
  Duration confirmationTimeout = Duration.ofSeconds(30);
  int alarmEndAddress = 1000;
  ZoneId zone = ZoneOffset.UTC;
  boolean timeTaggedCommands;
  boolean awaitTermination;
  private final List<GatewayProcess> processes = new CopyOnWriteArrayList<>();
  private int barrierCount;

  @BeforeEach
  void startOutstation() throws IOException {
    outstation = new ScriptedOutstation();
  }

  @AfterEach
  void stopAll() throws IOException {
    processes.forEach(GatewayProcess::killProcess);
    outstation.close();
  }

  /** Starts a gateway, and waits until its interrogation is published. */
  GatewayProcess startActiveGateway() throws Exception {
    int previousCount = outstation.interrogationCount.get();
    GatewayProcess process = new GatewayProcess(outstation.getPort());
    waitUntil(() -> outstation.interrogationCount.get() > previousCount);
    waitUntilPublished();
    return process;
  }

  /** Waits until everything that the outstation has sent so far is handled. */
  void waitUntilPublished() throws Exception {
    int address = BARRIER_ADDRESS + barrierCount++;
    outstation.sendEvents(ScriptedOutstation.createAsdu(1, 3, address, "01"));
    waitUntil(() -> readPoint(Integer.toString(address)) != null);
  }

  void waitUntilLogged(String text) throws InterruptedException {
    waitUntil(() -> logLines.stream().anyMatch(line -> line.contains(text)));
  }

  /** Fails with an assertion, which {@link GatewayFixture#waitUntil} does not. */
  void assertWithinTimeout(String description, BooleanSupplier condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .withFailMessage(() -> "timed out before: " + description + "; log=" + logLines)
          .isNegative();
      Thread.sleep(2);
    }
  }

  GatewaySettings createSettings(int port) {
    BitSet alarmAddresses = new BitSet();
    alarmAddresses.set(500, alarmEndAddress);
    return new GatewaySettings(
        InetSocketAddress.createUnresolved("127.0.0.1", port),
        LinkParameters.DEFAULT,
        new CommandEncoder(1, CommandEncoder.SetPointFormat.FLOAT, timeTaggedCommands, zone),
        alarmAddresses,
        Duration.ZERO,
        confirmationTimeout,
        awaitTermination);
  }

  /** Returns the port of a gateway that has stopped without taking the lease. */
  GroupPort createIdlePort() throws IOException {
    outstation.close();
    GatewayProcess process = new GatewayProcess(outstation.getPort());
    process.gateway.close();
    return process;
  }

  /** Sends interrogated single points from address 1000 on, in frames of 100. */
  void sendPoints(int pointCount) {
    for (int index = 0; index < pointCount; index += 100) {
      String sequence = ScriptedOutstation.createAsdu(1, 20, 1000 + index, "01".repeat(100));
      outstation.sendEvents(ScriptedOutstation.replaceOctet(sequence, 1, 0x80 | 100));
    }
  }

  long countLogLines(String text) {
    return logLines.stream().filter(line -> line.contains(text)).count();
  }

  GatewayLeaseState readLease() {
    return group.answerQuery(CONSOLE, new GridQuery.ReadGatewayLease(3));
  }

  boolean hasGoodValue(int address, double value) {
    PointState state = readPoint(Integer.toString(address));
    return state != null && state.value() == value && state.quality().equals(Quality.GOOD);
  }

  /** Returns whether the last update of the point in the group stream is not topical. */
  boolean isInvalidatedInStream(int address) {
    return group.getGroupStream().stream()
        .filter(update -> update instanceof PointUpdate point && point.point().number() == address)
        .reduce((first, second) -> second)
        .map(
            update ->
                ((PointUpdate) update).quality().getFlags().contains(Quality.Flag.NOT_TOPICAL))
        .orElse(false);
  }

  /** Ends the connection, and waits until the next one's interrogation is published. */
  void reconnectGateway() throws Exception {
    int previousCount = outstation.interrogationCount.get();
    outstation.closeConnection();
    waitUntil(() -> outstation.interrogationCount.get() > previousCount);
    waitUntilPublished();
  }

  PointState readPoint(String point) {
    return group
        .answerQuery(CONSOLE, new GridQuery.ReadPoint(3, PointId.parse(point)))
        .orElse(null);
  }

  /** Returns each alarm as {@code point=value}, and {@code ?} after a possible repeat. */
  List<String> listAlarms() {
    return group.getAlarms().stream()
        .map(GridEvent.Alarm.class::cast)
        .map(
            alarm ->
                alarm.update().point()
                    + "="
                    + alarm.update().value()
                    + (alarm.possibleRepeat() ? "?" : ""))
        .toList();
  }

  long issueCommand(int address, Command.Action action) {
    Command command = new Command(3, PointId.ofNumber(address), action, Command.Type.SINGLE, 1);
    return issueCommand(command.withLifetime(600_000));
  }

  long issueCommand(Command command) {
    return applyUpdate(CONSOLE, command).commandNumber();
  }

  CommandResult.Status awaitStatus(long commandNumber) throws InterruptedException {
    waitUntil(() -> findResult(commandNumber) != null);
    return findResult(commandNumber).status();
  }

  CommandResult findResult(long commandNumber) {
    return group
        .answerQuery(CONSOLE, new GridQuery.ReadCommand(3, commandNumber))
        .orElseThrow()
        .result();
  }

  private synchronized <R> R applyUpdate(ClientId sender, GridUpdate<R> update) {
    R receipt = group.applyUpdate(sender, update);
    processes.forEach(GatewayProcess::deliverEvents);
    return receipt;
  }

  /** A gateway with alarm addresses from 500 on, and its connection to the group. */
  final class GatewayProcess implements GroupPort {
    final Gateway gateway;
    volatile Predicate<GridUpdate<?>> failingUpdates = update -> false;
    volatile Predicate<GridUpdate<?>> rejectedUpdates = update -> false;

    /** Updates that are refused for the work budget. */
    volatile Predicate<GridUpdate<?>> refusedUpdates = update -> false;

    /** Updates that are applied, but whose futures fail as after a timeout. */
    volatile Predicate<GridUpdate<?>> unansweredUpdates = update -> false;

    /** While it is incomplete, point updates are applied and their results wait. */
    volatile CompletableFuture<Void> pointResultGate = CompletableFuture.completedFuture(null);

    /** While it is incomplete, queries for points wait. */
    volatile CompletableFuture<Void> pointQueryGate = CompletableFuture.completedFuture(null);

    volatile CompletableFuture<?> acknowledgementResult = CompletableFuture.completedFuture(null);
    final SimulatedUplink uplink = new SimulatedUplink();
    final AtomicInteger readPointCount = new AtomicInteger();
    final AtomicInteger pointUpdateCount = new AtomicInteger();

    private volatile boolean killed;
    private int deliveredCount;

    GatewayProcess(int port) {
      this(port, process -> {});
    }

    /** {@code configuration} is applied before the gateway starts. */
    GatewayProcess(int port, Consumer<GatewayProcess> configuration) {
      configuration.accept(this);
      synchronized (ScriptedGatewayFixture.this) {
        gateway = Gateway.start(createSettings(port), this, logLines::add);
        processes.add(this);
        deliverEvents();
      }
    }

    /** An interrupted {@link Gateway#close} skips the orderly shutdown. */
    void killProcess() {
      killed = true;
      Thread.currentThread().interrupt();
      gateway.close();
      Thread.interrupted();
      uplink.close();
    }

    @Override
    public int getSubstation() {
      return SUBSTATION.index();
    }

    @Override
    public <R> CompletableFuture<R> submitQuery(GridQuery<R> query) {
      CompletableFuture<Void> gate =
          query instanceof GridQuery.ListPoints
              ? pointQueryGate
              : CompletableFuture.completedFuture(null);
      return gate.thenCompose(unused -> uplink.transmitCall(() -> answerQuery(query)));
    }

    @Override
    public <R> CompletableFuture<R> submitUpdate(GridUpdate<R> update) {
      return uplink.transmitCall(() -> answerUpdate(update));
    }

    private <R> CompletableFuture<R> answerQuery(GridQuery<R> query) {
      R answer = group.answerQuery(SUBSTATION, query);
      readPointCount.addAndGet(answer instanceof List<?> rows ? rows.size() : 0);
      return CompletableFuture.completedFuture(answer);
    }

    private <R> CompletableFuture<R> answerUpdate(GridUpdate<R> update) {
      if (killed || failingUpdates.test(update)) {
        return CompletableFuture.failedFuture(new IOException("injected failure"));
      }
      try {
        if (rejectedUpdates.test(update)) {
          throw new RejectedMessageException("injected rejection");
        }
        if (refusedUpdates.test(update)) {
          throw new RejectedMessageException("not applied: injected refusal");
        }
        R receipt = applyUpdate(SUBSTATION, update);
        if (unansweredUpdates.test(update)) {
          return CompletableFuture.failedFuture(new IOException("injected timeout"));
        }
        if (update instanceof PointUpdate) {
          pointUpdateCount.incrementAndGet();
          return pointResultGate.thenApply(unused -> receipt);
        }
        return CompletableFuture.completedFuture(receipt);
      } catch (RejectedMessageException e) {
        return CompletableFuture.failedFuture(Rejections.createRejection(e.getMessage()));
      }
    }

    @Override
    public CompletableFuture<?> acknowledgeOutbox(long sequence) {
      return acknowledgementResult;
    }

    private void deliverEvents() {
      List<GridEvent> outbox = group.getOutbox(SUBSTATION);
      for (GridEvent event : outbox.subList(deliveredCount, outbox.size())) {
        long sequence = ++deliveredCount;
        uplink.deliverMessage(() -> gateway.enqueueEvent(sequence, event));
      }
    }
  }
}
