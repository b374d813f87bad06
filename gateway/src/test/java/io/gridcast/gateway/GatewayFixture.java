package io.gridcast.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.client.Rejections;
import io.gridcast.gateway.iec104.CommandEncoder;
import io.gridcast.gateway.iec104.LinkParameters;
import io.gridcast.grid.application.InMemoryGroup;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.openmuc.j60870.ASdu;

/** A gateway between a {@link TestOutstation} and the grid application in memory. */
@Timeout(60)
abstract class GatewayFixture implements GroupPort {
  static final ClientId SUBSTATION = ClientId.ofSubstation(3);
  static final ClientId CONSOLE = ClientId.ofConsole(0);
  static final int ALARM_ADDRESS = 500;

  final InMemoryGroup group = new InMemoryGroup();
  final AtomicLong acknowledgedSequence = new AtomicLong();
  final List<String> logLines = new CopyOnWriteArrayList<>();
  CommandEncoder encoder = createEncoder(CommandEncoder.SetPointFormat.FLOAT, false);
  Duration confirmationTimeout = Duration.ofSeconds(30);
  boolean awaitTermination;
  volatile Predicate<GridUpdate<?>> failingUpdates = update -> false;
  TestOutstation outstation;
  Gateway gateway;

  @BeforeEach
  void startOutstation() throws IOException {
    outstation = new TestOutstation();
  }

  @AfterEach
  void stopAll() {
    gateway.close();
    outstation.close();
    assertThat(gateway.getTermination()).isCompleted();
    assertThat(outstation.getUntakenCommandCount()).as("unexpected commands").isZero();
  }

  /** Starts a gateway, which is given the unacknowledged outbox events as by a subscription. */
  ASdu startGateway() throws InterruptedException {
    InetSocketAddress address =
        InetSocketAddress.createUnresolved("127.0.0.1", outstation.getPort());
    BitSet alarmAddresses = new BitSet();
    alarmAddresses.set(ALARM_ADDRESS);
    GatewaySettings settings =
        new GatewaySettings(
            address,
            LinkParameters.DEFAULT,
            encoder,
            alarmAddresses,
            Duration.ZERO,
            confirmationTimeout,
            awaitTermination);
    gateway = Gateway.start(settings, this, logLines::add);
    for (long sequence = acknowledgedSequence.get() + 1;
        sequence <= group.getOutbox(SUBSTATION).size();
        sequence++) {
      deliverCommand(sequence);
    }
    return outstation.takeInterrogation();
  }

  void deliverCommand(long sequence) {
    gateway.enqueueEvent(sequence, group.getOutbox(SUBSTATION).get((int) sequence - 1));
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
    try {
      return failingUpdates.test(update)
          ? CompletableFuture.failedFuture(new IOException("injected failure"))
          : CompletableFuture.completedFuture(group.applyUpdate(SUBSTATION, update));
    } catch (RejectedMessageException e) {
      return CompletableFuture.failedFuture(Rejections.createRejection(e.getMessage()));
    }
  }

  @Override
  public CompletableFuture<?> acknowledgeOutbox(long sequence) {
    acknowledgedSequence.set(sequence);
    return CompletableFuture.completedFuture(sequence);
  }

  static CommandEncoder createEncoder(CommandEncoder.SetPointFormat format, boolean timeTagged) {
    return new CommandEncoder(TestOutstation.COMMON_ADDRESS, format, timeTagged, ZoneOffset.UTC);
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(2);
    }
  }
}
