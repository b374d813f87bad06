package io.gridcast.cli.grid;

import io.gridcast.base.BootClock;
import io.gridcast.client.RejectedException;
import io.gridcast.grid.client.Committed;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.json.CommandValue;
import io.gridcast.json.Values;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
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
  private static final long POLL_INTERVAL_MILLIS = 50;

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
    CommandResult result = pollResult(connection, command, receipt, label);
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

  /** Returns null if the query has timed out, expired or exceeded the work budget. */
  private static @Nullable Committed<Optional<CommandState>> pollCommand(
      Connection connection, GridQuery.ReadCommand query) throws IOException {
    try {
      return connection.awaitResult(connection.getGridClient().submitQuery(query));
    } catch (IOException e) {
      if (e.getCause() instanceof CompletionException completion
          && Connection.isTransient(completion.getCause())) {
        return null;
      }
      throw e;
    }
  }

  /** Polls instead of consuming the outbox, which another process of this console may own. */
  private CommandResult pollResult(
      Connection connection, Command command, Command.Receipt receipt, String label)
      throws IOException, InterruptedException {
    int substation = command.substation();
    GridQuery.ReadCommand query = new GridQuery.ReadCommand(substation, receipt.commandNumber());
    long timeoutMicros = connection.getSendOptions().timeout().toMillis() * 1000;
    long deadlineNanos =
        BootClock.getNanos() + (command.lifetimeMillis() * 1000L + timeoutMicros) * 1000;
    boolean isRefusalPrinted = false;
    while (true) {
      Committed<Optional<CommandState>> read = pollCommand(connection, query);
      if (read == null) {
        // The command is committed, so a failed poll says nothing about it.
        if (BootClock.getNanos() < deadlineNanos) {
          Thread.sleep(POLL_INTERVAL_MILLIS);
          continue;
        }
        return new CommandResult(
            receipt.commandNumber(),
            CommandResult.Status.UNKNOWN,
            "timed out: it has expired and may have been carried out, but the group does not answer");
      }
      if (read.value().filter(receipt::matchesCommand).isEmpty()) {
        throw new IOException(
            "outcome unknown: the group no longer has command "
                + receipt.commandNumber()
                + "; a restore, a replay, a format or a forced cold start withdrew it, or newer commands displaced it");
      }
      Optional<CommandResult> result = read.value().map(CommandState::result);
      if (result.isPresent()) {
        return result.get();
      }
      String refusal = read.value().map(CommandState::refusal).orElse("");
      String stopNotice = "stopped, unless the substation acts without a claim: " + refusal;
      // A refusal is no result: a substation that does not claim can still report success.
      if (!refusal.isEmpty() && !isRefusalPrinted) {
        printNotice(label + " is " + Values.formatText(stopNotice));
        isRefusalPrinted = true;
      }
      // A claimed command may still be in progress at its expiry.
      boolean claimed = read.value().map(CommandState::claimed).orElse(false);
      if (read.position().timestampMicros()
          >= receipt.expiryMicros() + (claimed ? timeoutMicros : 0)) {
        return new CommandResult(
            receipt.commandNumber(),
            CommandResult.Status.UNKNOWN,
            "timed out: it has expired, and substation-"
                + substation
                + (claimed ? " claimed it but" : "")
                + " reported no result"
                + (refusal.isEmpty() ? "" : "; it was " + stopNotice));
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }
}
