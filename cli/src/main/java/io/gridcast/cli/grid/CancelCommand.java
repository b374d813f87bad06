package io.gridcast.cli.grid;

import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.json.Values;
import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Cancels a command that its substation has not claimed. */
@CommandLine.Command(
    name = "cancel",
    description = "Cancel a command that its substation has not yet claimed.")
public final class CancelCommand extends GridSubcommand {
  @Parameters(paramLabel = "NUMBER", description = "The number that `command` printed.")
  private long commandNumber;

  @Mixin private OperatorOption operator = new OperatorOption();

  @Override
  public Integer call() throws IOException {
    String operatorName = operator.parseName();
    if (commandNumber < 1) {
      throw new IllegalArgumentException("NUMBER=" + commandNumber + " is not positive");
    }
    try (Connection connection = client.connectAsConsole()) {
      int substation = client.getSubstation(connection);
      GridEvent.CommandIssued issued =
          connection
              .awaitResult(connection.getGridClient().readCommand(substation, commandNumber))
              .orElseThrow(
                  () ->
                      new IOException(
                          "substation-" + substation + " has no retained command " + commandNumber))
              .issued();
      connection.applyUpdate(new CommandCancellation(issued, operatorName));
      getOutput()
          .println(
              Values.formatText(
                  "command "
                      + commandNumber
                      + " ("
                      + Values.formatEnum(issued.command().action())
                      + ") is cancelled for point="
                      + issued.command().point()));
      return 0;
    }
  }
}
