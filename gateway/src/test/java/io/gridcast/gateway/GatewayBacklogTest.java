package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.PointUpdate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Updates wait, expire or time out, as they do on a slow link to the group. */
class GatewayBacklogTest extends ScriptedGatewayFixture {
  private static final String INTERROGATED_ON = createAsdu(1, 20, 500, "01");
  private static final String REPORTED_ON = createAsdu(1, 3, 500, "01");

  private final AtomicBoolean hasFailed = new AtomicBoolean();
  private GatewayProcess process;

  @BeforeEach
  void publishInitialValue() throws Exception {
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 500, "00"));
    process = startActiveGateway();
    waitUntil(() -> readPoint("500") != null);
    outstation.interrogatedAsdus = List.of(INTERROGATED_ON);
  }

  @Test
  void invalidationDoesNotHideChangeWhoseAlarmExpired() throws Exception {
    process.failingUpdates = matchFirst(PointUpdate::alarm);
    outstation.sendEvents(INTERROGATED_ON);
    assertOneAlarmAfterReconnect();
  }

  @Test
  void reportDoesNotHideInferredAlarmThatExpired() throws Exception {
    process.failingUpdates = matchFirst(PointUpdate::alarm);
    outstation.sendEvents(INTERROGATED_ON, REPORTED_ON);
    assertOneAlarmAfterReconnect();
  }

  @Test
  void replayedReportDoesNotRepeatInferredAlarm() throws Exception {
    process.failingUpdates = matchFirst(update -> update.origin().reportNumber() != 0);
    outstation.sendEvents(INTERROGATED_ON, REPORTED_ON);
    assertOneAlarmAfterReconnect();
  }

  @Test
  void doesNotRepeatInferredAlarmThatTimedOutButApplied() throws Exception {
    process.unansweredUpdates = matchFirst(PointUpdate::alarm);
    outstation.sendEvents(INTERROGATED_ON, REPORTED_ON);
    assertOneAlarmAfterReconnect();
  }

  @Test
  void commandOvertakesBacklogOfUpdates() throws Exception {
    int initialCount = process.pointUpdateCount.get();
    process.pointResultGate = new CompletableFuture<>();
    sendPoints(1000);

    assertThat(awaitStatus(issueCommand(2000, Command.Action.DIRECT_OPERATE)))
        .isEqualTo(CommandResult.Status.SUCCEEDED);
    assertThat(process.pointUpdateCount.get() - initialCount).isBetween(1, 128);

    process.pointResultGate.complete(null);
    waitUntil(() -> readPoint("1999") != null);
    assertThat(outstation.connectionCount).hasValue(1);
  }

  private Predicate<GridUpdate<?>> matchFirst(Predicate<PointUpdate> condition) {
    return update ->
        update instanceof PointUpdate point && condition.test(point) && !hasFailed.getAndSet(true);
  }

  private void assertOneAlarmAfterReconnect() throws Exception {
    waitUntil(() -> outstation.interrogationCount.get() == 2);
    waitUntilPublished();
    assertThat(listAlarms()).containsExactly("500=1.0");
  }
}
