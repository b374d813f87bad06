package io.gridcast.gateway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.GridEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Consoles get an alarm for a lost outstation or gateway, and another for its return. */
class ConnectionAlarmScenarioTest extends ScenarioFixture {
  @Test
  void lostOutstationRaisesOneAlarmUntilItReturns() {
    startSettledGateway(BUFFERED);
    substation.isReachable = false;
    primary.socket.resetConnection();
    advanceTime(60_000);
    assertThat(listConnectionAlarms()).containsExactly("OUTSTATION_LOST");
    substation.isReachable = true;
    advanceTime(10_000);
    assertThat(listConnectionAlarms()).containsExactly("OUTSTATION_LOST", "restored");
  }

  @Test
  void silentOutstationRaisesAlarmAfterT1() {
    startSettledGateway(BUFFERED);
    substation.isReachable = false;
    primary.socket.cutConnection();
    advanceTime(17_000);
    assertThat(listConnectionAlarms()).containsExactly("OUTSTATION_LOST");
  }

  @Test
  void stopRaisesAlarmBeforeExit() {
    startSettledGateway(BUFFERED);
    stopPrimary();
    assertThat(listConnectionAlarms()).containsExactly("GATEWAY_STOPPED");
  }

  @Test
  void killOfOnlyGatewayRaisesAlarmInIdleGroupWhenItsLeaseExpires() {
    startSettledGateway(BUFFERED);
    primary.killProcess();
    advanceTime(20_100);
    assertThat(listConnectionAlarms()).containsExactly("LEASE_EXPIRED");
  }

  @Test
  void cutOfOnlyGatewayRaisesAlarmUntilItReturns() {
    startSettledGateway(BUFFERED);
    primary.uplink.setOutage(30_000);
    advanceTime(20_100);
    assertThat(listConnectionAlarms()).containsExactly("LEASE_EXPIRED");
    advanceTime(30_000);
    assertThat(listConnectionAlarms()).containsExactly("LEASE_EXPIRED", "restored");
  }

  private List<String> listConnectionAlarms() {
    return streamAlarms()
        .filter(alarm -> alarm.update().point().equals(GridEvent.Alarm.CONNECTION_POINT))
        .map(alarm -> alarm.update().value() == 1 ? "restored" : alarm.disconnectCause().name())
        .toList();
  }
}
