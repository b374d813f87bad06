package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.CONFIRMATION;
import static io.gridcast.gateway.ScriptedOutstation.NEGATIVE_CONFIRMATION;
import static io.gridcast.gateway.ScriptedOutstation.TERMINATION;
import static io.gridcast.gateway.ScriptedOutstation.replaceCause;
import static io.gridcast.gateway.ScriptedOutstation.replaceOctet;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only a confirmation that matches the command decides its result. */
class GatewayConfirmationTest extends ConfirmationFixture {
  @ParameterizedTest
  @CsvSource({
    "type, 0, 0x2e",
    "object count, 1, 2",
    "originator, 3, 5",
    "common address, 4, 2",
    "object address, 6, 8",
    "select bit, 9, 0x81",
    "state, 9, 0",
    "pulse qualifier, 9, 5"
  })
  void ignoresConfirmationThatDiffers(String field, int octetIndex, int value) throws Exception {
    startActiveGateway();
    for (boolean accepted : new boolean[] {false, true}) {
      int address = accepted ? 6 : 7;
      outstation.responder = select -> List.of(replaceCause(select, CONFIRMATION));
      assertThat(awaitStatus(issueCommand(address, Action.SELECT))).isEqualTo(Status.SUCCEEDED);
      outstation.responder =
          execute ->
              List.of(
                  replaceCause(
                      replaceOctet(execute, octetIndex, value),
                      accepted ? NEGATIVE_CONFIRMATION : CONFIRMATION),
                  replaceCause(execute, accepted ? CONFIRMATION : NEGATIVE_CONFIRMATION));
      assertThat(awaitStatus(issueCommand(address, Action.OPERATE)))
          .as(field)
          .isEqualTo(accepted ? Status.SUCCEEDED : Status.FAILED);
    }
  }

  @Test
  void ignoresRefusalOfDeactivationDuringExecute() throws Exception {
    startActiveGateway();
    outstation.responder =
        command -> List.of(replaceCause(command, 0x49), replaceCause(command, CONFIRMATION));
    assertThat(awaitStatus(issueCommand(7, Action.DIRECT_OPERATE))).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void ignoresConfirmationThatWasSentBeforeCommandArrived() throws Exception {
    startActiveGateway();
    outstation.discardInput();
    long number = issueCommand(7, Action.DIRECT_OPERATE);
    waitUntil(() -> !outstation.commands.isEmpty());
    outstation.sendEvents(replaceCause(outstation.commands.get(0), CONFIRMATION));
    waitUntilPublished();
    outstation.closeConnection();
    assertThat(awaitStatus(number)).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void awaitsTerminationOfPossibleCopyIfEarlierCommandHadOne() throws Exception {
    startActiveGateway();
    outstation.responder =
        command -> List.of(replaceCause(command, CONFIRMATION), replaceCause(command, TERMINATION));
    for (int count = 0; count < 2; count++) {
      assertThat(awaitStatus(issueCommand(7, Action.DIRECT_OPERATE))).isEqualTo(Status.SUCCEEDED);
    }
    outstation.responder = command -> List.of(replaceCause(command, CONFIRMATION));
    assertThat(runCommandWithLateRefusal()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void doesNotReportSuccessForCopyFromOutstationWithoutTerminations() throws Exception {
    startActiveGateway();
    awaitStatus(issueCommand(7, Action.DIRECT_OPERATE));

    assertThat(runCommandWithLateRefusal()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void outstationWithTerminationsDelaysNoResultButRepeatedRefusal() throws Exception {
    confirmationTimeout = Duration.ofMinutes(10);
    startActiveGateway();
    for (boolean accepted : new boolean[] {true, true, false, true, true}) {
      outstation.responder =
          command ->
              accepted
                  ? List.of(replaceCause(command, CONFIRMATION), replaceCause(command, TERMINATION))
                  : List.of(replaceCause(command, NEGATIVE_CONFIRMATION));
      assertThat(awaitStatus(issueCommand(7, Action.DIRECT_OPERATE)))
          .isEqualTo(accepted ? Status.SUCCEEDED : Status.FAILED);
    }
  }

  @Test
  void lateTerminationOfEarlierCommandDoesNotProveAcceptance() throws Exception {
    startActiveGateway();
    awaitStatus(issueCommand(7, Action.DIRECT_OPERATE));
    outstation.responder =
        command -> List.of(replaceCause(command, CONFIRMATION), replaceCause(command, TERMINATION));

    assertThat(runCommandWithLateRefusal()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void reportsUnknownForNegativeTerminationOfPossibleCopy() throws Exception {
    startActiveGateway();
    outstation.responder =
        command -> List.of(replaceCause(command, CONFIRMATION), replaceCause(command, TERMINATION));
    awaitStatus(issueCommand(7, Action.DIRECT_OPERATE));
    outstation.responder = command -> List.of(replaceCause(command, CONFIRMATION));

    assertThat(runCommandWithLateResponse(TERMINATION | 0x40)).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void doesNotReportFailureForCopyOfRefusal() throws Exception {
    startActiveGateway();
    outstation.responder = command -> List.of(replaceCause(command, NEGATIVE_CONFIRMATION));
    awaitStatus(issueCommand(7, Action.DIRECT_OPERATE));

    assertThat(runCommandWithLateResponse(CONFIRMATION)).isEqualTo(Status.UNKNOWN);
  }

  /** Until the refusal, the frames are those of a select that is confirmed twice. */
  @Test
  @ExpectedFailure("b12-copy-of-confirmation")
  void doesNotReportSuccessForCopyOfSelectConfirmation() throws Exception {
    startActiveGateway();
    awaitStatus(issueCommand(7, Action.SELECT));
    Status status = awaitStatus(issueCommand(7, Action.SELECT));
    outstation.sendEvents(replaceCause(outstation.commands.get(1), NEGATIVE_CONFIRMATION));

    assertThat(status).isNotEqualTo(Status.SUCCEEDED);
  }

  @Test
  void doesNotSendOperateAfterLateRefusalOfItsSelect() throws Exception {
    startActiveGateway();
    awaitStatus(issueCommand(7, Action.SELECT));
    awaitStatus(issueCommand(7, Action.SELECT));
    outstation.sendEvents(replaceCause(outstation.commands.get(1), NEGATIVE_CONFIRMATION));
    waitUntilPublished();

    assertThat(awaitStatus(issueCommand(7, Action.OPERATE))).isEqualTo(Status.FAILED);
    assertThat(outstation.commands).hasSize(2);
  }

  @Test
  void lateRefusalOfAnotherCommandKeepsSelection() throws Exception {
    startActiveGateway();
    awaitStatus(issueCommand(7, Action.DIRECT_OPERATE));
    awaitStatus(issueCommand(8, Action.SELECT));
    awaitStatus(issueCommand(7, Action.SELECT));
    outstation.sendEvents(
        replaceCause(outstation.commands.get(0), NEGATIVE_CONFIRMATION),
        replaceCause(outstation.commands.get(1), NEGATIVE_CONFIRMATION),
        replaceCause(outstation.commands.get(2), CONFIRMATION),
        replaceCause(outstation.commands.get(2), 0x49));
    waitUntilPublished();

    assertThat(awaitStatus(issueCommand(7, Action.OPERATE))).isEqualTo(Status.SUCCEEDED);
  }

  @Test
  void doesNotReportSuccessForCopyOfTermination() throws Exception {
    startGatewayWithTerminatedCommand();
    outstation.responder =
        command ->
            List.of(
                replaceCause(command, CONFIRMATION),
                replaceCause(command, TERMINATION),
                replaceCause(command, NEGATIVE_CONFIRMATION));

    assertThat(awaitStatus(issueCommand(7, Action.DIRECT_OPERATE))).isEqualTo(Status.UNKNOWN);
  }

  /** Until the refusal, the frames are those of a command that is carried out twice. */
  @Test
  @ExpectedFailure("b12-copy-of-confirmation")
  void doesNotReportSuccessForCopyOfTerminationLongBeforeRefusal() throws Exception {
    startGatewayWithTerminatedCommand();
    long number = issueCommand(7, Action.DIRECT_OPERATE);

    assertThat(awaitStatusWithDelayedRefusal(number)).isNotEqualTo(Status.SUCCEEDED);
  }

  /** Until the refusal, the frames are those of an execute that is confirmed twice. */
  @Test
  @ExpectedFailure("b12-copy-of-confirmation")
  void doesNotReportSuccessForCopyOfConfirmationWithQueuedCommand() throws Exception {
    startActiveGateway();
    awaitStatus(issueCommand(7, Action.DIRECT_OPERATE));
    long number = issueCommand(7, Action.DIRECT_OPERATE);
    issueCommand(8, Action.DIRECT_OPERATE);

    assertThat(awaitStatusWithDelayedRefusal(number)).isNotEqualTo(Status.SUCCEEDED);
  }

  /** Refuses the second command once it has a result, or after half the confirmation timeout. */
  private Status awaitStatusWithDelayedRefusal(long number) throws InterruptedException {
    waitUntil(() -> outstation.commands.size() >= 2);
    long refusalNanos = System.nanoTime() + confirmationTimeout.toNanos() / 2;
    waitUntil(() -> findResult(number) != null || System.nanoTime() - refusalNanos >= 0);
    outstation.sendEvents(replaceCause(outstation.commands.get(1), NEGATIVE_CONFIRMATION));
    return awaitStatus(number);
  }

  @Test
  void repeatedSelectBeforeOperateSucceedsWithDefaultTimeouts() throws Exception {
    confirmationTimeout = Duration.ofSeconds(10);
    startGatewayWithTerminatedCommand();
    for (int count = 0; count < 2; count++) {
      long startNanos = System.nanoTime();
      assertThat(awaitStatus(issueCommand(createCommand(Action.SELECT))))
          .isEqualTo(Status.SUCCEEDED);
      group.advanceTime((System.nanoTime() - startNanos) / 1000);
      assertThat(awaitStatus(issueCommand(createCommand(Action.OPERATE))))
          .isEqualTo(Status.SUCCEEDED);
    }
  }

  @Test
  void burstOfRepeatedCommandsSucceedsWithDefaultTimeouts() throws Exception {
    confirmationTimeout = Duration.ofSeconds(10);
    startGatewayWithTerminatedCommand();
    List<Long> numbers =
        IntStream.range(0, 30)
            .mapToObj(unused -> issueCommand(createCommand(Action.DIRECT_OPERATE)))
            .toList();
    awaitStatus(numbers.get(numbers.size() - 1));

    assertThat(numbers.stream().map(number -> findResult(number).status()))
        .containsOnly(Status.SUCCEEDED);
  }

  private void startGatewayWithTerminatedCommand() throws Exception {
    startActiveGateway();
    outstation.responder =
        command -> List.of(replaceCause(command, CONFIRMATION), replaceCause(command, TERMINATION));
    assertThat(awaitStatus(issueCommand(7, Action.DIRECT_OPERATE))).isEqualTo(Status.SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"0x07, SUCCEEDED", "0x47, FAILED"})
  void possibleCopyDoesNotDelayNextCommand(int causeOctet, Status expected) throws Exception {
    confirmationTimeout = Duration.ofMinutes(10);
    startActiveGateway();
    outstation.responder = command -> List.of(replaceCause(command, causeOctet));
    awaitStatus(issueCommand(7, Action.DIRECT_OPERATE));
    long repeatedNumber = issueCommand(7, Action.DIRECT_OPERATE);
    long nextNumber = issueCommand(8, Duration.ofSeconds(4));
    // Half of its lifetime, the longest wait of a queued command, exceeds the test's timeout.
    long lastRepeatedNumber = issueCommand(8, Action.DIRECT_OPERATE);
    long lastNumber = issueCommand(9, Action.DIRECT_OPERATE);

    assertWithinTimeout("the last command has a result", () -> findResult(lastNumber) != null);
    assertThat(findResult(nextNumber).status()).isEqualTo(expected);
    assertThat(findResult(lastRepeatedNumber).status()).isEqualTo(expected);
    assertThat(findResult(repeatedNumber).status()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"false, 0x47, FAILED", "true, 0x47, FAILED", "true, 0x07, UNKNOWN"})
  void lateResponsesToAbandonedCommandDoNotDecideEqualCommand(
      boolean awaits, int causeOctet, Status expected) throws Exception {
    awaitTermination = awaits;
    confirmationTimeout = Duration.ofSeconds(4);
    GatewayProcess process = startActiveGateway();
    String report = ScriptedOutstation.createAsdu(1, 3, 7, "00");
    outstation.responder = command -> outstation.commands.size() == 1 ? List.of(report) : List.of();
    fillReceiveWindow(process);
    long abandonedNumber = issueCommand(7, Action.DIRECT_OPERATE);
    long number = issueCommand(createCommand(Action.DIRECT_OPERATE).withLifetime(8_000));
    waitUntil(() -> outstation.commands.size() == 2);
    issueCommand(8, Action.DIRECT_OPERATE);
    String request = outstation.commands.get(0);
    process.pointResultGate.complete(null);
    outstation.sendEvents(replaceCause(request, CONFIRMATION), replaceCause(request, TERMINATION));
    Thread.sleep(700);
    outstation.sendEvents(
        replaceCause(request, causeOctet), replaceCause(request, TERMINATION | 0x40));

    assertThat(awaitStatus(abandonedNumber)).isEqualTo(Status.UNKNOWN);
    assertThat(awaitStatus(number)).isEqualTo(expected);
  }

  @Test
  void unconfirmedCommandDuringBacklogDoesNotMakeNextCommandExpire() throws Exception {
    confirmationTimeout = Duration.ofSeconds(2);
    GatewayProcess process = startActiveGateway();
    outstation.responder =
        command ->
            command.equals(ScriptedOutstation.createAsdu(45, 6, 7, "01"))
                ? List.of(ScriptedOutstation.createAsdu(1, 3, 7, "00"))
                : List.of(replaceCause(command, CONFIRMATION));
    fillReceiveWindow(process);

    assertNextCommandSucceeds(issueCommand(7, Action.DIRECT_OPERATE));
    assertThat(outstation.connectionCount).hasValue(1);
  }

  @Test
  void retryOfAbandonedCommandSucceedsAfterBacklog() throws Exception {
    confirmationTimeout = Duration.ofSeconds(1);
    abandonUnconfirmedCommand().pointResultGate.complete(null);
    waitUntilPublished();
    // The abandoned command's confirmation timeout elapses without a full receive window.
    Thread.sleep(confirmationTimeout.toMillis() + 200);

    assertRetryStatus(Status.SUCCEEDED);
  }

  @Test
  void confirmationOfLaterCommandShortensWaitForMissingConfirmation() throws Exception {
    confirmationTimeout = Duration.ofSeconds(5);
    abandonUnconfirmedCommand().pointResultGate.complete(null);
    waitUntilPublished();
    Thread.sleep(3_000);

    assertRetryStatus(Status.SUCCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"false, UNKNOWN", "true, SUCCEEDED"})
  void retryOfAbandonedCommandDuringBacklogKeepsConnection(boolean hasTimeTags, Status expected)
      throws Exception {
    confirmationTimeout = Duration.ofSeconds(2);
    timeTaggedCommands = hasTimeTags;
    abandonUnconfirmedCommand();
    Thread.sleep(confirmationTimeout.toMillis() + 200);

    assertRetryStatus(expected);
  }

  @Test
  void retryWhoseConfirmationIsIgnoredTimesOutWithoutReset() throws Exception {
    confirmationTimeout = Duration.ofSeconds(2);
    GatewayProcess process = abandonUnconfirmedCommand();
    long retryNumber = issueCommand(7, Action.DIRECT_OPERATE);
    waitUntilLogged("ignoring the late confirmation");
    process.pointResultGate.complete(null);

    assertThat(awaitStatus(retryNumber)).isEqualTo(Status.UNKNOWN);
    waitUntilPublished();
    assertThat(outstation.connectionCount).hasValue(1);
  }

  @Test
  void secondRetryOfAbandonedCommandSucceeds() throws Exception {
    confirmationTimeout = Duration.ofSeconds(2);
    GatewayProcess process = abandonUnconfirmedCommand();
    long retryNumber = issueCommand(7, Action.DIRECT_OPERATE);
    waitUntilLogged("ignoring the late confirmation");
    process.pointResultGate.complete(null);

    assertThat(awaitStatus(retryNumber)).isEqualTo(Status.UNKNOWN);
    assertRetryStatus(Status.SUCCEEDED);
  }

  /** Each operate ends the wait of its select after 2.5 s, before the confirmation timeout. */
  @Test
  void retriedSelectBeforeOperateSucceeds() throws Exception {
    confirmationTimeout = Duration.ofSeconds(4);
    GatewayProcess process = abandonUnconfirmedCommand(Action.SELECT);
    issueCommand(7, Action.SELECT);
    waitUntilLogged("ignoring the late confirmation");
    process.pointResultGate.complete(null);
    Command operate = createCommand(Action.OPERATE).withLifetime(5_000);
    assertThat(awaitStatus(issueCommand(operate))).isEqualTo(Status.FAILED);
    issueCommand(7, Action.SELECT);

    assertThat(awaitStatus(issueCommand(operate))).isEqualTo(Status.SUCCEEDED);
    assertThat(outstation.connectionCount).hasValue(1);
  }

  /** The receive window stays full, so each confirmation may be that of the previous select. */
  @Test
  void confirmationOfRetryThatBacklogHoldsBackDoesNotDecideSecondRetry() throws Exception {
    confirmationTimeout = Duration.ofSeconds(2);
    abandonUnconfirmedCommand(Action.SELECT);
    long retryNumber = issueCommand(7, Action.SELECT);
    long secondNumber = issueCommand(createCommand(Action.SELECT).withLifetime(4_000));
    issueCommand(9, Duration.ofSeconds(6));

    assertThat(awaitStatus(retryNumber)).isEqualTo(Status.UNKNOWN);
    assertThat(awaitStatus(secondNumber)).isEqualTo(Status.UNKNOWN);
  }

  /** The outstation confirms the first retry within the timeout, and refuses the second. */
  @ParameterizedTest
  @CsvSource({"DIRECT_OPERATE, true", "DIRECT_OPERATE, false", "SELECT, true"})
  void slowConfirmationOfRetryDoesNotDecideSecondRetry(Action action, boolean confirmsOtherPoint)
      throws Exception {
    confirmationTimeout = Duration.ofSeconds(6);
    GatewayProcess process = abandonUnconfirmedCommand(action);
    String request = outstation.commands.get(0);
    long retryNumber = issueCommand(7, action);
    waitUntilLogged("ignoring the late confirmation");
    outstation.responder =
        command ->
            command.equals(request) ? List.of() : List.of(replaceCause(command, CONFIRMATION));
    process.pointResultGate.complete(null);
    if (confirmsOtherPoint) {
      issueCommand(9, Duration.ofSeconds(2));
    }
    long secondNumber = issueCommand(createCommand(action).withLifetime(8_000));
    issueCommand(10, Action.DIRECT_OPERATE);
    Thread.sleep(4_500);
    outstation.sendEvents(replaceCause(request, CONFIRMATION));
    Thread.sleep(500);
    outstation.sendEvents(replaceCause(request, NEGATIVE_CONFIRMATION));

    assertThat(awaitStatus(retryNumber)).isEqualTo(Status.UNKNOWN);
    assertThat(awaitStatus(secondNumber)).isNotEqualTo(Status.SUCCEEDED);
  }

  @Test
  void deferredSelectDelaysNoAlarmAndFailsBeforeNextCommandExpires() throws Exception {
    confirmationTimeout = Duration.ofSeconds(8);
    GatewayProcess process = abandonUnconfirmedCommand(Action.SELECT);
    issueCommand(7, Action.SELECT);
    waitUntilLogged("ignoring the late confirmation");
    awaitStatus(issueCommand(9, Duration.ofMillis(500)));
    process.pointResultGate.complete(null);
    waitUntilPublished();
    waitUntilPublished();
    int writeCount = outstation.commands.size();
    long number = issueCommand(7, Action.SELECT);
    Thread.sleep(200);
    waitUntilPublished();

    assertThat(awaitStatus(issueCommand(10, Duration.ofSeconds(4)))).isEqualTo(Status.SUCCEEDED);
    assertThat(findResult(number).status()).isEqualTo(Status.FAILED);
    assertThat(outstation.commands).hasSize(writeCount + 1);
  }

  private GatewayProcess abandonUnconfirmedCommand() throws Exception {
    return abandonUnconfirmedCommand(Action.DIRECT_OPERATE);
  }

  private void assertRetryStatus(Status expected) throws InterruptedException {
    long retryNumber = issueCommand(7, Action.DIRECT_OPERATE);
    long nextNumber = issueCommand(9, Duration.ofSeconds(4));

    assertThat(awaitStatus(retryNumber)).as("status of the retry").isEqualTo(expected);
    assertThat(awaitStatus(nextNumber)).isEqualTo(Status.SUCCEEDED);
    assertThat(outstation.connectionCount).hasValue(1);
  }

  @Test
  void acceptsConfirmationsWithConstantTimeTag() throws Exception {
    timeTaggedCommands = true;
    confirmationTimeout = Duration.ofSeconds(10);
    startActiveGateway();
    outstation.responder =
        command ->
            List.of(
                replaceCause(
                    command.substring(0, command.length() - 14) + "00008000000000", CONFIRMATION));
    for (int count = 0; count < 2; count++) {
      assertThat(awaitStatus(issueCommand(7, Action.DIRECT_OPERATE))).isEqualTo(Status.SUCCEEDED);
    }
  }

  @Test
  void confirmationTimeoutExcludesWaitForReceiveWindow() throws Exception {
    confirmationTimeout = Duration.ofSeconds(2);
    GatewayProcess process = startActiveGateway();
    outstation.sendWindow = 12;
    process.pointResultGate = new CompletableFuture<>();
    outstation.sendEvents(
        IntStream.range(1, 30)
            .mapToObj(address -> ScriptedOutstation.createAsdu(1, 20, address, "01"))
            .toArray(String[]::new));
    long number = issueCommand(7, Action.DIRECT_OPERATE);
    GatewayFixture.waitUntil(() -> !outstation.commands.isEmpty());
    Thread.sleep(2_500);
    process.pointResultGate.complete(null);

    assertThat(awaitStatus(number)).isEqualTo(Status.SUCCEEDED);
    assertThat(outstation.connectionCount).hasValue(1);
  }

  @Test
  void repeatedSelectCompletesWhileReceiveWindowStaysFull() throws Exception {
    GatewayProcess process = startActiveGateway();
    assertThat(awaitStatus(issueCommand(7, Action.SELECT))).isEqualTo(Status.SUCCEEDED);
    fillReceiveWindow(process);
    long number = issueCommand(7, Action.SELECT);
    assertWithinTimeout("the select has a result", () -> findResult(number) != null);
    assertThat(findResult(number).status()).isEqualTo(Status.SUCCEEDED);
  }

  private void assertNextCommandSucceeds(long blockingNumber) throws InterruptedException {
    long number = issueCommand(8, Duration.ofSeconds(4));

    assertWithinTimeout("the next command has a result", () -> findResult(number) != null);
    assertThat(findResult(number).status()).isEqualTo(Status.SUCCEEDED);
    assertThat(findResult(blockingNumber).status()).isEqualTo(Status.UNKNOWN);
  }

  private Status runCommandWithLateRefusal() throws InterruptedException {
    return runCommandWithLateResponse(NEGATIVE_CONFIRMATION);
  }

  private Status runCommandWithLateResponse(int causeOctet) throws InterruptedException {
    int previousCount = outstation.commands.size();
    long number = issueCommand(7, Action.DIRECT_OPERATE);
    GatewayFixture.waitUntil(() -> outstation.commands.size() > previousCount);
    Thread.sleep(1_000);
    outstation.sendEvents(replaceCause(outstation.commands.get(previousCount), causeOctet));
    return awaitStatus(number);
  }

  @Test
  void reportsUnknownWhenCopyOfEarlierConfirmationIsContradicted() throws Exception {
    confirmationTimeout = Duration.ofSeconds(5);
    startActiveGateway();
    assertThat(awaitStatus(issueCommand(7, Action.DIRECT_OPERATE))).isEqualTo(Status.SUCCEEDED);
    assertThat(awaitStatus(issueCommand(7, Action.DIRECT_OPERATE))).isEqualTo(Status.SUCCEEDED);
    outstation.responder =
        command ->
            List.of(
                replaceCause(command, CONFIRMATION), replaceCause(command, NEGATIVE_CONFIRMATION));
    assertThat(awaitStatus(issueCommand(7, Action.DIRECT_OPERATE))).isEqualTo(Status.UNKNOWN);
  }
}
