package io.gridcast.cli.grid;

import io.gridcast.client.RejectedException;
import io.gridcast.grid.client.CommandWaiter;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.PointId;
import io.gridcast.json.CommandValue;
import io.gridcast.json.Values;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends a console's command to a substation. */
@CommandLine.Command(
    name = "command",
    preprocessor = NegativeNumberCheck.class,
    description = {
      "Send a command from a console (default: 0) to a substation, and exit 0 once it is committed.",
      "With --wait, exit 0 only if the substation reports success."
    })
public final class ControlCommand extends GridSubcommand {
  @Parameters(index = "0", paramLabel = "POINT", description = "A number or a name.")
  private String point = "";

  @Parameters(
      index = "1",
      paramLabel = "VALUE",
      description = "on or off; raise or lower, for a step; or a number, for a set point.")
  private String value = "";

  @Option(
      names = "--type",
      paramLabel = "TYPE",
      description =
          "single, double, step or set-point. A point list decides it. Default: single for on and off.")
  private @Nullable String type;

  @Option(
      names = "--action",
      paramLabel = "ACTION",
      description =
          "direct-operate, select, operate or cancel. Default: direct-operate, or select and operate if the point list requires that.")
  private @Nullable String action;

  @Option(
      names = "--select-before-operate",
      description = "Select, wait for the substation's confirmation, operate, and wait again.")
  private boolean selectBeforeOperate;

  @Option(
      names = "--expiry",
      paramLabel = "SECONDS",
      description = "How long the command or the selection stays valid. Default: ${DEFAULT-VALUE}.")
  private double expirySeconds = Command.DEFAULT_LIFETIME_MILLIS / 1000.0;

  @Option(names = "--wait", description = "Wait for the substation's result.")
  private boolean waitForResult;

  @Mixin private OperatorOption operator = new OperatorOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    IntFunction<Command> commandFactory = parseArguments();
    try (Connection connection = client.connectAsConsole()) {
      Command command = commandFactory.apply(client.getSubstation(connection));
      if (!selectBeforeOperate) {
        try {
          return sendCommand(connection, command) ? 0 : EXIT_NEGATIVE;
        } catch (IOException e) {
          if (action != null || !requiresSelect(e)) {
            throw e;
          }
          selectBeforeOperate = true;
        }
      }
      boolean succeeded =
          sendCommand(connection, command.withAction(Command.Action.SELECT))
              && sendCommand(connection, command.withAction(Command.Action.OPERATE));
      return succeeded ? 0 : EXIT_NEGATIVE;
    }
  }

  private static boolean requiresSelect(IOException failure) {
    return failure.getCause() instanceof CompletionException completion
        && completion.getCause() instanceof RejectedException rejection
        && rejection.getReason().startsWith("point=")
        && rejection.getReason().endsWith(Command.SELECT_REQUIRED_REASON);
  }

  /** Validates the arguments, and returns the command as a function of its substation. */
  private IntFunction<Command> parseArguments() {
    Command.Action parsedAction =
        action == null
            ? Command.Action.DIRECT_OPERATE
            : Values.parseEnum("--action", action, Command.Action.values());
    if (selectBeforeOperate && parsedAction != Command.Action.DIRECT_OPERATE) {
      throw new IllegalArgumentException(
          "--select-before-operate cannot be combined with --action");
    }
    CommandValue parsedValue = CommandValue.parseValue(value, "--type", type);
    PointId pointId = Values.parsePoint(point);
    Duration lifetime =
        Values.parseSeconds("--expiry", expirySeconds, Command.MAX_LIFETIME_MILLIS / 1000.0);
    String operatorName = operator.parseName();
    return substation ->
        parsedValue
            .createCommand(substation, pointId, parsedAction)
            .withLifetime((int) lifetime.toMillis())
            .withOperator(operatorName);
  }

  private boolean sendCommand(Connection connection, Command command)
      throws IOException, InterruptedException {
    Command.Receipt receipt =
        connection.awaitResult(connection.getGridClient().sendCommand(command));
    String label =
        "command " + receipt.commandNumber() + " (" + Values.formatEnum(command.action()) + ")";
    getOutput()
        .println(
            label
                + " is committed for substation-"
                + command.substation()
                + " and expires at "
                + Values.formatTime(receipt.expiryMicros()));
    if (!waitForResult && !selectBeforeOperate) {
      return true;
    }
    CommandResult result = waitForResult(connection, command, receipt, label);
    if (result.status() == CommandResult.Status.SUCCEEDED) {
      getOutput().println(label + " succeeded");
      return true;
    }
    printNotice(
        label
            + " has status="
            + Values.formatEnum(result.status())
            + (result.detail().isEmpty() ? "" : ": " + Values.formatText(result.detail())));
    return command.action() == Command.Action.SELECT
        && selectBeforeOperate
        && result.permitsOperate();
  }

  private CommandResult waitForResult(
      Connection connection, Command command, Command.Receipt receipt, String label)
      throws IOException, InterruptedException {
    try {
      return new CommandWaiter(connection.getGridClient())
          .waitForResult(
              command,
              receipt,
              refusal ->
                  printNotice(
                      label
                          + " is "
                          + CommandWaiter.STOP_NOTICE
                          + ": "
                          + Values.formatText(refusal)))
          .orElseThrow(
              () -> new IOException("outcome unknown: " + CommandWaiter.describeLoss(receipt)));
    } catch (CompletionException e) {
      throw new IOException(
          connection.describeFailure(Objects.requireNonNullElse(e.getCause(), e)), e);
    }
  }
}
