package io.gridcast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.cli.grid.CommandRun;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridResults;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@code command --wait}, {@code --select-before-operate} and {@code read} against a scripted
 * group.
 */
class CommandWaitTest extends LoopbackFixture {
  private static final String OVER_BUDGET =
      "not applied: the sender's earlier calls have used up its work budget; send it again later";

  @TempDir Path directory;
  private GridEvent.CommandIssued issued;
  private int pollCount;
  private volatile CommandResult selectResult;
  private volatile String refusal = "";

  @Test
  void repeatsPollThatIsRejectedForWorkBudget() throws Exception {
    try (CommandRun command = startCommand("--wait", OVER_BUDGET, 3)) {
      assertThat(command.expectExitCode(0).getLines())
          .endsWith("command 1 (direct_operate) succeeded");
    }
  }

  @Test
  void failsOnPollThatIsRejectedForItsContent() throws Exception {
    try (CommandRun command = startCommand("--wait", "substation-3 is unknown", 1)) {
      command.expectExitCode(2).waitForNotice("substation-3 is unknown");
    }
  }

  @Test
  void operatesAfterUnknownSelectOnlyIfItKeepsSelection() throws Exception {
    selectResult = new CommandResult(1, CommandResult.Status.UNKNOWN, "");
    try (CommandRun command = startCommand("--select-before-operate", "", 0)) {
      assertThat(command.expectExitCode(1).getLines())
          .noneMatch(line -> line.contains("(operate)"));
    }
    selectResult = selectResult.withKeptSelection();
    try (CommandRun command = startCommand("--select-before-operate", "", 0)) {
      assertThat(command.expectExitCode(0).getLines()).endsWith("command 1 (operate) succeeded");
    }
  }

  @Test
  void reportsTimeoutOfCommandWithTheLongestRefusal() throws Exception {
    refusal = "r".repeat(CommandResult.MAX_DETAIL_BYTES);
    try (CommandRun command = startCommand("--wait", "", 0)) {
      command.expectExitCode(1).waitForNotice(refusal).waitForNotice("status=unknown");
    }
  }

  @Test
  void readNamesAnotherApplicationAsTheCause() throws Exception {
    runInGroup(() -> group.application = operation -> new Outcome(true, "Mine".getBytes(UTF_8)));
    bundle.write(directory.resolve("bundle"));
    for (String arguments : List.of("read 1", "read", "tag list", "tag set 1 --reason a")) {
      try (CommandRun command =
          new CommandRun(arguments + " --substation 3 --bundle " + directory.resolve("bundle"))) {
        command.expectExitCode(2).waitForNotice("does not run the grid application");
      }
    }
  }

  private CommandRun startCommand(String waitOption, String reason, int rejectionCount)
      throws IOException {
    runInGroup(
        () -> group.application = operation -> applyOperation(operation, reason, rejectionCount));
    Path file = directory.resolve("bundle");
    bundle.write(file);
    return new CommandRun(
        "command --substation 3 breaker off "
            + waitOption
            + " --expiry 50 --timeout 50 --bundle "
            + file);
  }

  private Outcome applyOperation(Operation operation, String reason, int rejectionCount) {
    if (operation.kind() == Operation.Kind.UPDATE) {
      Command command = (Command) GridUpdate.decode(operation.payload());
      long expiryMicros = refusal.isEmpty() ? command.deadlineMicros() : group.getCellMicros();
      issued = new GridEvent.CommandIssued(1, 0, expiryMicros, command);
      return new Outcome(true, new Command.Receipt(1, issued.expiryMicros()).encode());
    }
    if (issued == null) {
      return new Outcome(true, GridResults.encodeOptional(null));
    }
    if (pollCount++ < rejectionCount) {
      return new Outcome(false, reason.getBytes(UTF_8));
    }
    if (!refusal.isEmpty()) {
      CommandState stopped = new CommandState(issued, false, null, refusal);
      return new Outcome(true, GridResults.encodeOptional(stopped.encode()));
    }
    CommandResult result =
        issued.command().action() == Command.Action.SELECT
            ? selectResult
            : new CommandResult(issued, CommandResult.Status.SUCCEEDED, "");
    return new Outcome(
        true, GridResults.encodeOptional(new CommandState(issued, true, result).encode()));
  }
}
