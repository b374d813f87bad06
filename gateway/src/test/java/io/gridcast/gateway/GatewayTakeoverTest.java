package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.SUBSTATION;
import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No work on all points, and no silent peer, delays the link or the lease. */
class GatewayTakeoverTest extends ScriptedGatewayFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesLeaseBeforeInvalidatingPoints(boolean isStopped) throws Exception {
    GatewayProcess process = startActiveGateway();
    sendPoints(1000);
    waitUntilPublished();
    long leaseId = readLease().leaseId();
    process.pointResultGate = new CompletableFuture<>();
    if (isStopped) {
      process.gateway.close();
    } else {
      outstation.closeConnection();
    }
    assertWithinTimeout("the lease is released", () -> readLease().leaseId() != leaseId);
  }

  /** The gateways may share a slow link, on which the invalidation would delay the successor. */
  @Test
  void replacedGatewayLeavesInvalidationToSuccessor() throws Exception {
    GatewayProcess first = startActiveGateway();
    sendPoints(300);
    waitUntilPublished();
    int eventCount = group.getOutbox(SUBSTATION).size();
    GatewayProcess standby =
        new GatewayProcess(
            outstation.getPort(), next -> next.pointQueryGate = new CompletableFuture<>());
    waitUntil(() -> group.getOutbox(SUBSTATION).size() > eventCount);
    waitUntilPublished();
    waitUntil(outstation::isAcknowledged);
    long leaseId = readLease().leaseId();
    int updateCount = first.pointUpdateCount.get();
    first.failingUpdates =
        update ->
            update instanceof GatewayLeaseUpdate lease
                && lease.action() == GatewayLeaseUpdate.Action.ACQUIRE;
    outstation.closeConnection();
    waitUntil(() -> !List.of(0L, leaseId).contains(readLease().leaseId()));
    Thread.sleep(1_500);

    assertThat(first.pointUpdateCount).hasValue(updateCount);
    standby.pointQueryGate.complete(null);
    assertWithinTimeout("the last point is invalidated", () -> isInvalidatedInStream(1299));
  }

  @Test
  void leaseHolderInvalidatesPointsWhileStartOfDataTransferIsUnconfirmed() throws Exception {
    startGatewayWithStandby();
    sendPoints(1000);
    waitUntilPublished();
    waitUntil(outstation::isAcknowledged);
    outstation.ignoresNewConnections = true;
    outstation.closeConnection();
    long closeNanos = System.nanoTime();

    assertWithinTimeout("the last point is invalidated", () -> isInvalidatedInStream(1999));
    // The connection attempt ends after t1, which is 15 s.
    assertThat(Duration.ofNanos(System.nanoTime() - closeNanos)).isLessThan(Duration.ofSeconds(14));
  }

  @Test
  void stopPublishesAllPointsAsNotTopical() throws Exception {
    GatewayProcess process = startActiveGateway();
    sendPoints(300);
    waitUntilPublished();
    process.gateway.close();
    assertThat(IntStream.range(1000, 1300)).allMatch(this::isInvalidatedInStream);
  }

  @Test
  void invalidationKeepsNewerWriteOfOtherPublisher() throws Exception {
    GatewayProcess process = startActiveGateway();
    outstation.sendEvents(createAsdu(1, 3, 7, "01"), createAsdu(1, 3, 8, "01"));
    waitUntilPublished();
    group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(7), 230));
    outstation.close();
    waitUntil(() -> isInvalidatedInStream(8));
    process.gateway.close();
    assertThat(hasGoodValue(7, 230)).isTrue();
  }

  @Test
  void stopReleasesLeaseWithSilentOutstation() throws Exception {
    GatewayProcess process = startActiveGateway();
    outstation.discardInput();
    outstation.sendEvents(createAsdu(1, 3, 500, "01"));
    waitUntilPublished();
    process.uplink.delayMillis = 10;
    process.gateway.close();
    assertThat(readLease().leaseId()).isZero();
  }

  @Test
  void stopReleasesLeaseWhileStateLoads() throws Exception {
    startLoadingGateway().gateway.close();
    assertThat(readLease().leaseId()).isZero();
  }

  @Test
  void stopDoesNotWaitForThreadThatIgnoresInterrupt() throws Exception {
    CompletableFuture<Void> blocker = new CompletableFuture<>();
    GatewayProcess process =
        new GatewayProcess(
            outstation.getPort(),
            next -> next.failingUpdates = update -> blocker.thenApply(unused -> true).join());
    waitUntil(() -> outstation.acceptedCount.get() > 0);
    try {
      assertThat(CompletableFuture.runAsync(process.gateway::close))
          .succeedsWithin(Duration.ofSeconds(20));
    } finally {
      blocker.complete(null);
    }
  }

  @Test
  void answersTestFrameWhileStateLoads() throws Exception {
    startLoadingGateway();
    outstation.sendTestFrame();
    assertWithinTimeout(
        "the test frame is confirmed", () -> outstation.testConfirmationCount.get() == 1);
  }

  @Test
  void commandWaitsWhileStateLoads() throws Exception {
    GatewayProcess process = startLoadingGateway();
    long number = issueCommand(1, Action.DIRECT_OPERATE);
    Thread.sleep(3_500); // Without an outstation, a command fails after 2 s.
    process.pointQueryGate.complete(null);

    assertThat(awaitStatus(number)).isEqualTo(CommandResult.Status.SUCCEEDED);
  }

  @Test
  void readsOnlyStoredPointsThatFramesNeed() throws Exception {
    for (int address = 500; address < 1000; address++) {
      group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(address), 0));
    }
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 999, "01"));
    assertThat(startActiveGateway().readPointCount).hasValue(1);
    assertThat(listAlarms()).containsExactly("999=1.0");
  }

  /** On a slow link, reads during the interrogation delay its frames beyond t1. */
  @Test
  void readsStoredAlarmPointsBeforeInterrogatingAfterReconnection() throws Exception {
    outstation.interrogatedAsdus =
        IntStream.range(500, 800).mapToObj(address -> createAsdu(1, 20, address, "01")).toList();
    GatewayProcess process = startActiveGateway();
    waitUntil(() -> readPoint("799") != null);
    outstation.interrogatedAsdus = List.of();
    process.readPointCount.set(0);
    outstation.closeConnection();
    waitUntil(() -> outstation.interrogationCount.get() == 2);

    assertThat(process.readPointCount).hasValueGreaterThanOrEqualTo(300);
  }

  @Test
  void readsStoredAlarmPointsBeforeInterrogatingAfterRestart() throws Exception {
    alarmEndAddress = 9000;
    for (int index = 0; index < 300; index++) {
      group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(2000 + 20 * index), 0));
    }
    outstation.interrogatedAsdus =
        List.of(createAsdu(1, 20, 2000, "00"), createAsdu(1, 20, 7980, "01"));
    GatewayProcess process =
        new GatewayProcess(outstation.getPort(), next -> next.uplink.delayMillis = 150);
    waitUntil(() -> outstation.interrogationCount.get() == 1);
    assertThat(process.readPointCount).hasValue(300);

    waitUntilPublished();
    assertThat(process.readPointCount).hasValue(300);
    assertThat(listAlarms()).containsExactly("7980=1.0");
  }

  @Test
  void gatewayWithoutGroupLeavesOnlyConnectionToStandby() throws Exception {
    outstation.acceptsOneConnection = true;
    GatewayProcess active = startGatewayWithStandby();
    active.failingUpdates = update -> true;
    expireLeaseForWaitingCommand();
    assertWithinTimeout("the standby connects", () -> outstation.connectionCount.get() == 2);
  }

  /** It takes the timeout of a call, after up to 2 s until the next renewal. */
  @Test
  void gatewayClosesOnlyConnectionWhenRenewalTimesOut() throws Exception {
    outstation.acceptsOneConnection = true;
    GatewayProcess active = startActiveGateway();
    active.uplink.timeoutMillis = 3_000;
    long cutNanos = System.nanoTime();
    active.uplink.isCut = true;

    assertWithinTimeout("the connection is closed", () -> !outstation.isConnected());
    assertThat(Duration.ofNanos(System.nanoTime() - cutNanos))
        .isBetween(Duration.ofSeconds(3), Duration.ofSeconds(8));
  }

  /** The active gateway cannot tell this outage from that of the next test. */
  @Test
  @ExpectedFailure("late-takeover-with-one-connection")
  void standbyGetsOnlyConnectionAsSoonAsItHasLease() throws Exception {
    outstation.acceptsOneConnection = true;
    startGatewayWithStandby().uplink.isCut = true;
    expireLeaseForWaitingCommand();
    waitUntil(() -> outstation.acceptedCount.get() >= 3 || outstation.connectionCount.get() == 2);
    assertThat(outstation.connectionCount).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shortOutageKeepsConnection(boolean acceptsOneConnection) throws Exception {
    outstation.acceptsOneConnection = acceptsOneConnection;
    GatewayProcess active = startGatewayWithStandby();
    active.uplink.isCut = true;
    Thread.sleep(4_500);
    active.uplink.isCut = false;
    waitUntilPublished();

    assertThat(outstation.connectionCount).hasValue(1);
  }

  @Test
  void idleGatewayRenewsBeforeItsPointsBecomeNotTopical() throws Exception {
    outstation.sendEvents(createAsdu(1, 3, 7, "01"));
    startActiveGateway();
    group.advanceTime(GatewayLeaseState.TOPICAL_DURATION_MICROS);
    long startNanos = System.nanoTime();

    assertWithinTimeout("the point is topical", () -> hasGoodValue(7, 1));
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(8));
  }

  @Test
  void renewsLeaseWithoutNoticeWhileCommandWaits() throws Exception {
    startActiveGateway();
    outstation.responder = command -> List.of();
    issueCommand(1, Action.DIRECT_OPERATE);
    waitUntil(() -> !outstation.commands.isEmpty());
    // The fixture forwards no notice for this probe, as with a full outbox.
    group.applyUpdate(SUBSTATION, new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.PROBE, 1, 0));
    long probeNanos = System.nanoTime();
    waitUntil(() -> readLease().remainingMicros() == GatewayLeaseState.DURATION_MICROS);
    assertThat(Duration.ofNanos(System.nanoTime() - probeNanos)).isLessThan(Duration.ofSeconds(8));
  }

  @Test
  void successorPublishesPointsOfKilledGatewayAsNotTopical() throws Exception {
    killOnlyGateway();
    new GatewayProcess(outstation.getPort());
    assertWithinTimeout("the point is invalidated", () -> isInvalidatedInStream(7));
  }

  @Test
  void standbyWhoseProbeEndsLeasePublishesPointsAsNotTopical() throws Exception {
    GatewayProcess active = startActiveGateway();
    outstation.sendEvents(createAsdu(1, 3, 7, "01"));
    waitUntil(() -> readPoint("7") != null && outstation.isAcknowledged());
    GatewayProcess standby = new GatewayProcess(outstation.getPort());
    waitUntil(() -> !group.getOutbox(SUBSTATION).isEmpty());
    active.killProcess();
    standby.failingUpdates =
        update -> {
          if (update instanceof GatewayLeaseUpdate lease
              && lease.action() == GatewayLeaseUpdate.Action.PROBE) {
            group.advanceTime(GatewayLeaseState.DURATION_MICROS);
          }
          return false;
        };
    issueCommand(1, Action.DIRECT_OPERATE);

    assertWithinTimeout("the point is invalidated", () -> isInvalidatedInStream(7));
  }

  @Test
  void updateInFlightDoesNotStarveInvalidation() throws Exception {
    GatewayProcess first = startActiveGateway();
    sendPoints(1000);
    waitUntilPublished();
    waitUntil(outstation::isAcknowledged);
    first.killProcess();
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
    new GatewayProcess(outstation.getPort(), next -> next.uplink.delayMillis = 50);

    assertWithinTimeout(
        "the last point is invalidated",
        () -> {
          outstation.sendEvents(createAsdu(1, 3, 7, "01"));
          LockSupport.parkNanos(10_000_000);
          return isInvalidatedInStream(1999);
        });
  }

  @Test
  @ExpectedFailure("b19-good-quality-after-kill")
  void groupStreamShowsPointsOfOnlyGatewayAsNotTopicalAfterKill() throws Exception {
    killOnlyGateway();
    assertThat(isInvalidatedInStream(7)).isTrue();
  }

  private void killOnlyGateway() throws Exception {
    GatewayProcess process = startActiveGateway();
    outstation.sendEvents(createAsdu(1, 3, 7, "01"));
    waitUntil(() -> readPoint("7") != null && outstation.isAcknowledged());
    process.killProcess();
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
  }

  private GatewayProcess startLoadingGateway() throws InterruptedException {
    GatewayProcess process =
        new GatewayProcess(
            outstation.getPort(), next -> next.pointQueryGate = new CompletableFuture<>());
    waitUntil(() -> readLease().leaseId() != 0 && outstation.acceptedCount.get() > 0);
    return process;
  }

  private GatewayProcess startGatewayWithStandby() throws Exception {
    GatewayProcess active = startActiveGateway();
    new GatewayProcess(outstation.getPort());
    waitUntil(() -> !group.getOutbox(SUBSTATION).isEmpty());
    waitUntil(() -> readLease().remainingMicros() == GatewayLeaseState.DURATION_MICROS);
    return active;
  }

  /** Returns once the standby may take the lease for a waiting command. */
  private void expireLeaseForWaitingCommand() throws InterruptedException {
    issueCommand(1, Action.DIRECT_OPERATE);
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
  }
}
