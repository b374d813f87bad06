package io.gridcast.grid.application;

import static io.gridcast.grid.message.GatewayLeaseState.DURATION_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionAlarmTest extends ConnectionFixture {
  @Test
  void leaseOfEarlierEpochEndsAsGroupLost() {
    openSettledConnection();
    group.epochMicros = group.advanceTime(1);

    openConnection();

    assertThat(listAlarms())
        .map(GridEvent.Alarm::disconnectCause)
        .containsExactly(DisconnectCause.GROUP_LOST);
  }

  @Test
  void lossIsRaisedOnceUntilConnectionHasRecordAgain() {
    openSettledConnection().appendEnd(false);
    openConnection().appendEnd(false);
    TestConnection restored = openConnection();
    assertThat(listCauses()).containsExactly(DisconnectCause.OUTSTATION_LOST);
    restored.appendHeartbeats(2);
    group.applyUpdate(
        SUBSTATION,
        new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.RELEASE, restored.lease.leaseId()));
    restored.appendEnd(true);

    assertThat(listCauses())
        .containsExactly(DisconnectCause.OUTSTATION_LOST, null, DisconnectCause.GATEWAY_STOPPED);
    assertThat(listAlarms())
        .allMatch(alarm -> alarm.update().point().equals(GridEvent.Alarm.CONNECTION_POINT))
        .map(alarm -> alarm.update().value())
        .containsExactly(0.0, 1.0, 0.0);
    assertThat(group.answerQuery(CONSOLE, new GridQuery.ReadHistory(3, 0))).hasSize(3);
  }

  @Test
  void takeoverRaisesLossAndRestoration() {
    openSettledConnection();
    openSettledConnection();
    assertThat(listCauses()).containsExactly(DisconnectCause.LEASE_EXPIRED, null);
  }

  @Test
  void timerRaisesLossAtExpiryWithoutGrowingTheState() {
    TestConnection connection = openSettledConnection();
    for (int second = 0; second < 50; second++) {
      assertThat(fireTimersAfter(1_000_000)).isZero();
      connection.appendHeartbeats(1);
    }
    long usedBytes = group.usedBytes.get(SUBSTATION);

    fireTimersAfter(DURATION_MICROS - 1);
    assertThat(listCauses()).isEmpty();
    fireTimersAfter(1);
    assertThat(listCauses()).containsExactly(DisconnectCause.LEASE_EXPIRED);
    assertThat(listAlarms().get(0).substation()).isEqualTo(3);

    assertThat(group.usedBytes.get(SUBSTATION)).isLessThan(usedBytes);
    openConnection(); // It has no record, so its expiry raises nothing.
    fireTimersAfter(DURATION_MICROS);
    assertThat(listCauses()).hasSize(1);
  }

  @Test
  void timerAfterUnansweredProbeRaisesLoss() {
    openSettledConnection();
    group.applyUpdate(
        SUBSTATION,
        new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.PROBE, GatewayLeaseState.NO_LEASE_ID));
    group.advanceTime(GatewayLeaseState.PROBE_TIMEOUT_MICROS);
    group.fireDueTimers();
    assertThat(listCauses()).containsExactly(DisconnectCause.LEASE_EXPIRED);
  }

  @Test
  void eachSubstationHasItsOwnTimer() {
    IntStream.range(0, 20).forEach(index -> openConnection(ClientId.ofSubstation(index)));
    fireTimersAfter(DURATION_MICROS);
    assertThat(listAlarms())
        .map(GridEvent.Alarm::substation)
        .isEqualTo(IntStream.range(0, 20).boxed().toList());
  }

  private int fireTimersAfter(long delayMicros) {
    group.advanceTime(delayMicros);
    return group.fireDueTimers();
  }

  private List<DisconnectCause> listCauses() {
    return listAlarms().stream().map(GridEvent.Alarm::disconnectCause).toList();
  }
}
