package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.GatewayOption.SINGLE_CONFIRMATIONS;
import static io.gridcast.gateway.simulation.SimulatedSubstation.STATUS;
import static io.gridcast.grid.message.Command.Action.DIRECT_OPERATE;
import static io.gridcast.grid.message.Command.Action.SELECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.outstation.OutstationVariant.EventBuffer;
import io.gridcast.gateway.outstation.OutstationVariant.TimeTags;
import io.gridcast.gateway.outstation.PointValue;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.ConnectionAppend;
import org.junit.jupiter.api.Test;

/** A gateway that meets a restore, a rejection or a partial failure gives up nothing. */
class RecoveryScenarioTest extends ScenarioFixture {
  @Test
  void onlyConnectionWithoutDataCountsAsFailureOfItsAddress() {
    startSettledGateway(BUFFERED);
    resetConnection();
    assertThat(primary.socket.addressFailureCount).isZero();

    primary.socket.cutConnection();

    waitUntil(() -> primary.socket.addressFailureCount == 1, 20_000);
  }

  @Test
  void commandsOfEarlierEpochAreUnknownAndDelayNoOther() {
    createSimulation(BUFFERED, SINGLE_CONFIRMATIONS);
    for (int count = 0; count < 10; count++) {
      simulation.group.sendCommand(createCommand(DIRECT_OPERATE).withLifetime(600_000));
    }
    simulation.group.beginEpoch();

    startPrimary();

    assertThat(simulation.group.getResults())
        .hasSize(10)
        .allMatch(result -> result.status() == Status.UNKNOWN);
    assertThat(substation.requests).isEmpty();
  }

  @Test
  void gatewayWhoseSpoolHasFailedLeavesCommandToStandby() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
    startStandby();

    primary.spool.fault = SimulatedSpool.Fault.IO_ERROR;

    assertThat(runCommand(SELECT)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void standbyKeepsCommandsBehindOneWithoutResult() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS, GatewayOption.CLAIM_EACH_COMMAND);
    startStandby();
    primary.uplink.refusalReason = "the application has failed";
    primary.uplink.isRefused = CommandClaim.class::isInstance;
    sendCommand(DIRECT_OPERATE);
    waitUntil(() -> simulation.group.getOutbox().size() > 4200, 4_000_000);

    stopPrimary();

    assertThat(runCommand(SELECT)).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void batchThatExceedsBudgetOfCallIsSplit() {
    startSettledGateway(BUFFERED);
    primary.uplink.refusalReason = "the call exceeds its budget";
    primary.uplink.isRefused =
        request -> request instanceof ConnectionAppend append && append.records().size() > 2;

    reportValues(STATUS, 1, 0, 1, 0, 1, 0);
    advanceTime(2000);

    expectAlarms(STATUS, "1 0 1 0 1 0");
    assertThat(substation.startedLinks).hasSize(1);
  }

  @Test
  void endedConnectionWithoutRepliesKeepsNoLease() {
    startSettledGateway(BUFFERED);
    startStandby();
    for (int address = 10_000; address < 12_000; address++) {
      substation.outstation.setPoint(new PointValue(PointValue.Type.SINGLE, address, 0));
    }
    primary.uplink.dropsReplies = true;
    substation.outstation.queueScan(10_000, 11_999); // Two batches cannot hold one window of it.

    waitUntil(standby::isConnected, 60_000);

    primary.uplink.dropsReplies = false;
    advanceTime(30_000);
  }

  @Test
  void resetThatOutstationDidNotSeeIsNotClean() {
    startSettledGateway(
        BUFFERED.withEventBuffer(EventBuffer.LATE_REPLAY).withTimeTags(TimeTags.NONE));
    primary.socket.discardWrites();
    reportValues(STATUS, 1);
    expectAlarms(STATUS, "1");

    primary.socket.resetGatewayEnd();
    advanceTime(UNCLEAN_SETTLING_MILLIS);

    expectAlarms(STATUS, "1 1?");
  }
}
