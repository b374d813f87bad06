package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.BootClock;
import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GatewayOrigin;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refused or failed update loses no alarm, and disturbs no other point. */
class GatewayRefusalTest extends ScriptedGatewayFixture {
  @Test
  void repeatsTemporarilyRefusedAlarmsInOrder() throws Exception {
    outstation.buffersEvents = false;
    startActiveGateway().refusedUpdates = matchFirst(PointUpdate.class);
    outstation.sendEvents(
        createAsdu(1, 3, 500, "01"), createAsdu(1, 3, 500, "00"), createAsdu(1, 3, 501, "01"));
    waitUntil(outstation::isAcknowledged);

    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "501=1.0");
    assertThat(outstation.connectionCount).hasValue(1);
  }

  @Test
  void retryOfValueDoesNotOverwriteLaterValue() throws Exception {
    startActiveGateway().refusedUpdates = matchFirst(PointUpdate.class);
    outstation.sendEvents(createAsdu(1, 3, 7, "01"), createAsdu(1, 3, 7, "00"));
    waitUntil(outstation::isAcknowledged);

    assertThat(group.getGroupStream())
        .anyMatch(
            update ->
                update instanceof PointUpdate point
                    && point.point().number() == 7
                    && point.value() == 1);
    assertThat(hasGoodValue(7, 0)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(classes = {CommandClaim.class, CommandResult.class})
  void repeatsTemporarilyRefusedClaimOrResult(Class<?> type) throws Exception {
    startActiveGateway().refusedUpdates = matchFirst(type);
    long first = issueCommand(1, Action.DIRECT_OPERATE);
    awaitStatus(issueCommand(2, Action.DIRECT_OPERATE));

    assertThat(group.getGroupStream()).filteredOn(CommandResult.class::isInstance).hasSize(2);
    assertThat(awaitStatus(first)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void survivesTemporarilyRefusedAcquisition() throws Exception {
    GatewayProcess process =
        new GatewayProcess(
            outstation.getPort(),
            next -> next.refusedUpdates = matchFirst(GatewayLeaseUpdate.class));
    waitUntil(() -> outstation.isConnected() || process.gateway.getTermination().isDone());
    assertThat(process.gateway.getTermination()).isNotDone();
  }

  @Test
  void rejectedAlarmDoesNotLoseNextAlarms() throws Exception {
    outstation.buffersEvents = false;
    startActiveGateway().rejectedUpdates =
        update -> update instanceof PointUpdate point && point.point().number() == 501;
    outstation.sendEvents(
        createAsdu(1, 3, 501, "01"), createAsdu(1, 3, 500, "01"), createAsdu(1, 3, 500, "00"));
    waitUntil(outstation::isAcknowledged);

    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0");
    assertThat(outstation.connectionCount).hasValue(1);
  }

  @Test
  void rejectedUpdateDoesNotPostponeRenewal() throws Exception {
    LeaseHolder lease = LeaseHolder.acquireLease(new GroupCalls(createIdlePort(), logLines::add));
    long acquiredNanos = BootClock.getNanos();
    PointUpdate update = new PointUpdate(PointId.ofNumber(1), 1).withOrigin(new GatewayOrigin(1));
    assertThat(lease.submitPointUpdate(update)).isCompletedExceptionally();

    group.advanceTime(GatewayLeaseState.DURATION_MICROS / 2);
    lease.renewLease(acquiredNanos + GatewayLeaseState.DURATION_MICROS / 2 * 1000);
    assertThat(readLease().remainingMicros()).isEqualTo(GatewayLeaseState.DURATION_MICROS);
  }

  @Test
  void cyclicValueDoesNotHideReportThatExpired() throws Exception {
    outstation.buffersEvents = false;
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 500, "00"));
    GatewayProcess process = startActiveGateway();
    process.failingUpdates = update -> update instanceof PointUpdate point && point.alarm();
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 500, "01"));
    outstation.sendEvents(createAsdu(1, 3, 500, "01"), createAsdu(1, 1, 500, "01"));
    waitUntilLogged("did not commit");
    process.killProcess();
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);

    startActiveGateway();
    assertThat(listAlarms()).containsExactly("500=1.0");
  }

  @Test
  void commitsPulseThatExpiredAfterConnectionHasEnded() throws Exception {
    outstation.buffersEvents = false;
    startActiveGateway().failingUpdates = matchFirst(PointUpdate.class);
    outstation.sendEvents(createAsdu(1, 3, 500, "01"), createAsdu(1, 3, 500, "00"));
    waitUntil(() -> outstation.connectionCount.get() == 2);
    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0");
  }

  @Test
  void fullGroupStoresNewAlarmAddressOnly() throws Exception {
    GatewayProcess process = startActiveGateway();
    Map<Integer, Integer> essentialCounts = new ConcurrentHashMap<>();
    process.failingUpdates =
        update -> {
          group.essentialCount = 0;
          return false;
        };
    process.unansweredUpdates =
        update -> {
          if (update instanceof PointUpdate point) {
            essentialCounts.put(point.point().number(), group.essentialCount);
          }
          return false;
        };
    outstation.sendEvents(createAsdu(1, 20, 500, "00"), createAsdu(1, 20, 7, "00"));
    waitUntilPublished();
    assertThat(essentialCounts).containsEntry(500, 1).containsEntry(7, 0);
  }

  @Test
  void windowOfFastLinkDoesNotOutliveIdlePeriod() throws Exception {
    GatewayProcess process = startActiveGateway();
    sendPoints(1000);
    waitUntilPublished();
    Thread.sleep(1_500);
    int initialCount = process.pointUpdateCount.get();
    process.pointResultGate = new CompletableFuture<>();
    sendPoints(1000);
    awaitStatus(issueCommand(2000, Action.DIRECT_OPERATE)); // Its confirmation follows the points.
    assertThat(process.pointUpdateCount.get() - initialCount).isLessThanOrEqualTo(128);
  }

  private static Predicate<GridUpdate<?>> matchFirst(Class<?> type) {
    AtomicBoolean hasMatched = new AtomicBoolean();
    return update -> type.isInstance(update) && !hasMatched.getAndSet(true);
  }
}
