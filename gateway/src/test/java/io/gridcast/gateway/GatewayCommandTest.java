package io.gridcast.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openmuc.j60870.CauseOfTransmission.ACTIVATION_CON;
import static org.openmuc.j60870.CauseOfTransmission.ACTIVATION_TERMINATION;

import io.gridcast.gateway.iec104.CommandEncoder.SetPointFormat;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.SwitchState;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.ASduType;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.ie.IeDoubleCommand;
import org.openmuc.j60870.ie.IeNormalizedValue;
import org.openmuc.j60870.ie.IeQualifierOfSetPointCommand;
import org.openmuc.j60870.ie.IeShortFloat;
import org.openmuc.j60870.ie.IeSingleCommand;
import org.openmuc.j60870.ie.IeTime56;

class GatewayCommandTest extends GatewayFixture {
  private static final int ADDRESS = 0x030201;
  private static final Command SWITCH_ON =
      createCommand(Action.DIRECT_OPERATE, Command.Type.SINGLE, 1);

  @Test
  void executesSingleCommand() throws Exception {
    startGateway();
    IeSingleCommand element =
        getElement(runCommand(SWITCH_ON, ASduType.C_SC_NA_1), IeSingleCommand.class);
    assertThat(element.isCommandStateOn()).isTrue();
    assertThat(element.isSelect()).isFalse();
  }

  @Test
  void selectsThenExecutesDoubleCommand() throws Exception {
    startGateway();
    for (int value = 0; value <= 1; value++) {
      for (Action action : List.of(Action.SELECT, Action.OPERATE)) {
        ASdu asdu =
            runCommand(createCommand(action, Command.Type.DOUBLE, value), ASduType.C_DC_NA_1);
        assertThat(getElement(asdu, IeDoubleCommand.class).getCommandState().name())
            .isEqualTo(value == 1 ? "ON" : "OFF");
        assertThat(getElement(asdu, IeDoubleCommand.class).isSelect())
            .isEqualTo(action == Action.SELECT);
      }
    }
  }

  @Test
  void selectsAndCancelsTimeTaggedSetPoint() throws Exception {
    encoder = createEncoder(SetPointFormat.FLOAT, true);
    startGateway();
    long beforeMillis = System.currentTimeMillis();
    ASdu select =
        runCommand(createCommand(Action.SELECT, Command.Type.SET_POINT, -12.5), ASduType.C_SE_TC_1);
    assertThat(getElement(select, IeShortFloat.class).getValue()).isEqualTo(-12.5f);
    assertThat(getElement(select, IeQualifierOfSetPointCommand.class).isSelect()).isTrue();
    assertThat(getElement(select, IeTime56.class).getTimestamp(2000, TimeZone.getTimeZone("UTC")))
        .isBetween(beforeMillis, System.currentTimeMillis());

    long number = issueCommand(createCommand(Action.CANCEL, Command.Type.SET_POINT, -12.5));
    ASdu cancel = outstation.takeCommand();
    assertThat(cancel.getCauseOfTransmission()).isEqualTo(CauseOfTransmission.DEACTIVATION);
    outstation.sendResponse(cancel, CauseOfTransmission.DEACTIVATION_CON, false);
    assertResult(number, Status.SUCCEEDED, "");
  }

  @Test
  void ignoresConfirmationWithTimeTagOfEarlierCommand() throws Exception {
    encoder = createEncoder(SetPointFormat.FLOAT, true);
    startGateway();
    ASdu earlier = runCommand(SWITCH_ON, ASduType.C_SC_TA_1);
    long earlierMillis = System.currentTimeMillis();
    waitUntil(() -> System.currentTimeMillis() != earlierMillis);

    long number = issueCommand(SWITCH_ON);
    ASdu current = outstation.takeCommand();
    outstation.sendResponse(earlier, ACTIVATION_CON, false);
    outstation.sendResponse(current, ACTIVATION_CON, true);
    assertResult(number, Status.FAILED, "negative confirmation");
  }

  @Test
  void sendsNormalizedSetPointAndRefusesValueOutOfRange() throws Exception {
    encoder = createEncoder(SetPointFormat.NORMALIZED, false);
    startGateway();
    ASdu asdu =
        runCommand(
            createCommand(Action.DIRECT_OPERATE, Command.Type.SET_POINT, -0.5), ASduType.C_SE_NA_1);
    assertThat(getElement(asdu, IeNormalizedValue.class).getUnnormalizedValue()).isEqualTo(-16_384);
    assertResult(
        issueCommand(createCommand(Action.DIRECT_OPERATE, Command.Type.SET_POINT, 1)),
        Status.FAILED,
        "does not fit");
  }

  @Test
  void sendsScaledSetPointAndRefusesFraction() throws Exception {
    encoder = createEncoder(SetPointFormat.SCALED, false);
    startGateway();
    ASdu asdu =
        runCommand(
            createCommand(Action.DIRECT_OPERATE, Command.Type.SET_POINT, -300), ASduType.C_SE_NB_1);
    assertThat(getElement(asdu, IeNormalizedValue.class).getUnnormalizedValue()).isEqualTo(-300);
    assertResult(
        issueCommand(createCommand(Action.DIRECT_OPERATE, Command.Type.SET_POINT, 1.5)),
        Status.FAILED,
        "does not fit");
  }

  @Test
  void doesNotOperateAfterRefusedSelect() throws Exception {
    startGateway();
    long select = issueCommand(SWITCH_ON.withAction(Action.SELECT));
    long operate = issueCommand(SWITCH_ON.withAction(Action.OPERATE));
    outstation.sendResponse(
        outstation.takeCommand(), CauseOfTransmission.UNKNOWN_INFORMATION_OBJECT_ADDRESS, true);
    assertResult(select, Status.FAILED, "unknown information object address");
    assertResult(operate, Status.FAILED, "has not confirmed a select");
  }

  @Test
  void awaitsTerminationOfThisCommandWhenConfigured() throws Exception {
    awaitTermination = true;
    startGateway();
    for (boolean negative : new boolean[] {false, true}) {
      long number = issueCommand(SWITCH_ON);
      ASdu asdu = outstation.takeCommand();
      outstation.sendResponse(
          asdu, ACTIVATION_TERMINATION, !negative); // Left from an earlier command.
      outstation.sendResponse(asdu, ACTIVATION_CON, false);
      outstation.sendResponse(asdu, ACTIVATION_TERMINATION, negative);
      assertResult(number, negative ? Status.UNKNOWN : Status.SUCCEEDED, "");
    }
  }

  @Test
  void neverSendsCommandThatExpiredBeforeOrAfterItsClaim() throws Exception {
    Command.Receipt expired = group.applyUpdate(CONSOLE, SWITCH_ON);
    group.advanceTime(1);
    Command.Receipt expiring = group.applyUpdate(CONSOLE, SWITCH_ON);
    group.advanceTime(
        expired.expiryMicros() - group.advanceTime(0)); // 1 microsecond is left of the second.
    startGateway();

    assertResult(expired.commandNumber(), Status.EXPIRED, "");
    assertResult(expiring.commandNumber(), Status.EXPIRED, "");
    assertThat(List.of(readCommand(1).claimed(), readCommand(2).claimed()))
        .containsExactly(false, true);
  }

  @Test
  void reportsUnknownAndDoesNotRepeatAfterDisconnect() throws Exception {
    startGateway();
    long number = issueCommand(SWITCH_ON);
    outstation.takeCommand();
    outstation.getConnection().close();

    assertResult(number, Status.UNKNOWN, "sent, then the connection ended");
    outstation.takeInterrogation();
    assertNextCommandIsNew();
  }

  @Test
  void reportsUnknownAndReconnectsWithoutConfirmation() throws Exception {
    confirmationTimeout = Duration.ofSeconds(1);
    startGateway();
    long number = issueCommand(SWITCH_ON);
    outstation.takeCommand();

    assertResult(number, Status.UNKNOWN, "no confirmation");
    outstation.takeInterrogation();
  }

  @Test
  void resetsConnectionWhenFrameIsUnacknowledgedAtExpiry() throws Exception {
    startGateway();
    long number = issueCommand(SWITCH_ON.withLifetime(2_000)); // The outstation's t2 is 10 s.
    outstation.takeCommand();

    assertResult(number, Status.UNKNOWN, "did not acknowledge a command before its expiry");
    outstation.takeInterrogation();
  }

  @Test
  void reportsUnknownAndDoesNotRepeatAfterRestart() throws Exception {
    startGateway();
    failingUpdates = update -> update instanceof CommandResult; // As if the process were killed.
    long number = issueCommand(SWITCH_ON);
    outstation.takeCommand();
    gateway.close();
    failingUpdates = update -> false;
    startGateway();

    assertResult(number, Status.UNKNOWN, "not repeated");
    assertNextCommandIsNew();
  }

  @Test
  void sendsNothingUntilClaimIsCommitted() throws Exception {
    startGateway();
    failingUpdates = update -> update instanceof CommandClaim;
    long number = issueCommand(SWITCH_ON);
    waitUntil(() -> logLines.stream().filter(line -> line.startsWith("retrying")).count() >= 2);
    assertThat(outstation.getUntakenCommandCount()).isZero();

    failingUpdates = update -> false;
    outstation.sendResponse(outstation.takeCommand(), ACTIVATION_CON, true);
    assertResult(number, Status.FAILED, "negative confirmation");
  }

  @Test
  void failsCommandWhileOutstationIsDown() throws Exception {
    startGateway();
    outstation.close();
    waitUntil(() -> logLines.stream().anyMatch(line -> line.startsWith("outstation ")));
    assertResult(issueCommand(SWITCH_ON), Status.FAILED, "not sent");
  }

  /** TCP preserves order, so a repeated single command would arrive before this double command. */
  private void assertNextCommandIsNew() throws Exception {
    runCommand(createCommand(Action.DIRECT_OPERATE, Command.Type.DOUBLE, 0), ASduType.C_DC_NA_1);
  }

  private ASdu runCommand(Command command, ASduType expectedType) throws Exception {
    long number = issueCommand(command);
    ASdu asdu = outstation.takeCommand();
    assertThat(asdu.getTypeIdentification()).isEqualTo(expectedType);
    assertThat(asdu.getCauseOfTransmission()).isEqualTo(CauseOfTransmission.ACTIVATION);
    assertThat(asdu.getInformationObjects()[0].getInformationObjectAddress()).isEqualTo(ADDRESS);
    outstation.sendResponse(asdu, ACTIVATION_CON, false);
    assertResult(number, Status.SUCCEEDED, "");
    return asdu;
  }

  private long issueCommand(Command command) {
    long number = group.applyUpdate(CONSOLE, command).commandNumber();
    deliverCommand(number);
    return number;
  }

  private void assertResult(long number, Status expectedStatus, String expectedDetail)
      throws InterruptedException {
    waitUntil(() -> acknowledgedSequence.get() >= number);
    CommandResult result = readCommand(number).result();
    assertThat(result.status()).as(result.detail()).isEqualTo(expectedStatus);
    assertThat(result.detail()).contains(expectedDetail);
  }

  private CommandState readCommand(long number) {
    return group.answerQuery(CONSOLE, new GridQuery.ReadCommand(3, number)).orElseThrow();
  }

  private static <T> T getElement(ASdu asdu, Class<T> type) {
    return Arrays.stream(asdu.getInformationObjects()[0].getInformationElements()[0])
        .filter(type::isInstance)
        .map(type::cast)
        .findFirst()
        .orElseThrow();
  }

  private static Command createCommand(Action action, Command.Type type, double value) {
    PointId point = PointId.ofNumber(ADDRESS);
    Command command =
        type == Command.Type.DOUBLE
            ? new Command(3, point, action, type, SwitchState.ofSinglePoint(value))
            : new Command(3, point, action, type, value);
    return command.withLifetime(60_000);
  }
}
