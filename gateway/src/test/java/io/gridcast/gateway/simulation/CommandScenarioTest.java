package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.GatewayOption.SINGLE_CONFIRMATIONS;
import static io.gridcast.gateway.simulation.GatewayOption.TIME_TAGGED_COMMANDS;
import static io.gridcast.gateway.simulation.SimulatedSubstation.BREAKER;
import static io.gridcast.gateway.simulation.SimulatedSubstation.REFUSAL;
import static io.gridcast.grid.message.Command.Action.CANCEL;
import static io.gridcast.grid.message.Command.Action.DIRECT_OPERATE;
import static io.gridcast.grid.message.Command.Action.OPERATE;
import static io.gridcast.grid.message.Command.Action.SELECT;
import static io.gridcast.grid.message.CommandResult.Status.EXPIRED;
import static io.gridcast.grid.message.CommandResult.Status.FAILED;
import static io.gridcast.grid.message.CommandResult.Status.SUCCEEDED;
import static io.gridcast.grid.message.CommandResult.Status.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.iec104.CommandEncoder.SetPointFormat;
import io.gridcast.gateway.outstation.Equipment.Decision;
import io.gridcast.gateway.outstation.Equipment.Response;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.PointId;
import io.gridcast.testing.ExpectedFailure;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether and when a command is written. The oracle checks each frame against its command. */
class CommandScenarioTest extends ScenarioFixture {
  @ParameterizedTest
  @EnumSource(names = {"SINGLE_CONFIRMATIONS", "TIME_TAGGED_COMMANDS"})
  void sendsEachTypeAndActionOneAtATime(GatewayOption option) {
    startSettledGateway(BUFFERED, option);
    scriptDecisions(new Decision(Response.POSITIVE, 2000));
    List<Long> commandNumbers = new ArrayList<>();
    for (Command command :
        List.of(
            createCommand(SELECT),
            createCommand(2002, Command.Type.SINGLE, 1),
            createCommand(2003, Command.Type.SET_POINT, -12.5))) {
      for (Command.Action action : List.of(SELECT, CANCEL, SELECT, OPERATE, DIRECT_OPERATE)) {
        commandNumbers.add(simulation.group.sendCommand(command.withAction(action)));
      }
    }
    advanceTime(2000);
    assertThat(substation.requests).hasSize(1);
    assertThat(commandNumbers).map(number -> awaitResult(number).status()).containsOnly(SUCCEEDED);
    assertThat(substation.requests).hasSize(15);
  }

  @ParameterizedTest
  @CsvSource({"NORMALIZED, -0.5, 1", "SCALED, -300, 0.5", "FLOAT, 0.25, 1e300"})
  void failsSetPointThatItsFormatCannotRepresent(
      SetPointFormat format, double valid, double invalid) {
    createSimulation(BUFFERED, SINGLE_CONFIRMATIONS);
    simulation.setPointFormat = format;
    startPrimary();
    assertThat(runCommand(createCommand(2003, Command.Type.SET_POINT, invalid))).isEqualTo(FAILED);
    assertThat(runCommand(createCommand(0, Command.Type.SET_POINT, valid))).isEqualTo(FAILED);
    assertThat(runCommand(createCommand(2003, Command.Type.SET_POINT, valid))).isEqualTo(SUCCEEDED);
    assertThat(substation.requests).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"NEGATIVE", "NONE"})
  void doesNotOperateWithoutPositiveConfirmationOfSelect(Response response) {
    startSettledGateway(BUFFERED);
    scriptDecisions(new Decision(response, 100));
    simulation.group.sendCommand(createCommand(SELECT).withLifetime(30_000));
    assertThat(runCommand(createCommand(OPERATE).withLifetime(30_000))).isEqualTo(FAILED);
    assertThat(substation.requests).hasSize(1);
  }

  @Test
  void doesNotOperateOnAnotherConnectionThanItsSelect() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
    assertThat(runCommand(SELECT)).isEqualTo(SUCCEEDED);
    resetConnection();
    assertThat(runCommand(OPERATE)).isEqualTo(FAILED);
    assertThat(substation.requests).hasSize(1);
  }

  @Test
  void doesNotOperateAfterItsSelectExpiredUnsent() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
    assertThat(runCommand(createCommand(SELECT).withLifetime(2000))).isEqualTo(SUCCEEDED);
    advanceTime(3000);
    scriptDecisions(new Decision(Response.POSITIVE, 4000));
    simulation.group.sendCommand(createCommand(2002, Command.Type.SINGLE, 1));
    long select = simulation.group.sendCommand(createCommand(SELECT).withLifetime(3000));
    assertThat(runCommand(OPERATE)).isEqualTo(FAILED);
    assertThat(awaitResult(select).status()).isEqualTo(EXPIRED);
    assertThat(substation.requests).hasSize(2);
  }

  @Test
  void failsCommandAfter2SecondsWithoutConnection() {
    createSimulation(BUFFERED);
    substation.isReachable = false;
    primary.startProcess();
    advanceTime(10_000);
    long commandNumber = sendCommand(DIRECT_OPERATE);
    advanceTime(3000);
    assertThat(simulation.group.readCommand(commandNumber).result().status()).isEqualTo(FAILED);
  }

  @Test
  void doesNotWriteCommandThatExpiresAfterItsClaim() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS, GatewayOption.CLAIM_EACH_COMMAND);
    long commandNumber = claimCommand(createCommand(DIRECT_OPERATE).withLifetime(1000));
    primary.uplink.setOutage(1500);
    assertThat(awaitResult(commandNumber).status()).isEqualTo(EXPIRED);
    assertThat(substation.requests).isEmpty();
  }

  @Test
  void writesLateGrantAfterRenewal() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS, GatewayOption.CLAIM_EACH_COMMAND);
    long commandNumber = claimCommand(createCommand(DIRECT_OPERATE));
    primary.uplink.setOutage(4000);
    assertThat(awaitResult(commandNumber).status()).isEqualTo(SUCCEEDED);
    expectAlarms(BREAKER, "2");
  }

  @Test
  void replacedGatewayDoesNotWriteItsGrant() {
    startSettledGateway(PER_GATEWAY, SINGLE_CONFIRMATIONS, GatewayOption.CLAIM_EACH_COMMAND);
    startStandby();
    long commandNumber = claimCommand(createCommand(DIRECT_OPERATE).withLifetime(30_000));
    primary.uplink.setOutage(UNLIMITED_MILLIS);
    waitUntil(standby::isConnected, 6000);
    assertThat(primary.isConnected()).isTrue();
    primary.uplink.setOutage(0);
    assertThat(awaitResult(commandNumber).status()).isIn(UNKNOWN, FAILED);
    advanceTime(5000);
    assertThat(substation.requests).isEmpty();
  }

  @Test
  void resetsConnectionSoThatHeldFrameIsNotDeliveredAfterExpiry() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS, GatewayOption.CLAIM_EACH_COMMAND);
    long commandNumber = claimCommand(createCommand(DIRECT_OPERATE).withLifetime(2000));
    primary.socket.stallConnection(2000);
    assertThat(awaitResult(commandNumber).status()).isEqualTo(UNKNOWN);
    advanceTime(5000);
    assertThat(substation.requests).isEmpty();
  }

  @Test
  @ExpectedFailure("b5-execute-after-expiry")
  void frameOfSuspendedGatewayDoesNotArriveAfterItsExpiryWithoutATimeTag() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS, GatewayOption.CLAIM_EACH_COMMAND);
    claimCommand(createCommand(DIRECT_OPERATE).withLifetime(2000));
    primary.socket.stallConnection(2500);
    advanceTime(500);
    primary.pauseProcess(5000);
    advanceTime(1500);
    int timelyCount = substation.requests.size();

    advanceTime(5000);

    assertThat(substation.requests).hasSize(timelyCount);
  }

  /** bug-b5-execute-after-expiry: only the outstation can refuse a frame that was held back. */
  @Test
  void frameOfSuspendedGatewayCanBeLateAndItsTimeTagShowsThat() {
    startSettledGateway(BUFFERED, TIME_TAGGED_COMMANDS, GatewayOption.CLAIM_EACH_COMMAND);
    long commandNumber = claimCommand(createCommand(DIRECT_OPERATE).withLifetime(2000));
    primary.socket.stallConnection(2500);
    advanceTime(500);
    primary.pauseProcess(5000);
    scriptDecisions(REFUSAL);
    waitUntil(() -> !substation.requests.isEmpty(), 2500);
    ByteBuffer object = ByteBuffer.wrap(substation.lastRequest.objects());
    int tagMillis = Short.toUnsignedInt(object.order(ByteOrder.LITTLE_ENDIAN).getShort(4));
    assertThat(Math.floorMod(simulation.clock.getMillis() - tagMillis, 60_000))
        .as("the tag's age, for an outstation that accepts 10 s")
        .isBetween(10_001, 11_000);
    assertThat(awaitResult(commandNumber).status()).isIn(FAILED, UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsUnknownAndDoesNotRepeatAfterDisconnectOrKill(boolean isKilled) {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
    startStandby();
    scriptDecisions(new Decision(Response.POSITIVE, 1000));
    long commandNumber = sendCommand(DIRECT_OPERATE);
    waitUntil(() -> !substation.requests.isEmpty(), 1000);
    if (isKilled) {
      primary.killProcess();
    } else {
      primary.socket.resetConnection();
    }
    assertThat(awaitResult(commandNumber).status()).isEqualTo(UNKNOWN);
    advanceTime(30_000);
    assertThat(substation.requests).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1200, SUCCEEDED", "3000, UNKNOWN"})
  void stopGivesCommandInProgress1500Millis(int delayMillis, Status expectedStatus) {
    startSettledGateway(UNBUFFERED, SINGLE_CONFIRMATIONS);
    scriptDecisions(new Decision(Response.POSITIVE, delayMillis));
    long commandNumber = sendCommand(DIRECT_OPERATE);
    waitUntil(() -> !substation.requests.isEmpty(), 1000);
    stopPrimary();
    assertThat(simulation.group.readCommand(commandNumber).result().status())
        .isEqualTo(expectedStatus);
  }

  @Test
  void backlogOfExpiredCommandsDoesNotExpireNewOne() {
    createSimulation(BUFFERED, SINGLE_CONFIRMATIONS);
    for (int index = 0; index < 200; index++) {
      sendCommand(DIRECT_OPERATE);
    }
    advanceTime(11_000);
    primary.uplink.delayMillis = 300;
    primary.startProcess();
    assertThat(runCommand(SELECT)).isEqualTo(SUCCEEDED);
    assertThat(substation.requests).hasSize(1);
    waitUntil(() -> simulation.group.getResults().size() == 201, 5000);
  }

  /** bug-snapshot-rollback-grants-claim-twice. */
  @Test
  void doesNotRepeatCommandWhoseClaimTheGroupHasLost() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
    Command command =
        createCommand(DIRECT_OPERATE)
            .withLifetime(120_000)
            .withDeadline(simulation.clock.getUnixMicros() + 60_000_000);
    assertThat(runCommand(command)).isEqualTo(SUCCEEDED);
    stopPrimary();
    simulation.group.formatState();
    startPrimary();
    assertThat(runCommand(command)).isEqualTo(UNKNOWN);
    assertThat(substation.requests).hasSize(1);
  }

  @Test
  void tagAfterRollbackFailsOnlyTheCommandThatWasNeverSent() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
    Command command =
        createCommand(DIRECT_OPERATE)
            .withLifetime(120_000)
            .withDeadline(simulation.clock.getUnixMicros() + 60_000_000);
    assertThat(runCommand(command)).isEqualTo(SUCCEEDED);
    stopPrimary();
    simulation.group.formatState();
    long executedNumber = simulation.group.sendCommand(command);
    long unsentNumber = simulation.group.sendCommand(command);
    simulation.group.setTag(command.point(), "crew");
    startPrimary();
    assertThat(awaitResult(executedNumber).status()).isEqualTo(UNKNOWN);
    assertThat(awaitResult(unsentNumber).status()).isEqualTo(FAILED);
    assertThat(awaitResult(unsentNumber).detail()).isEqualTo("the point is tagged: crew");
    assertThat(substation.requests).hasSize(1);
  }

  /** Returns once the claim has committed, before its grant arrives. */
  private long claimCommand(Command command) {
    long commandNumber = simulation.group.sendCommand(command);
    waitUntil(() -> simulation.group.readCommand(commandNumber).claimed(), 1000);
    return commandNumber;
  }

  private static Command createCommand(int address, Command.Type type, double value) {
    return new Command(
        SimulatedGroup.SUBSTATION_INDEX, PointId.ofNumber(address), DIRECT_OPERATE, type, value);
  }
}
