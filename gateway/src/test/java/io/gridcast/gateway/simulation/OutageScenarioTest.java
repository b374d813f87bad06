package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.GatewayOption.SINGLE_CONFIRMATIONS;
import static io.gridcast.gateway.simulation.SimulatedSubstation.BREAKER;
import static io.gridcast.gateway.simulation.SimulatedSubstation.INTERROGATION_ONLY;
import static io.gridcast.gateway.simulation.SimulatedSubstation.STATUS;
import static io.gridcast.grid.message.Command.Action.DIRECT_OPERATE;
import static io.gridcast.grid.message.CommandResult.Status.SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.outstation.OutstationLink;
import io.gridcast.gateway.outstation.PointValue;
import io.gridcast.grid.message.ConnectionAppend;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What becomes of received frames when the group is unreachable or refuses them. */
class OutageScenarioTest extends ScenarioFixture {
  @Test
  void withholdsAcknowledgementAndKeepsConnectionDuringShortOutage() {
    startSettledGateway(UNBUFFERED);
    advanceTime(ACKNOWLEDGEMENT_MILLIS);
    OutstationLink link = primary.socket.getLink();
    long acknowledgedCount = link.getAcknowledgedCount();
    primary.uplink.setOutage(6000);
    reportValues(STATUS, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0);
    advanceTime(5900);
    assertThat(link.getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    advanceTime(ACKNOWLEDGEMENT_MILLIS);
    expectAlarms(STATUS, "1 0 1 0 1 0 1 0 1 0 1 0 1 0");
    assertThat(link.getAcknowledgedCount()).isEqualTo(acknowledgedCount + 14);
    assertThat(link.isStarted()).isTrue();
  }

  @Test
  void commitsPulseAndLaterScanAfterLongOutage() {
    startSettledGateway(UNBUFFERED);
    primary.uplink.setOutage(60_000);
    reportValues(STATUS, 1, 0);
    queueScan(STATUS);
    advanceTime(70_000);
    expectAlarms(STATUS, "1? 0?");
  }

  @Test
  void repeatsRefusedRequestsInOrder() {
    createSimulation(UNBUFFERED, SINGLE_CONFIRMATIONS);
    primary.uplink.isRefused = request -> simulation.random.nextInt(3) == 0;
    startPrimary();
    for (int pulse = 0; pulse < 20; pulse++) {
      reportValues(STATUS, 1, 0);
      assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(SUCCEEDED);
    }
    advanceTime(5000);
    expectAlarms(STATUS, "1 0 ".repeat(20).strip());
    assertThat(substation.startedLinks).hasSize(1);
  }

  @Test
  void fullGroupStillRaisesAlarmsAndKeepsPointsGood() {
    startSettledGateway(UNBUFFERED);
    primary.uplink.refusalReason = "state quota exceeded";
    primary.uplink.isRefused =
        request -> request instanceof ConnectionAppend append && append.mayGrowState();
    substation.outstation.setPoint(new PointValue(PointValue.Type.SINGLE, 599, 0));
    reportValues(599, 1);
    reportValues(STATUS, 1, 0);
    assertThat(simulation.advanceUntil(() -> !isGood(BREAKER), 30_000)).isFalse();
    expectAlarms(STATUS, "1 0");
    assertThat(listAlarms(599)).singleElement().asString().startsWith("1");
  }

  /** bug-replaced-gateway-invents-alarm. */
  @Test
  void lateInterrogationIsNotComparedWithLaterTrip() {
    startSettledGateway(UNBUFFERED);
    resetConnection();
    cutUplinkDuringInterrogation();
    replacePrimary();
    reportValues(STATUS, 1);
    restoreUplink();
    expectAlarms(STATUS, "1");
    assertThat(readPoint(STATUS).value()).isEqualTo(1);
  }

  /** bug-replaced-gateway-invents-alarm, the change that only the replaced gateway saw. */
  @Test
  void lateInterrogationRaisesChangeThatWasUndone() {
    startSettledGateway(UNBUFFERED);
    resetConnection();
    setValue(INTERROGATION_ONLY, 7);
    cutUplinkDuringInterrogation();
    setValue(INTERROGATION_ONLY, 0);
    replacePrimary();
    reportValues(STATUS, 1);
    restoreUplink();
    expectAlarms(INTERROGATION_ONLY, "7/INTERROGATION?");
    assertThat(simulation.matchesOutstation(INTERROGATION_ONLY)).isTrue();
  }

  /** bug-successor-baseline-invents-alarm. */
  @Test
  void lateInterrogationIsNotComparedWithFirstValueOfSuccessor() {
    createSimulation(UNBUFFERED);
    primary.startProcess();
    cutUplinkDuringInterrogation();
    setValue(STATUS, 1);
    replacePrimary();
    restoreUplink();
    expectAlarms(STATUS, "");
    assertThat(simulation.matchesOutstation(STATUS)).isTrue();
  }

  @Test
  void commitsLargeInterrogationAfterRateDrop() {
    createSimulation(UNBUFFERED);
    for (int address = 10_000; address < 16_000; address++) {
      substation.outstation.setPoint(new PointValue(PointValue.Type.FLOAT, address, address));
    }
    startPrimary();
    advanceTime(ACKNOWLEDGEMENT_MILLIS);
    primary.uplink.bitsPerSecond = 64_000;
    resetConnection();
    advanceTime(240_000);
    assertThat(IntStream.range(10_000, 16_000).filter(simulation::matchesOutstation).count())
        .isEqualTo(6000);
    assertThat(substation.startedLinks).hasSize(2);
  }

  private void cutUplinkDuringInterrogation() {
    int interrogationCount = substation.interrogationCount;
    waitUntil(() -> substation.interrogationCount > interrogationCount, 2000);
    primary.uplink.setOutage(UNLIMITED_MILLIS);
    advanceTime(1000);
  }

  private void replacePrimary() {
    standby.startProcess();
    waitUntil(() -> standby.isConnected() && isGood(STATUS), 6000);
  }

  private void restoreUplink() {
    waitUntil(() -> !primary.spool.isEmpty(), 1000);
    advanceTime(1000);
    primary.uplink.setOutage(0);
    waitUntil(primary.spool::isEmpty, 10_000);
  }
}
