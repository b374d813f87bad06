package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.GatewayOption.SINGLE_CONFIRMATIONS;
import static io.gridcast.gateway.simulation.SimulatedSubstation.STATUS;
import static io.gridcast.grid.message.Command.Action.DIRECT_OPERATE;
import static io.gridcast.grid.message.Command.Action.SELECT;
import static io.gridcast.grid.message.CommandResult.Status.SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.outstation.Equipment.Decision;
import io.gridcast.gateway.outstation.Equipment.Response;
import io.gridcast.gateway.outstation.OutstationVariant.Deviation;
import io.gridcast.gateway.outstation.OutstationVariant.EventBuffer;
import io.gridcast.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of two gateways is connected, and how soon the other takes over. */
class TakeoverScenarioTest extends ScenarioFixture {
  @Test
  void standbyLeavesOutstationAndSlowCommandsToLeaseHolder() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
    startStandby();
    scriptDecisions(new Decision(Response.POSITIVE, 8000));
    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(SUCCEEDED);
    assertThat(simulation.advanceUntil(() -> standby.socket.getLink() != null, 60_000)).isFalse();
    assertThat(substation.startedLinks).hasSize(1);
  }

  @Test
  void loserOfRaceForLeaseStartsNoDataTransfer() {
    createSimulation(BUFFERED);
    standby.startProcess();
    startPrimary();
    assertThat(substation.startedLinks).hasSize(1);
  }

  @Test
  void standbyTakesOverAtOnceAfterStopWithSilentOutstation() {
    startSettledGateway(BUFFERED);
    startStandby();
    primary.socket.cutConnection();
    primary.requestStop();
    waitUntil(standby::isConnected, 2000);
  }

  @Test
  void standbyTakesOverAtEndOfLeaseAfterKill() {
    startSettledGateway(BUFFERED);
    startStandby();
    primary.killProcess();
    waitUntil(standby::isConnected, 20_500);
  }

  @Test
  void waitingCommandShortensTakeover() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS, GatewayOption.CLAIM_EACH_COMMAND);
    startStandby();
    primary.killProcess();
    long commandNumber = sendCommand(SELECT);
    waitUntil(standby::isConnected, 5000);
    assertThat(awaitResult(commandNumber).status()).isEqualTo(SUCCEEDED);
  }

  @Test
  void restartedGatewayTakesOverAfter3Seconds() {
    startSettledGateway(BUFFERED);
    primary.killProcess();
    primary.startProcess();
    waitUntil(primary::isConnected, 4000);
  }

  @Test
  void suspendedGatewayLosesLeaseAndStandsByAfterwards() {
    startSettledGateway(PER_GATEWAY);
    startStandby();
    primary.pauseProcess(25_000);
    waitUntil(standby::isConnected, 20_500);
    advanceTime(10_000);
    assertThat(primary.socket.getLink()).isNull();
    assertThat(substation.startedLinks).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"process", "uplink", "socket"})
  void replacedGatewayStartsNoDataTransferAfterDelay(String delayedPart) {
    acquireLeaseAtOutstationThatStopsOldConnection();
    switch (delayedPart) {
      case "process" -> primary.pauseProcess(6500);
      case "uplink" -> primary.uplink.setOutage(6500);
      default -> primary.socket.stallConnection(6500);
    }
    standby.startProcess();
    advanceTime(10_000);
    reportValues(STATUS, 1);
    expectAlarms(STATUS, "1");
    assertThat(substation.startedLinks).hasSize(1);
  }

  @Test
  void holderReconnectsAfterHeldStartOfSuspendedGatewayHasStoppedIt() {
    acquireLeaseAtOutstationThatStopsOldConnection();
    primary.socket.stallConnection(6500);
    advanceTime(200);
    primary.pauseProcess(UNLIMITED_MILLIS);
    standby.startProcess();
    advanceTime(10_000);
    assertThat(standby.isConnected()).isFalse();
    waitUntil(standby::isConnected, 60_000);
  }

  @Test
  void valueIsNotTopicalWithin4SecondsAfterHeldStartHasStoppedHolder() {
    acquireLeaseAtOutstationThatStopsOldConnection();
    primary.socket.stallConnection(6500);
    advanceTime(200);
    primary.pauseProcess(UNLIMITED_MILLIS);
    standby.startProcess();
    advanceTime(10_000);
    setValue(SimulatedSubstation.INTERROGATION_ONLY, 1);
    queueScan(SimulatedSubstation.INTERROGATION_ONLY);
    advanceTime(4100);
    assertThat(isGood(SimulatedSubstation.INTERROGATION_ONLY))
        .isEqualTo(simulation.matchesOutstation(SimulatedSubstation.INTERROGATION_ONLY));
  }

  @Test
  void pointOfQuietOutstationStaysGoodWhileSuccessorSettles() {
    startSettledGateway(BUFFERED);
    primary.killProcess();
    standby.startProcess();
    waitUntil(standby::isConnected, 5000);
    waitUntil(() -> isGood(SimulatedSubstation.BREAKER), 2000);
    assertThat(simulation.advanceUntil(() -> !isGood(SimulatedSubstation.BREAKER), 120_000))
        .isFalse();
  }

  @Test
  void outstationThatClosesAtTestCommandCostsOneReconnection() {
    startSettledGateway(BUFFERED);
    substation.closesAtTestCommand = true;
    primary.killProcess();
    standby.startProcess();
    advanceTime(120_000);
    assertThat(substation.startedLinks).hasSize(3);
    assertThat(isGood(SimulatedSubstation.BREAKER)).isTrue();
  }

  @Test
  void idleOutstationKeepsConnectionAfterTakeover() {
    startSettledGateway(BUFFERED);
    primary.killProcess();
    standby.startProcess();
    advanceTime(300_000);
    assertThat(substation.startedLinks).hasSize(2);
  }

  @Test
  void standbyGetsOnlyConnectionWithin11Seconds() {
    assertTakeoverOfOnlyConnection(11_000);
  }

  /** The limit is that of {@link #waitingCommandShortensTakeover}. */
  @Test
  @ExpectedFailure("late-takeover-with-one-connection")
  void standbyGetsOnlyConnectionAsSoonAsItHasLease() {
    assertTakeoverOfOnlyConnection(5000);
  }

  /** An outstation without an event buffer loses the events between two connections. */
  @Test
  void keepsOnlyConnectionFor7SecondsWhileNoGatewayReachesTheGroup() {
    startSettledGateway(UNBUFFERED.withDeviation(Deviation.ONE_CONNECTION));
    startStandby();
    primary.uplink.setOutage(UNLIMITED_MILLIS);
    standby.uplink.setOutage(UNLIMITED_MILLIS);
    sendCommand(SELECT);

    assertThat(simulation.advanceUntil(() -> !primary.isConnected(), 7000)).isFalse();
  }

  private void assertTakeoverOfOnlyConnection(long timeoutMillis) {
    startSettledGateway(UNBUFFERED.withDeviation(Deviation.ONE_CONNECTION));
    startStandby();
    primary.uplink.setOutage(UNLIMITED_MILLIS);
    sendCommand(SELECT);
    waitUntil(standby::isConnected, timeoutMillis);
  }

  @Test
  void reconnectsWithin8SecondsOfOutstationsReturn() {
    startSettledGateway(BUFFERED);
    substation.isReachable = false;
    primary.socket.resetConnection();
    advanceTime(100_000);
    substation.isReachable = true;
    waitUntil(primary::isConnected, 8500);
  }

  /** Returns once the primary's acquisition has committed, before its receipt arrives. */
  private void acquireLeaseAtOutstationThatStopsOldConnection() {
    createSimulation(BUFFERED.withEventBuffer(EventBuffer.LATE_REPLAY));
    primary.startProcess();
    waitUntil(() -> !simulation.group.getGroupStream().isEmpty(), 1000);
  }
}
