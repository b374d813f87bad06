package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.GatewayOption.AWAIT_TERMINATION;
import static io.gridcast.gateway.simulation.GatewayOption.FEEDBACK;
import static io.gridcast.gateway.simulation.GatewayOption.SINGLE_CONFIRMATIONS;
import static io.gridcast.gateway.simulation.GatewayOption.TIME_TAGGED_COMMANDS;
import static io.gridcast.gateway.simulation.SimulatedSubstation.ACCEPTANCE;
import static io.gridcast.gateway.simulation.SimulatedSubstation.BREAKER;
import static io.gridcast.gateway.simulation.SimulatedSubstation.BREAKER_OFF;
import static io.gridcast.gateway.simulation.SimulatedSubstation.BREAKER_ON;
import static io.gridcast.gateway.simulation.SimulatedSubstation.MEASUREMENT;
import static io.gridcast.gateway.simulation.SimulatedSubstation.NO_RESPONSE;
import static io.gridcast.gateway.simulation.SimulatedSubstation.REFUSAL;
import static io.gridcast.gateway.simulation.SimulatedSubstation.STATUS;
import static io.gridcast.grid.message.Command.Action.DIRECT_OPERATE;
import static io.gridcast.grid.message.Command.Action.OPERATE;
import static io.gridcast.grid.message.Command.Action.SELECT;
import static io.gridcast.grid.message.CommandResult.Status.FAILED;
import static io.gridcast.grid.message.CommandResult.Status.SUCCEEDED;
import static io.gridcast.grid.message.CommandResult.Status.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.outstation.Equipment.Decision;
import io.gridcast.gateway.outstation.Equipment.Response;
import io.gridcast.gateway.outstation.OutstationVariant;
import io.gridcast.gateway.outstation.OutstationVariant.Confirmations;
import io.gridcast.gateway.outstation.OutstationVariant.Deviation;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Which confirmation gives a command a definite result. */
class ConfirmationScenarioTest extends ScenarioFixture {
  private static final int NEGATIVE_BIT = 0x40;
  private static final OutstationVariant REPEATING =
      BUFFERED.withConfirmations(Confirmations.REPEATED);

  @ParameterizedTest
  @EnumSource(names = {"SINGLE_CONFIRMATIONS", "TIME_TAGGED_COMMANDS"})
  void attributedConfirmationDecidesEachEqualCommandAtOnce(GatewayOption option) {
    startSettledGateway(BUFFERED, option);
    scriptDecisions(
        ACCEPTANCE, ACCEPTANCE, REFUSAL, REFUSAL, new Decision(Response.UNKNOWN_ADDRESS, 0));
    long startMillis = simulation.clock.getMillis();
    assertThat(runCommands(DIRECT_OPERATE, 6))
        .containsExactly(SUCCEEDED, SUCCEEDED, FAILED, FAILED, FAILED, SUCCEEDED);
    assertThat(simulation.clock.getMillis() - startMillis).isLessThan(6 * 500);
  }

  @Test
  void unattributedConfirmationGivesUnknown() {
    startSettledGateway(BUFFERED);
    scriptDecisions(ACCEPTANCE, REFUSAL);
    assertThat(runCommands(DIRECT_OPERATE, 2)).containsOnly(UNKNOWN);
  }

  /** bug-b12-copy-of-confirmation (300 ms), bug-sequential-outstation-copy-decides-retry (8 s). */
  @ParameterizedTest
  @CsvSource({"DIRECT_OPERATE, 300", "DIRECT_OPERATE, 8000", "SELECT, 1000"})
  void copyBeforeRefusalGivesUnknown(Command.Action action, int delayMillis) {
    startSettledGateway(REPEATING);
    for (int round = 0; round < 8; round++) {
      scriptDecisions(ACCEPTANCE, new Decision(Response.NEGATIVE, delayMillis));
      assertThat(runCommands(action, 2)).containsOnly(UNKNOWN);
      advanceTime(delayMillis);
    }
  }

  @Test
  void copyWithEarlierTimeTagGivesNoSuccess() {
    startSettledGateway(REPEATING, TIME_TAGGED_COMMANDS);
    for (int round = 0; round < 8; round++) {
      scriptDecisions(ACCEPTANCE, new Decision(Response.NEGATIVE, 2000));
      assertThat(runCommand(DIRECT_OPERATE)).isIn(SUCCEEDED, UNKNOWN);
      assertThat(runCommand(DIRECT_OPERATE)).isIn(FAILED, UNKNOWN);
      advanceTime(2000);
    }
  }

  @Test
  void unmirroredTimeTagProvesNothing() {
    startSettledGateway(
        BUFFERED.withDeviation(Deviation.UNMIRRORED_TIME_TAG), TIME_TAGGED_COMMANDS);
    assertThat(runCommands(DIRECT_OPERATE, 2)).containsOnly(UNKNOWN);
  }

  @Test
  void unmirroredTimeTagSucceedsWithSingleConfirmations() {
    startSettledGateway(
        BUFFERED.withDeviation(Deviation.UNMIRRORED_TIME_TAG),
        TIME_TAGGED_COMMANDS,
        SINGLE_CONFIRMATIONS);
    assertThat(runCommands(DIRECT_OPERATE, 2)).containsOnly(SUCCEEDED);
  }

  @Test
  void reportsSecondConfirmationAsViolatedAssumption() {
    startSettledGateway(REPEATING, SINGLE_CONFIRMATIONS);
    for (int round = 0; round < 8; round++) {
      runCommand(DIRECT_OPERATE);
      advanceTime(1000);
    }
    assertThat(primary.logLines).anyMatch(line -> line.contains("violates an assumption"));
  }

  @Test
  void lateConfirmationDoesNotDecideQueuedEqualCommand() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
    scriptDecisions(new Decision(Response.POSITIVE, 12_000), REFUSAL);
    long first = sendCommand(DIRECT_OPERATE);
    assertThat(runCommand(createCommand(DIRECT_OPERATE).withLifetime(30_000))).isEqualTo(UNKNOWN);
    assertThat(awaitResult(first).status()).isEqualTo(UNKNOWN);
    assertThat(substation.requests).hasSize(2);
  }

  @Test
  void reconnectsAfterUnansweredCommandSoThatRetryIsDefinite() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
    scriptDecisions(NO_RESPONSE);
    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(UNKNOWN);
    waitUntil(() -> substation.startedLinks.size() == 2, 3000);
    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(SUCCEEDED);
  }

  /** bug-intermittent-backlog-drops-equal-commands. */
  @Test
  void sendsEveryEqualCommandBetweenBursts() {
    startSettledGateway(UNBUFFERED, SINGLE_CONFIRMATIONS);
    simulation.workload =
        () -> substation.queueTelemetry(simulation.clock.getMillis() % 5000 < 2000 ? 12 : 0);
    scriptDecisions(NO_RESPONSE);
    List<Long> commandNumbers = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      commandNumbers.add(sendCommand(DIRECT_OPERATE));
      advanceTime(4000);
    }
    assertThat(substation.requests).hasSize(30);
    assertThat(commandNumbers)
        .map(number -> awaitResult(number).status())
        .containsOnly(UNKNOWN, SUCCEEDED)
        .endsWith(SUCCEEDED);
  }

  /** bug-busy-link-withholds-repeated-result. */
  @Test
  void repeatedRefusalHasPromptResultOnSaturatedLink() {
    startSettledGateway(UNBUFFERED, SINGLE_CONFIRMATIONS);
    saturateLink();
    scriptDecisions(REFUSAL, REFUSAL);
    long startMillis = simulation.clock.getMillis();
    assertThat(runCommands(DIRECT_OPERATE, 2)).containsOnly(FAILED);
    assertThat(simulation.clock.getMillis() - startMillis).isLessThan(2000);
  }

  /** bug-busy-link-keeps-retries-unknown. */
  @Test
  void retryOfUnansweredSelectOperatesOnSaturatedLink() {
    startSettledGateway(UNBUFFERED, SINGLE_CONFIRMATIONS);
    saturateLink();
    scriptDecisions(NO_RESPONSE);
    assertThat(awaitResult(sendCommand(SELECT)).keepsSelection()).isFalse();
    reportValues(STATUS, 1, 0);
    CommandResult retry = awaitResult(sendCommand(SELECT));
    assertThat(retry.status()).isEqualTo(UNKNOWN);
    assertThat(retry.keepsSelection()).isTrue();
    assertThat(runCommand(OPERATE)).isEqualTo(SUCCEEDED);
    advanceTime(5000);
    expectAlarms(BREAKER, "2");
    expectAlarms(STATUS, "1 0");
    assertThat(substation.startedLinks).hasSize(1);
  }

  @Test
  void feedbackSucceedsOnlyOnceBreakerHasItsPosition() {
    startSettledGateway(REPEATING, FEEDBACK);
    substation.isBreakerStuck = true;
    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(UNKNOWN);
    substation.isBreakerStuck = false;
    assertThat(runCommands(DIRECT_OPERATE, 2)).containsOnly(SUCCEEDED);
  }

  @Test
  void feedbackIgnoresPositionWhoseChangeWaitsBehindBacklog() {
    startSettledGateway(BUFFERED, FEEDBACK);
    reportValues(BREAKER, BREAKER_ON);
    advanceTime(2000);
    reportValues(MEASUREMENT, new int[150]);
    reportValues(BREAKER, BREAKER_OFF);
    substation.isBreakerStuck = true;
    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(UNKNOWN);
  }

  @Test
  void awaitedTerminationGivesSuccess() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS, AWAIT_TERMINATION);
    assertThat(runCommands(DIRECT_OPERATE, 2)).containsOnly(SUCCEEDED);
  }

  @Test
  void missingTerminationGivesUnknownForExecuteOnly() {
    startSettledGateway(
        BUFFERED.withDeviation(Deviation.NO_TERMINATIONS), SINGLE_CONFIRMATIONS, AWAIT_TERMINATION);
    assertThat(runCommand(SELECT)).isEqualTo(SUCCEEDED);
    assertThat(runCommand(OPERATE)).isEqualTo(UNKNOWN);
  }

  @Test
  void outstandingTerminationKeepsConnectionUntilTimeout() {
    startSettledGateway(BUFFERED.withDeviation(Deviation.NO_TERMINATIONS), AWAIT_TERMINATION);
    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(UNKNOWN);
    assertThat(waitUntil(() -> substation.startedLinks.size() > 1, 13_000)).isGreaterThan(9000);
  }

  @Test
  void negativeTerminationGivesUnknown() {
    startSettledGateway(
        BUFFERED.withDeviation(Deviation.NO_TERMINATIONS), SINGLE_CONFIRMATIONS, AWAIT_TERMINATION);
    long commandNumber = sendCommand(DIRECT_OPERATE);
    advanceTime(1000);
    substation.outstation.queueEvent(
        substation.lastRequest.withCause(Asdu.CAUSE_ACTIVATION_TERMINATION | NEGATIVE_BIT));
    CommandResult result = awaitResult(commandNumber);
    assertThat(result.status()).isEqualTo(UNKNOWN);
    assertThat(result.detail()).contains("negatively");
  }

  @ParameterizedTest
  @CsvSource({
    "46, 7, 0, 513, d1070002, SUCCEEDED",
    "45, 7, 0, 513, d1070002, UNKNOWN", // Another type.
    "46, 73, 0, 513, d1070002, UNKNOWN", // The refusal of a deactivation.
    "46, 7, 1, 513, d1070002, UNKNOWN", // Another originator.
    "46, 7, 0, 514, d1070002, UNKNOWN", // Another common address.
    "46, 7, 0, 513, d2070002, UNKNOWN", // Another object address.
    "46, 7, 0, 513, d1070001, UNKNOWN", // Another value.
    "46, 7, 0, 513, d1070082, UNKNOWN" // Another qualifier.
  })
  void confirmationCountsOnlyIfItMirrorsCommand(
      int typeId, int cause, int originator, int commonAddress, String object, Status expected) {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
    scriptDecisions(new Decision(Response.POSITIVE, UNLIMITED_MILLIS));
    long commandNumber = sendCommand(DIRECT_OPERATE);
    advanceTime(1000);
    substation.outstation.queueEvent(
        new Asdu(typeId, 1, cause, originator, commonAddress, HexFormat.of().parseHex(object)));
    assertThat(awaitResult(commandNumber).status()).isEqualTo(expected);
  }

  @Test
  void confirmationCountsOnlyIfItsFrameAcknowledgesCommand() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
    assertThat(runCommand(DIRECT_OPERATE)).isEqualTo(SUCCEEDED);
    primary.socket.discardWrites();
    long commandNumber = sendCommand(DIRECT_OPERATE);
    advanceTime(500);
    substation.outstation.queueEvent(
        substation.lastRequest.withCause(Asdu.CAUSE_ACTIVATION_CONFIRMATION));
    assertThat(awaitResult(commandNumber).status()).isEqualTo(UNKNOWN);
    assertThat(primary.logLines).anyMatch(line -> line.contains("ignoring a confirmation"));
  }

  private List<Status> runCommands(Command.Action action, int commandCount) {
    return IntStream.range(0, commandCount).mapToObj(unused -> runCommand(action)).toList();
  }
}
