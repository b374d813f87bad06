package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandReference;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.SwitchState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CommandsTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(3);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final ClientId OTHER_CONSOLE = ClientId.ofConsole(1);
  private static final Command DIRECT = createCommand(3, 7, Action.DIRECT_OPERATE, 1);
  private static final Command SELECT = DIRECT.withAction(Action.SELECT);
  private static final Command OPERATE = DIRECT.withAction(Action.OPERATE);
  private static final Command CANCEL = DIRECT.withAction(Action.CANCEL);
  private static final long LIFETIME_MICROS = Command.DEFAULT_LIFETIME_MILLIS * 1000L;

  private final InMemoryGroup group = new InMemoryGroup();

  @Test
  void deliversCommandToSubstationAndFirstResultToIssuingConsole() {
    Command command = DIRECT.withAttachment(new byte[GridFormat.MAX_ATTACHMENT_BYTES]);
    long expiryMicros = group.advanceTime(0) + LIFETIME_MICROS;
    CommandResult result = new CommandResult(1, Status.FAILED, "interlocked", expiryMicros);

    assertThat(group.applyUpdate(OTHER_CONSOLE, command))
        .isEqualTo(new Command.Receipt(1, expiryMicros));
    assertThat(group.getOutbox(SUBSTATION))
        .singleElement()
        .usingRecursiveComparison()
        .isEqualTo(new GridEvent.CommandIssued(1, 1, expiryMicros, command));
    assertThatThrownBy(() -> group.applyUpdate(ClientId.ofSubstation(4), result))
        .hasMessageContaining("not a retained command of substation-4");
    assertThat(group.applyUpdate(SUBSTATION, result)).isEqualTo(CommandResult.Receipt.DELIVERED);
    assertThat(
            group.applyUpdate(
                SUBSTATION,
                new CommandResult(group.getCommand(SUBSTATION, 1), Status.SUCCEEDED, "")))
        .isEqualTo(CommandResult.Receipt.DUPLICATE);
    assertThat(group.getOutbox(OTHER_CONSOLE))
        .singleElement()
        .extracting("result")
        .isEqualTo(result.withExpiry(0));
    assertThat(group.getOutbox(CONSOLE)).isEmpty();
    assertThat(group.answerQuery(CONSOLE, new GridQuery.ReadHistory(3, 0))).hasSize(2);
  }

  @Test
  void refusesClaimAndResultOfAnotherCommandWithTheSameNumber() {
    long expiryMicros = group.applyUpdate(CONSOLE, DIRECT).expiryMicros();
    CommandClaim claim = new CommandClaim(1);
    CommandResult result = new CommandResult(1, Status.SUCCEEDED, "");

    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, claim.withExpiry(expiryMicros - 1)))
        .hasMessageContaining("names another command");
    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, result.withExpiry(expiryMicros - 1)))
        .hasMessageContaining("names another command");
    assertThat(group.applyUpdate(SUBSTATION, claim.withExpiry(expiryMicros)).status())
        .isEqualTo(CommandClaim.Status.GRANTED);
    assertThat(group.applyUpdate(SUBSTATION, result.withExpiry(expiryMicros)))
        .isEqualTo(CommandResult.Receipt.DELIVERED);
  }

  /** A replay that rejects the first command of a log entry gives its number to the second. */
  @Test
  void refusesClaimAndResultOfAnotherCommandWithTheSameNumberAndExpiry() {
    InMemoryGroup original = new InMemoryGroup();
    original.applyUpdate(CONSOLE, DIRECT);
    GridEvent.CommandIssued first = original.getCommand(SUBSTATION, 1);
    group.applyUpdate(CONSOLE, createCommand(3, 8, Action.DIRECT_OPERATE, 1));

    assertThat(group.getCommand(SUBSTATION, 1).expiryMicros()).isEqualTo(first.expiryMicros());
    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, new CommandClaim(first)))
        .hasMessageContaining("names another command");
    assertThatThrownBy(
            () -> group.applyUpdate(SUBSTATION, new CommandResult(first, Status.FAILED, "")))
        .hasMessageContaining("names another command");
  }

  /** A process that starts after a format has nothing but the number. */
  @Test
  void refusesNumberThatWasReadInAnotherHistory() {
    long number = new InMemoryGroup().applyUpdate(CONSOLE, DIRECT).commandNumber();
    group.applyUpdate(CONSOLE, createCommand(3, 8, Action.DIRECT_OPERATE, 0));

    assertThatThrownBy(
            () -> group.applyUpdate(SUBSTATION, new CommandResult(number, Status.SUCCEEDED, "")))
        .hasMessageContaining("pass the command's expiry");
    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, new CommandClaim(number)))
        .hasMessageContaining("pass the command's expiry");
  }

  @Test
  void checksAddedIdentityAndOmitsItFromGroupStream() {
    group.applyUpdate(CONSOLE, DIRECT);
    long expiryMicros = group.getCommand(SUBSTATION, 1).expiryMicros();
    long checksum = group.getCommand(SUBSTATION, 1).computeChecksum();
    CommandClaim claim = new CommandClaim(1);
    CommandResult result = new CommandResult(1, Status.FAILED, "interlocked");

    for (CommandReference reference : List.<CommandReference>of(claim, result)) {
      assertThatThrownBy(
              () ->
                  group.applyUpdate(
                      SUBSTATION, reference.withAddedIdentity(expiryMicros + 1, checksum)))
          .hasMessageContaining("names another command");
      assertThatThrownBy(
              () ->
                  group.applyUpdate(
                      SUBSTATION, reference.withAddedIdentity(expiryMicros, checksum ^ 2)))
          .hasMessageContaining("names another command");
      group.applyUpdate(SUBSTATION, reference.withAddedIdentity(expiryMicros, checksum));
    }

    assertThat(group.getGroupStream()).containsExactly(DIRECT, claim, result);
  }

  @Test
  void usagesStayConstantThroughEvictionsAndRemovedSelections() {
    int cycleCount = Quotas.RETAINED_COMMANDS_PER_SUBSTATION / 2;
    runSelectionCycles(0, cycleCount);
    Map<ClientId, Long> usedBytes = Map.copyOf(group.usedBytes);

    runSelectionCycles(cycleCount, 2 * cycleCount);

    assertThat(group.usedBytes).isEqualTo(usedBytes).hasSize(3);
    assertThat(usedBytes.values()).allMatch(byteCount -> byteCount > 0);
    assertThat(usedBytes.values().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(group.countStoredBytes());
  }

  /** In each cycle one console's select fails, and the other console's expires. */
  private void runSelectionCycles(int firstCycle, int endCycle) {
    for (int cycle = firstCycle; cycle < endCycle; cycle++) {
      group.applyUpdate(CONSOLE, SELECT);
      group.applyUpdate(
          SUBSTATION,
          new CommandResult(group.getCommand(SUBSTATION, 2 * cycle + 1), Status.FAILED, "locked"));
      group.applyUpdate(OTHER_CONSOLE, SELECT);
      group.applyUpdate(
          SUBSTATION,
          new CommandResult(group.getCommand(SUBSTATION, 2 * cycle + 2), Status.SUCCEEDED, ""));
      group.advanceTime(2 * LIFETIME_MICROS);
    }
  }

  @Test
  void unansweredCommandsUseNoQuotaOfTheirSubstation() {
    group.applyUpdate(CONSOLE, DIRECT);

    assertThat(group.usedBytes.getOrDefault(SUBSTATION, 0L)).isZero();
  }

  @Test
  void groupStreamOmitsClaimsAndResultsWithoutEffect() {
    group.applyUpdate(CONSOLE, DIRECT);
    CommandResult first = new CommandResult(group.getCommand(SUBSTATION, 1), Status.FAILED, "");
    claimCommand(1);
    claimCommand(1);
    group.applyUpdate(SUBSTATION, first);
    group.applyUpdate(
        SUBSTATION, new CommandResult(group.getCommand(SUBSTATION, 1), Status.SUCCEEDED, ""));
    claimCommand(1);
    assertThat(group.getGroupStream())
        .containsExactly(DIRECT, new CommandClaim(group.getCommand(SUBSTATION, 1)), first);
  }

  @Test
  void outageOfUnknownLengthExpiresOnlyEarlierCommandsAndSelections() {
    group.applyUpdate(CONSOLE, SELECT);
    group.epochMicros = group.advanceTime(1);
    assertThat(claimCommand(1)).isEqualTo(CommandClaim.Status.ALREADY_CLAIMED);
    assertThatThrownBy(() -> group.applyUpdate(CONSOLE, OPERATE))
        .hasMessageContaining("not selected");

    group.applyUpdate(CONSOLE, DIRECT.withDeadline(group.epochMicros + 2_000_500));
    assertThat(claimCommand(2)).isEqualTo(CommandClaim.Status.GRANTED);
  }

  @Test
  void operatesOnceAndOnlyWhatTheSameConsoleSelected() {
    assertRejected(CONSOLE, OPERATE, "not selected");
    group.applyUpdate(CONSOLE, SELECT);
    for (Command command : List.of(SELECT, OPERATE, DIRECT, CANCEL)) {
      assertRejected(OTHER_CONSOLE, command, "selected by console-0");
    }
    assertRejected(CONSOLE, createCommand(3, 7, Action.OPERATE, 0), "another type or value");
    assertThat(group.applyUpdate(CONSOLE, OPERATE).commandNumber()).isEqualTo(2);
    assertRejected(CONSOLE, OPERATE, "not selected");
  }

  @Test
  void releasesSelectionOnCancelExpiryAndFailure() {
    group.applyUpdate(CONSOLE, SELECT);
    group.applyUpdate(CONSOLE, CANCEL);
    assertRejected(CONSOLE, OPERATE, "not selected");

    group.applyUpdate(CONSOLE, SELECT);
    group.advanceTime(LIFETIME_MICROS - 1);
    assertRejected(OTHER_CONSOLE, SELECT, "selected by console-0");
    group.advanceTime(1);
    assertRejected(CONSOLE, OPERATE, "expired");

    long number = group.applyUpdate(OTHER_CONSOLE, SELECT).commandNumber();
    group.applyUpdate(
        SUBSTATION, new CommandResult(group.getCommand(SUBSTATION, number), Status.FAILED, ""));
    assertRejected(OTHER_CONSOLE, OPERATE, "not selected");
  }

  @Test
  void unknownSelectKeepsSelectionOnlyIfItsResultSaysSo() {
    group.applyUpdate(CONSOLE, SELECT);
    group.applyUpdate(
        SUBSTATION, new CommandResult(group.getCommand(SUBSTATION, 1), Status.UNKNOWN, ""));
    assertRejected(CONSOLE, OPERATE, "not selected");

    group.applyUpdate(CONSOLE, SELECT);
    group.applyUpdate(
        SUBSTATION,
        new CommandResult(group.getCommand(SUBSTATION, 2), Status.UNKNOWN, "").withKeptSelection());
    assertRejected(OTHER_CONSOLE, SELECT, "selected by console-0");
    assertThat(group.applyUpdate(CONSOLE, OPERATE).commandNumber()).isEqualTo(3);
    assertThat(group.getOutbox(CONSOLE))
        .map(event -> ((GridEvent.CommandCompleted) event).result().permitsOperate())
        .containsExactly(false, true);
  }

  @Test
  void limitsExpiryToDeadline() {
    long nowMicros = group.advanceTime(0);
    assertRejected(CONSOLE, DIRECT.withDeadline(nowMicros), "expired before its commit");
    assertThat(group.applyUpdate(CONSOLE, DIRECT.withDeadline(nowMicros + 5)).expiryMicros())
        .isEqualTo(nowMicros + 5);
  }

  @Test
  void fullOutboxRefusesCommandButNotResult() {
    group.applyUpdate(CONSOLE, DIRECT);
    group.outboxCapacity = 0;
    assertRejected(CONSOLE, DIRECT, "outbox of substation-3 is full");

    CommandResult result = new CommandResult(group.getCommand(SUBSTATION, 1), Status.SUCCEEDED, "");
    assertThat(group.applyUpdate(SUBSTATION, result)).isEqualTo(CommandResult.Receipt.RECORDED);
    assertThat(group.answerQuery(CONSOLE, new GridQuery.ReadCommand(3, 1)).orElseThrow().result())
        .isEqualTo(result.withExpiry(0));
  }

  @Test
  void grantsOneClaimAndNoneAfterExpiry() {
    group.applyUpdate(CONSOLE, DIRECT);
    group.applyUpdate(CONSOLE, DIRECT);
    assertThat(claimCommand(1)).isEqualTo(CommandClaim.Status.GRANTED);
    assertThat(claimCommand(1)).isEqualTo(CommandClaim.Status.ALREADY_CLAIMED);
    group.advanceTime(LIFETIME_MICROS);
    assertThat(claimCommand(1)).isEqualTo(CommandClaim.Status.ALREADY_CLAIMED);
    assertThat(claimCommand(2)).isEqualTo(CommandClaim.Status.EXPIRED);
    group.applyUpdate(
        SUBSTATION, new CommandResult(group.getCommand(SUBSTATION, 1), Status.UNKNOWN, ""));
    assertThat(claimCommand(1)).isEqualTo(CommandClaim.Status.COMPLETED);
  }

  @Test
  void boundsRetainedCommandsAndFitsLargestHistoryPage() {
    PointId point = PointId.parse("x".repeat(PointId.MAX_NAME_BYTES));
    Command command =
        new Command(3, point, Action.DIRECT_OPERATE, Command.Type.SET_POINT, 1)
            .withDeadline(1L << 60);
    for (int index = 0; index < 5000; index++) {
      group.applyUpdate(CONSOLE, command);
    }
    for (int number = 1000; number < 5000; number++) {
      group.applyUpdate(
          SUBSTATION,
          new CommandResult(
              group.getCommand(SUBSTATION, number),
              Status.FAILED,
              "x".repeat(CommandResult.MAX_DETAIL_BYTES)));
    }
    assertThat(group.getKeyCount())
        .isEqualTo(2 + Quotas.RETAINED_COMMANDS_PER_SUBSTATION + Quotas.RETAINED_ACTIONS_PER_KIND);
    assertThat(group.answerQuery(CONSOLE, new GridQuery.ReadHistory(3, 0)))
        .hasSize(GridQuery.ReadHistory.PAGE_SIZE);
    assertThat(group.answerQuery(CONSOLE, new GridQuery.ReadHistory(3, 5001)))
        .as("results are the largest entries")
        .hasSize(GridQuery.ReadHistory.PAGE_SIZE)
        .allMatch(entry -> entry.event() instanceof GridEvent.CommandCompleted);
  }

  @Test
  void boundsSelectionsAndUnseenSubstationsPerConsole() {
    group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(1), 1));
    for (int index = 0; index < Quotas.MAX_UNSEEN_SUBSTATIONS_PER_CONSOLE; index++) {
      group.applyUpdate(CONSOLE, createCommand(100 + index, 1, Action.DIRECT_OPERATE, 1));
    }
    assertRejected(CONSOLE, createCommand(99, 1, Action.DIRECT_OPERATE, 1), "quota of 1024");
    for (int point = 0; point < Quotas.MAX_SELECTIONS_PER_CONSOLE_AND_SUBSTATION; point++) {
      group.applyUpdate(CONSOLE, createCommand(3, point, Action.SELECT, 1));
    }
    Command extraSelect = createCommand(3, 99, Action.SELECT, 1);
    assertRejected(CONSOLE, extraSelect, "selection quota");
    assertThat(group.applyUpdate(OTHER_CONSOLE, extraSelect).commandNumber()).isEqualTo(17);
  }

  private CommandClaim.Status claimCommand(long commandNumber) {
    return group
        .applyUpdate(SUBSTATION, new CommandClaim(group.getCommand(SUBSTATION, commandNumber)))
        .status();
  }

  private void assertRejected(ClientId console, Command command, String expectedReason) {
    assertThatThrownBy(() -> group.applyUpdate(console, command))
        .isInstanceOf(RejectedMessageException.class)
        .hasMessageContaining(expectedReason);
  }

  private static Command createCommand(int substation, int point, Action action, int value) {
    return new Command(
        substation,
        PointId.ofNumber(point),
        action,
        Command.Type.DOUBLE,
        SwitchState.ofSinglePoint(value));
  }
}
