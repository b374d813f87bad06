package io.gridcast.client;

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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code command --wait} for a command that a tag stops before any claim. */
class StoppedCommandTest extends FleetFixture {
  private static final String NOTICE = "stopped, unless the substation acts without a claim: crew";

  // Only the group's thread uses these.
  private GridEvent.CommandIssued issued;
  private CommandResult result;

  @BeforeEach
  void installApplication() {
    runInGroup(() -> group.application = operation -> new Outcome(true, applyOperation(operation)));
  }

  @Test
  void reportsTheStoredResultOfASubstationThatDoesNotClaim() throws Exception {
    CommandRun command = startCommand(60).waitForNotice("is " + NOTICE);

    runInGroup(() -> result = new CommandResult(issued, CommandResult.Status.SUCCEEDED, ""));

    assertThat(command.expectExitCode(0).getErrors()).containsOnlyOnce(NOTICE);
  }

  @Test
  void repeatsTheRefusalAtTheExpiry() throws Exception {
    assertThat(startCommand(1).expectExitCode(1).getErrors())
        .contains("status=unknown", "it was " + NOTICE);
  }

  private CommandRun startCommand(int expirySeconds) throws Exception {
    String commandLine = "command --substation 0 9 on --wait --expiry " + expirySeconds;
    return addResource(new CommandRun(commandLine, "--bundle", writeBundle(fleetBundle)));
  }

  private byte[] applyOperation(Operation operation) {
    if (operation.kind() == Operation.Kind.QUERY) {
      return GridResults.encodeOptional(
          issued == null ? null : new CommandState(issued, false, result, "crew").encode());
    }
    Command command = (Command) GridUpdate.decode(operation.payload());
    issued = new GridEvent.CommandIssued(1, 0, command.deadlineMicros(), command);
    return new Command.Receipt(1, issued.expiryMicros()).encode();
  }
}
