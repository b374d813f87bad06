package io.gridcast.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.base.BootClock;
import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.CommandEncoder;
import io.gridcast.gateway.iec104.InterrogationSchedule;
import io.gridcast.gateway.iec104.LinkParameters;
import io.gridcast.gateway.iec104.MonitorType;
import io.gridcast.grid.application.InMemoryGroup;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.testing.ExpectedFailure;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TelemetryPublisherTest implements GroupPort {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(3);
  private static final int PAGE_COUNT = 5;

  private final InMemoryGroup group = new InMemoryGroup();

  /** Queries are answered when it completes. */
  private CompletableFuture<Boolean> roundTrip = new CompletableFuture<>();

  @Test
  void prefetchAdvancesWhileNewMeasurementsAreReported() throws Exception {
    TelemetryPublisher publisher = createPublisher();
    for (int index = 0; index < 2 * PAGE_COUNT; index++) {
      byte[] object = {(byte) (index + 1), 0, 0, 1, 0, 0};
      Asdu asdu = new Asdu(11, 1, Asdu.CAUSE_SPONTANEOUS, 1, object);
      assertThat(publisher.publishAsdu(MonitorType.SCALED_VALUE, asdu)).isNotDone();
      publisher.submitUpdates(BootClock.getNanos(), false);
      boolean isRequested = publisher.prefetchReadings();
      if (index < PAGE_COUNT) {
        assertThat(isRequested).as("at most one page in each round trip").isFalse();
      }
      roundTrip.complete(true);
      roundTrip = new CompletableFuture<>();
    }
    assertThat(publisher.prefetchReadings()).as("the last page is requested").isTrue();
  }

  @Test
  @ExpectedFailure("prefetch-delays-reported-trip")
  void reportOfLoadedPointDoesNotWaitForPrefetchedPage() throws Exception {
    TelemetryPublisher publisher = createPublisher();
    Asdu asdu = new Asdu(1, 1, Asdu.CAUSE_SPONTANEOUS, 1, new byte[] {7, 0, 0, 1});
    CompletableFuture<Long> first = publisher.publishAsdu(MonitorType.SINGLE_POINT, asdu);
    roundTrip.complete(true);
    while (!first.isDone()) {
      publisher.submitUpdates(BootClock.getNanos(), false);
    }
    roundTrip = new CompletableFuture<>();
    publisher.prefetchReadings();
    CompletableFuture<Long> second = publisher.publishAsdu(MonitorType.SINGLE_POINT, asdu);
    for (int count = 0; count < 3; count++) {
      publisher.submitUpdates(BootClock.getNanos(), false);
    }

    assertThat(second).isDone();
  }

  private TelemetryPublisher createPublisher() throws InterruptedException {
    Set<PointId> alarmPoints = new HashSet<>();
    for (int index = 0; index < PAGE_COUNT * GridQuery.ReadStoredReadings.MAX_COUNT; index++) {
      alarmPoints.add(PointId.ofNumber(1000 + index));
    }
    GroupCalls calls = new GroupCalls(this, line -> {});
    return new TelemetryPublisher(
        new GatewaySettings(
            InetSocketAddress.createUnresolved("127.0.0.1", 2404),
            LinkParameters.DEFAULT,
            GatewayFixture.createEncoder(CommandEncoder.SetPointFormat.FLOAT, false),
            new BitSet(),
            Duration.ZERO,
            Duration.ofSeconds(30),
            false),
        calls,
        Objects.requireNonNull(LeaseHolder.acquireLease(calls)),
        new InterrogationSchedule(Duration.ZERO, 0),
        alarmPoints,
        new HashSet<>(),
        line -> {},
        () -> {});
  }

  @Override
  public int getSubstation() {
    return SUBSTATION.index();
  }

  @Override
  public <R> CompletableFuture<R> submitQuery(GridQuery<R> query) {
    return roundTrip.thenApply(unused -> group.answerQuery(SUBSTATION, query));
  }

  @Override
  public <R> CompletableFuture<R> submitUpdate(GridUpdate<R> update) {
    return CompletableFuture.completedFuture(group.applyUpdate(SUBSTATION, update));
  }

  @Override
  public CompletableFuture<?> acknowledgeOutbox(long sequence) {
    return CompletableFuture.completedFuture(sequence);
  }
}
