package io.gridcast.gateway.server;

import io.gridcast.client.ExpiredException;
import io.gridcast.client.OverloadedException;
import io.gridcast.client.RejectedException;
import io.gridcast.client.RequestTimeoutException;
import io.gridcast.gateway.GatewayLog;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.KeyedCommand;
import io.gridcast.grid.message.RelayedCommand;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Submits one command, never twice, and finds its outcome. */
final class CommandRun {
  /** The group stream has the result sooner, unless it lags. */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A gateway's default time from a command's write to its result, and a commit. */
  private static final long RESULT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(12);

  /** What is known of a command. */
  enum Outcome {
    ACCEPTED,
    NOT_EXECUTED,
    UNKNOWN
  }

  final Station station;
  private final ServerContext context;
  private final RelayedCommand relayed;
  private final Consumer<CommandRun> listener;
  private final long deadlineNanos;
  private Command.@Nullable Receipt receipt;
  private boolean isIssued;
  private long pollAtNanos = Long.MAX_VALUE;
  private @Nullable Outcome outcome;

  CommandRun(
      ServerContext context,
      Station station,
      RelayedCommand relayed,
      Consumer<CommandRun> listener) {
    this.context = context;
    this.station = station;
    this.relayed = relayed;
    this.listener = listener;
    deadlineNanos =
        context.nowNanos
            + TimeUnit.MILLISECONDS.toNanos(relayed.command().lifetimeMillis())
            + RESULT_TIMEOUT_NANOS;
  }

  void submitCommand() {
    context.handleOutcome(
        context.fleet.sendCommand(station.group.number, relayed),
        this::handleReceipt,
        failure ->
            completeRun(
                isUnexecuted(failure) ? Outcome.NOT_EXECUTED : Outcome.UNKNOWN,
                GatewayLog.describeFailure(failure)));
  }

  @Nullable Outcome getOutcome() {
    return outcome;
  }

  /** Returns 0 unless the group has accepted this command, or the same frame with a time tag. */
  long getCommandNumber() {
    return receipt == null ? 0 : receipt.commandNumber();
  }

  /** Returns whether the group is known to have accepted it as a new command. */
  boolean isIssued() {
    return isIssued;
  }

  void advanceTime() {
    if (context.nowNanos >= deadlineNanos) {
      completeRun(Outcome.UNKNOWN, "it has expired, and the substation has reported no result");
    } else if (receipt != null && context.nowNanos >= pollAtNanos) {
      pollAtNanos = Long.MAX_VALUE;
      context.handleOutcome(
          context.fleet.readCommand(station.group.number, station.substation, receipt),
          this::handleState,
          failure -> pollAtNanos = context.nowNanos + POLL_INTERVAL_NANOS);
    }
  }

  /** The number alone may be that of a command in another history. */
  void handleStreamResult(CommandResult result) {
    if (receipt == null || result.commandNumber() != receipt.commandNumber()) {
      return;
    }
    if (result.expiryMicros() == receipt.expiryMicros()
        && result.checksum() == receipt.checksum()) {
      handleResult(result);
    } else if (pollAtNanos != Long.MAX_VALUE) {
      pollAtNanos = context.nowNanos;
      advanceTime();
    }
  }

  private void handleReceipt(KeyedCommand.Receipt answer) {
    if (answer.isDuplicate() && relayed.timeTagMicros() == 0) {
      // If it is new, the first one's result would be a false answer.
      completeRun(
          Outcome.UNKNOWN,
          "not sent, since it may repeat command "
              + answer.command().commandNumber()
              + "; select first, use a time tag, or wait for 60 s");
    } else {
      isIssued = !answer.isDuplicate();
      receipt = answer.command();
      pollAtNanos = context.nowNanos + (answer.isDuplicate() ? 0 : POLL_INTERVAL_NANOS);
    }
  }

  private void handleState(Optional<CommandState> state) {
    CommandResult result = state.map(CommandState::result).orElse(null);
    if (state.isEmpty()) {
      completeRun(Outcome.UNKNOWN, "the group no longer has it");
    } else if (result != null) {
      handleResult(result);
    } else {
      pollAtNanos = context.nowNanos + POLL_INTERVAL_NANOS;
    }
  }

  private void handleResult(CommandResult result) {
    completeRun(
        switch (result.status()) {
          case SUCCEEDED -> Outcome.ACCEPTED;
          case FAILED, EXPIRED -> Outcome.NOT_EXECUTED;
          case UNKNOWN -> Outcome.UNKNOWN;
        },
        "command " + result.commandNumber() + " " + result.status() + " " + result.detail());
  }

  private void completeRun(Outcome value, String detail) {
    if (outcome != null) {
      return;
    }
    outcome = value;
    Command command = relayed.command();
    context.log.writeLine(
        "%s: %s substation=%d point=%s value=%s: %s: %s"
            .formatted(
                command.operator(),
                command.action(),
                command.substation(),
                command.point(),
                command.state() == null ? String.valueOf(command.value()) : command.state(),
                value,
                detail.strip()));
    listener.accept(this);
  }

  /**
   * Only the group knows whether a direct operate is the copy of one that another connection or
   * server has submitted, and only if it still has the substation and that history.
   */
  private boolean isUnexecuted(Throwable failure) {
    boolean mayBeCopy = relayed.command().action() == Command.Action.DIRECT_OPERATE;
    if (failure instanceof RejectedException rejection) {
      return !rejection.getReason().endsWith(RelayedCommand.POSSIBLE_COPY_REASON)
          && !(mayBeCopy
              && (rejection.isTemporary()
                  || !station.isServed()
                  || station.group.mayHaveLostExecute(relayed.timeTagMicros())));
    }
    return !mayBeCopy
        && (failure instanceof ExpiredException
            || failure instanceof OverloadedException
            || (failure instanceof RequestTimeoutException timeout && !timeout.wasSent()));
  }
}
