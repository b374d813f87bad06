package io.gridcast.audit.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandHistoryTest {
  private final CommandHistory history = new CommandHistory();

  @Test
  void reportsEachViolationOfACommandThatReusesANumber() {
    CommandHistory.Key original = CommandHistory.Key.create(createCommand(7));
    history.recordReceipt(original, 1);
    history.recordDelivery(original);
    history.recordClaim(original);
    CommandResult result = new CommandResult(1, CommandResult.Status.SUCCEEDED, "7");
    List<CommandState> reused = List.of(new CommandState(createCommand(8), true, result));

    assertThat(history.findViolations(List.of(new CommandState(createCommand(7), true, result)), 1))
        .isEmpty();
    assertThat(history.findViolations(List.of(), 2)).isEmpty();
    assertThat(history.findViolations(reused, 1))
        .map(violation -> violation.substring(0, violation.indexOf(' ')))
        .containsExactly("UNDELIVERED", "WRONG_CLAIM", "WRONG_RESULT", "SILENT_WITHDRAWAL");
  }

  private static GridEvent.CommandIssued createCommand(int id) {
    Command command =
        new Command(0, PointId.ofNumber(id), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1)
            .withLifetime(CommandHistory.LONG_LIFETIME_MILLIS);
    return new GridEvent.CommandIssued(1, 0, id, command);
  }
}
