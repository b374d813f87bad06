package io.gridcast.grid.gateway;

import static io.gridcast.grid.gateway.GatewayFixture.SUBSTATION;
import static io.gridcast.grid.gateway.GatewayFixture.waitUntil;
import static io.gridcast.grid.gateway.ScriptedOutstation.createAsdu;
import static io.gridcast.grid.gateway.ScriptedOutstation.createTimeTag;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.LateAlarm;
import io.gridcast.grid.message.Quality;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gateway sends after an outage of the group in which its connection has ended. */
class GatewayOutageTest extends ScriptedGatewayFixture {
  private GatewayProcess active;

  @BeforeEach
  void startGatewayWithPoints() throws Exception {
    outstation.interrogatedAsdus =
        List.of(createAsdu(1, 20, 7, "01"), createAsdu(1, 20, 500, "00"));
    active = startActiveGateway();
    waitUntil(outstation::isAcknowledged);
  }

  @Test
  void drainedReportsDoNotMakeOldPointsTopical() throws Exception {
    receivePulseDuringOutage(500);
    int eventCount = group.getGroupStream().size();
    active.failingUpdates = GatewayOutageTest::isRelease;
    active.uplink.isCut = false;
    waitUntil(() -> listAlarms().size() == 2);

    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0");
    assertThat(hasGoodValue(7, 1)).isFalse();
    assertThat(group.getGroupStream().stream().skip(eventCount))
        .noneMatch(GatewayLeaseState::extendsLease);
    assertThat(readLease().remainingMicros()).isEqualTo(GatewayLeaseState.DURATION_MICROS);
  }

  @Test
  void claimIsNotRepeatedAfterItsConnectionHasEnded() throws Exception {
    AtomicInteger claimCount = new AtomicInteger();
    active.failingUpdates =
        update -> !(update instanceof CommandClaim) || claimCount.incrementAndGet() > 0;
    issueCommand(1, Action.DIRECT_OPERATE);
    waitUntil(() -> claimCount.get() > 0);
    outstation.closeConnection();
    waitUntilLogged("outstation 127.0.0.1:" + outstation.getPort() + ": ");
    Thread.sleep(500); // An attempt may have begun before the connection ended.
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
    active.failingUpdates = GatewayOutageTest::isRelease;
    Thread.sleep(5 * GroupCalls.RETRY_DELAY_MILLIS);

    assertThat(hasGoodValue(7, 1)).isFalse();
  }

  /** The point 501 is neither stored nor interrogated, and its frames wait for a read. */
  @ParameterizedTest
  @ValueSource(ints = {500, 501})
  void replacedGatewayRaisesAlarmsThatOutstationDoesNotReplay(int address) throws Exception {
    outstation.buffersEvents = false;
    receivePulseDuringOutage(address);
    startActiveGateway();
    outstation.sendEvents(createAsdu(1, 20, address, "00"));
    waitUntilPublished();
    long version = readPoint(Integer.toString(address)).version();
    active.uplink.isCut = false;

    assertWithinTimeout("the pulse is raised", () -> listAlarms().size() == 2);
    assertThat(listAlarms()).containsExactly(address + "=1.0?", address + "=0.0?");
    assertThat(group.getAlarms())
        .map(alarm -> ((GridEvent.Alarm) alarm).update().quality())
        .allMatch(quality -> quality.hasFlag(Quality.Flag.NOT_TOPICAL));
    assertThat(hasGoodValue(address, 0)).isTrue();
    assertThat(readPoint(Integer.toString(address)).version()).isEqualTo(version);
  }

  /** After the probe, the gateway is its own successor. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedGatewayDoesNotRaiseReplayedAlarms(boolean hasStandby) throws Exception {
    receivePulseDuringOutage(500);
    if (hasStandby) {
      startActiveGateway();
    } else {
      probeLease();
    }
    active.uplink.isCut = false;
    waitUntil(() -> listAlarms().size() >= 2);
    waitUntilLogged("the lease was replaced");
    active.gateway.close();

    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0");
  }

  @Test
  void stopRaisesAlarmsWithoutWaitingForSuccessor() throws Exception {
    receivePulseDuringOutage(501);
    outstation.close();
    probeLease();
    AtomicInteger attemptCount = new AtomicInteger();
    active.failingUpdates =
        update -> update instanceof LateAlarm && attemptCount.incrementAndGet() <= 2;
    active.uplink.isCut = false;
    waitUntilLogged("the lease was replaced");
    active.gateway.close();

    assertThat(listAlarms()).containsExactly("501=1.0?", "501=0.0?");
  }

  /** Returns when the connection has ended and the lease has expired. */
  private void receivePulseDuringOutage(int address) throws Exception {
    active.uplink.timeoutMillis = 500;
    active.uplink.isCut = true;
    outstation.sendEvents(
        createAsdu(30, 3, address, "01" + createTimeTag(0)),
        createAsdu(30, 3, address, "00" + createTimeTag(100)));
    waitUntil(() -> !outstation.isConnected());
    waitUntilLogged("retrying a call");
    active.uplink.timeoutMillis = 60_000;
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
  }

  private void probeLease() {
    group.applyUpdate(SUBSTATION, new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.PROBE, 1, 0));
  }

  private static boolean isRelease(GridUpdate<?> update) {
    return update instanceof GatewayLeaseUpdate lease
        && lease.action() == GatewayLeaseUpdate.Action.RELEASE;
  }
}
