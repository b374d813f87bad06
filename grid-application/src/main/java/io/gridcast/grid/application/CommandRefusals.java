package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.Actor;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.TagSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stops waiting commands by storing a refusal in each, which its claim turns into the result. The
 * refusal outlasts its tag, so clearing a tag moves no equipment. A tagged point accepts no new
 * command, so none of its commands can be granted.
 */
final class CommandRefusals {
  /**
   * A grant ends at its command's expiry. If a rollback has withdrawn the claim, no result need
   * follow, so the operation counts as finished this long afterwards.
   */
  private static final long MAX_OPERATION_MICROS = 600_000_000L;

  private CommandRefusals() {}

  static <V> Map<PointId, V> createPointMap() {
    return new TreeMap<>(
        (first, second) -> Arrays.compareUnsigned(first.encode(), second.encode()));
  }

  /** Stops the commands for which {@code refusalFinder} returns a refusal. */
  static TagSet.Receipt refuseCommands(
      int substation,
      Function<Command, @Nullable String> refusalFinder,
      long tagNumber,
      Message message,
      Transaction transaction) {

    int refusedCount = 0;
    StandingClaimRow standing = new StandingClaimRow(transaction, substation, message);
    List<GridEvent.CommandIssued> claimed = new ArrayList<>();
    for (byte[] row :
        Table.COMMANDS.scanValues(
            transaction,
            substation,
            Table.COMMANDS.createKey(substation),
            Quotas.RETAINED_COMMANDS_PER_SUBSTATION)) {
      CommandState state = GridFormat.decode(row, CommandState::readFrom);
      String refusal =
          mayStillOperate(state, message)
                  || Commands.decideClaim(state, message, transaction)
                      == CommandClaim.Status.GRANTED
              ? refusalFinder.apply(state.issued().command())
              : null;
      if (refusal == null) {
        continue;
      }
      if (mayStillOperate(state, message)) {
        claimed.add(state.issued());
        standing.tryRecordRefusal(state.issued().commandNumber(), refusal);
      } else {
        storeRefusal(state, refusal, transaction);
        refusedCount++;
      }
    }
    Selections selections = new Selections(transaction, substation, message);
    selections.releaseSelections(command -> refusalFinder.apply(command) != null);
    selections.save();
    int claimedCount = claimed.size();
    int firstIndex = Math.max(0, claimedCount - TagSet.Receipt.MAX_LISTED_COMMANDS);
    return new TagSet.Receipt(
        tagNumber,
        refusedCount,
        claimedCount,
        claimed.subList(firstIndex, claimedCount).stream()
            .map(GridEvent.CommandIssued::commandNumber)
            .toList());
  }

  static CommandState cancelCommand(
      Actor actor, Message message, CommandCancellation update, Transaction transaction) {
    long number = update.commandNumber();
    CommandState state =
        Commands.readCommand(
            update.substation(),
            new CommandClaim(number, 0, update.expiryMicros(), update.checksum()),
            transaction);
    String obstacle =
        switch (Commands.decideClaim(state, message, transaction)) {
          case GRANTED ->
              state.issued().command().point().equals(update.point())
                  ? null
                  : "it is for another point";
          case ALREADY_CLAIMED ->
              state.claimed()
                  ? "the substation has claimed it, and may carry it out"
                  : "it has expired with its epoch, in which it may have been carried out";
          case EXPIRED -> "it has expired";
          case COMPLETED ->
              state.result() != null
                  ? "it has the result " + state.result().status()
                  : "it is already stopped: " + state.refusal();
        };
    String refusal = "cancelled by " + actor;
    if (obstacle != null) {
      if (state.result() == null
          && state.issued().command().point().equals(update.point())
          && new StandingClaimRow(transaction, update.substation(), message)
              .tryRecordRefusal(number, refusal)) {
        transaction.keepEffectsOnRejection();
      }
      throw new RejectedMessageException("command " + number + " cannot be cancelled: " + obstacle);
    }
    Selections selections = new Selections(transaction, update.substation(), message);
    selections.releaseSelection(number);
    selections.save();
    return storeRefusal(state, refusal, transaction);
  }

  /**
   * Covers the commands that address or move one of the points of {@code refusals}. A command from
   * before the list may have a name, and one from an earlier list another feedback.
   */
  static Function<Command, @Nullable String> createRefusalFinder(
      Map<PointId, String> refusals, ListedPoints list) {
    Map<PointId, PointId> addresses = createPointMap();
    return command -> {
      String refusal = refusals.get(addresses.computeIfAbsent(command.point(), list::resolvePoint));
      Integer feedbackAddress =
          command.binding() == null ? null : command.binding().feedbackAddress();
      return refusal != null || feedbackAddress == null
          ? refusal
          : refusals.get(PointId.ofNumber(feedbackAddress));
    };
  }

  private static boolean mayStillOperate(CommandState state, Message message) {
    if (!state.mayBeClaimed(message.epochMicros())) {
      return false;
    }
    long expiredForMicros = message.timestampMicros() - state.issued().expiryMicros();
    return state.result() == null
        ? state.claimed() || expiredForMicros < MAX_OPERATION_MICROS
        : state.result().status() == CommandResult.Status.UNKNOWN && expiredForMicros < 0;
  }

  /** Stores the command as unclaimed. With an empty {@code refusal}, it can be claimed. */
  static CommandState storeRefusal(CommandState state, String refusal, Transaction transaction) {
    GridEvent.CommandIssued issued = state.issued();
    CommandState refused = new CommandState(issued, false, null, refusal);
    transaction.put(
        Numbering.createCommandKey(
            issued.command().substation(), issued.commandNumber(), transaction),
        refused.encode());
    return refused;
  }
}
