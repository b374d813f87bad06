package io.gridcast.grid.gateway;

import static io.gridcast.grid.gateway.GatewayFixture.CONSOLE;
import static io.gridcast.grid.gateway.GatewayFixture.SUBSTATION;
import static io.gridcast.grid.gateway.GatewayFixture.waitUntil;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.client.Rejections;
import io.gridcast.grid.application.InMemoryGroup;
import io.gridcast.grid.iec104.CommandEncoder;
import io.gridcast.grid.iec104.LinkParameters;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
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

  PointState readPoint(String point) {
    return group
        .answerQuery(CONSOLE, new GridQuery.ReadPoint(3, PointId.parse(point)))
        .orElse(null);
  }

  /** Returns each alarm as {@code point=value}. */
  List<String> listAlarms() {
    return group.getAlarms().stream()
        .map(event -> ((GridEvent.Alarm) event).update())
        .map(update -> update.point() + "=" + update.value())
        .toList();
  }

  long issueCommand(int address, Command.Action action) {
    Command command = new Command(3, PointId.ofNumber(address), action, Command.Type.SINGLE, 1);
    return applyUpdate(CONSOLE, command.withLifetime(600_000)).commandNumber();
  }

  CommandResult.Status awaitStatus(long commandNumber) throws InterruptedException {
    GridQuery.ReadCommand query = new GridQuery.ReadCommand(3, commandNumber);
    waitUntil(() -> group.answerQuery(CONSOLE, query).orElseThrow().result() != null);
    return group.answerQuery(CONSOLE, query).orElseThrow().result().status();
  }

  private synchronized <R> R applyUpdate(ClientId sender, GridUpdate<R> update) {
    R receipt = group.applyUpdate(sender, update);
    processes.forEach(GatewayProcess::deliverEvents);
    return receipt;
  }

  /** A gateway with alarm addresses 500 to 999, and its connection to the group. */
  final class GatewayProcess implements GroupPort {
    final Gateway gateway;
    volatile Predicate<GridUpdate<?>> failingUpdates = update -> false;
    volatile Predicate<GridUpdate<?>> rejectedUpdates = update -> false;

    /** Updates that are applied, but whose futures fail as after a timeout. */
    volatile Predicate<GridUpdate<?>> unansweredUpdates = update -> false;

    /** While it is incomplete, point updates are applied and their results wait. */
    volatile CompletableFuture<Void> pointResultGate = CompletableFuture.completedFuture(null);

    final AtomicInteger pointUpdateCount = new AtomicInteger();

    private volatile boolean killed;
    private int deliveredCount;

    GatewayProcess(int port) {
      BitSet alarmAddresses = new BitSet();
      alarmAddresses.set(500, 1000);
      GatewaySettings settings =
          new GatewaySettings(
              InetSocketAddress.createUnresolved("127.0.0.1", port),
              LinkParameters.DEFAULT,
              new CommandEncoder(1, CommandEncoder.SetPointFormat.FLOAT, false, ZoneOffset.UTC),
              alarmAddresses,
              Duration.ZERO,
              Duration.ofSeconds(30),
              false);
      synchronized (ScriptedGatewayFixture.this) {
        gateway = Gateway.start(settings, this, logLines::add);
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
    }

    @Override
    public int getSubstation() {
      return SUBSTATION.index();
    }

    @Override
    public <R> CompletableFuture<R> submitQuery(GridQuery<R> query) {
      return CompletableFuture.completedFuture(group.answerQuery(SUBSTATION, query));
    }

    @Override
    public <R> CompletableFuture<R> submitUpdate(GridUpdate<R> update) {
      if (killed || failingUpdates.test(update)) {
        return CompletableFuture.failedFuture(new IOException("injected failure"));
      }
      try {
        if (rejectedUpdates.test(update)) {
          throw new RejectedMessageException("injected rejection");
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
      return CompletableFuture.completedFuture(sequence);
    }

    private void deliverEvents() {
      List<GridEvent> outbox = group.getOutbox(SUBSTATION);
      for (GridEvent event : outbox.subList(deliveredCount, outbox.size())) {
        gateway.enqueueEvent(++deliveredCount, event);
      }
    }
  }
}
