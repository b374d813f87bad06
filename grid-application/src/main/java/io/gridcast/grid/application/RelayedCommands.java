package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.KeyedCommand;
import io.gridcast.grid.message.ListedPoint;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.Pulse;
import io.gridcast.grid.message.RelayedCommand;
import java.util.function.Function;

/** Turns a {@link RelayedCommand} into a plain command, unless it may repeat an earlier one. */
final class RelayedCommands {
  /**
   * A point's last relayed execute, of any console. Its size is fixed, so replacing it changes no
   * console's usage.
   *
   * @param valueBits those of the raw value
   * @param maxTagMicros the highest time tag of the point's executes
   */
  private record LastExecute(
      Command.Receipt receipt,
      long timestampMicros,
      long valueBits,
      long tagMicros,
      long maxTagMicros)
      implements Encodable {
    static LastExecute readFrom(Decoder decoder) {
      GridFormat.checkVersion(decoder);
      return new LastExecute(
          new Command.Receipt(decoder.getLong(), decoder.getLong(), decoder.getLong()),
          decoder.getLong(),
          decoder.getLong(),
          decoder.getLong(),
          decoder.getLong());
    }

    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putVersion(encoder).putLong(receipt.commandNumber());
      encoder.putLong(receipt.expiryMicros()).putLong(receipt.checksum()).putLong(timestampMicros);
      encoder.putLong(valueBits).putLong(tagMicros).putLong(maxTagMicros);
    }
  }

  private RelayedCommands() {}

  static byte[] applyOnce(
      RelayedCommand relayed,
      Message message,
      Transaction transaction,
      Function<Command, byte[]> applier) {
    Command command = relayed.command();
    if (command.action() == Command.Action.SELECT || command.action() == Command.Action.CANCEL) {
      return applier.apply(convertCommand(relayed, message, transaction));
    }
    byte[] key = Table.RELAYED_COMMANDS.createKey(command.substation(), command.point());
    byte[] stored = transaction.get(key);
    LastExecute last = stored == null ? null : GridFormat.decode(stored, LastExecute::readFrom);
    if (last != null && mayRepeat(relayed, last, message, transaction)) {
      throw new RejectedMessageException(KeyedCommand.formatDuplicateReason(last.receipt()));
    }
    long tagMicros = relayed.timeTagMicros();
    long maxTagMicros = last == null ? 0 : last.maxTagMicros();
    // A rollback may have withdrawn the row of an earlier execute.
    long rollbackMicros = transaction.getRollbackMicros();
    if (tagMicros != 0 && tagMicros <= Math.max(maxTagMicros, rollbackMicros)) {
      throw createRejection(
          command,
          "got a time tag with ageMillis="
              + computeAgeMillis(relayed, message)
              + ", which is not later than its last one, or than a restore"
              + RelayedCommand.POSSIBLE_COPY_REASON);
    }
    if (tagMicros == 0
        && command.action() == Command.Action.DIRECT_OPERATE
        && rollbackMicros != 0
        && message.timestampMicros() - rollbackMicros < RelayedCommand.REPEAT_WINDOW_MICROS) {
      throw createRejection(
          command,
          "needs a selection or a time tag for 60 s after a restore"
              + RelayedCommand.POSSIBLE_COPY_REASON);
    }
    if (relayed.isCopyCheck() && last != null && mayRepeatEarlier(relayed, last, message)) {
      throw createRejection(
          command, "had another execute within 60 s" + RelayedCommand.POSSIBLE_COPY_REASON);
    }
    Command converted = convertCommand(relayed, message, transaction);
    if (relayed.isCopyCheck()) {
      throw createRejection(command, "has no execute that this one repeats");
    }
    byte[] result = applier.apply(converted);
    LastExecute next =
        new LastExecute(
            command.decodeResult(result),
            message.timestampMicros(),
            Double.doubleToLongBits(command.value()),
            tagMicros,
            Math.max(tagMicros, maxTagMicros));
    transaction.put(key, next.encode());
    return result;
  }

  /** An operate without a time tag is new, since each one uses up a selection. */
  private static boolean mayRepeat(
      RelayedCommand relayed, LastExecute last, Message message, StateReader state) {
    Command command = relayed.command();
    if (last.valueBits() != Double.doubleToLongBits(command.value())
        || last.tagMicros() != relayed.timeTagMicros()) {
      return false;
    }
    if (relayed.timeTagMicros() != 0) { // A later copy must not get the first one's success.
      return computeAgeMillis(relayed, message) < command.lifetimeMillis();
    }
    return command.action() == Command.Action.DIRECT_OPERATE
        && isUnconfirmedAndRecent(relayed, last, message)
        && mayHaveExecuted(command.substation(), last.receipt().commandNumber(), state);
  }

  /** Returns whether it may repeat an execute whose row {@code last} has replaced. */
  private static boolean mayRepeatEarlier(
      RelayedCommand relayed, LastExecute last, Message message) {
    return relayed.timeTagMicros() == 0
        && (last.tagMicros() != 0
            || last.valueBits() != Double.doubleToLongBits(relayed.command().value()))
        && isUnconfirmedAndRecent(relayed, last, message);
  }

  private static boolean isUnconfirmedAndRecent(
      RelayedCommand relayed, LastExecute last, Message message) {
    return relayed.confirmedNumber() != last.receipt().commandNumber()
        && message.timestampMicros() - last.timestampMicros() < RelayedCommand.REPEAT_WINDOW_MICROS;
  }

  private static long computeAgeMillis(RelayedCommand relayed, Message message) {
    return (message.timestampMicros() - relayed.timeTagMicros()) / 1000;
  }

  private static boolean mayHaveExecuted(int substation, long commandNumber, StateReader state) {
    CommandState command = Commands.findCommand(substation, commandNumber, state);
    CommandResult result = command == null ? null : command.result();
    return result == null
        || result.status() == CommandResult.Status.SUCCEEDED
        || result.status() == CommandResult.Status.UNKNOWN;
  }

  private static Command convertCommand(
      RelayedCommand relayed, Message message, StateReader state) {
    Command raw = relayed.command();
    ListedPoint listed = ListedPoints.readActive(state, raw.substation()).requirePoint(raw.point());
    if (listed == null) {
      // A format erases the list together with the last execute.
      boolean mayBeCopy = raw.action() == Command.Action.DIRECT_OPERATE;
      throw createRejection(
          raw, "is in no point list" + (mayBeCopy ? RelayedCommand.POSSIBLE_COPY_REASON : ""));
    }
    PointDefinition definition = listed.definition();
    if (definition.type().getPointType() != relayed.type().getPointType()) {
      throw createRejection(raw, "has type=" + definition.type() + ", not " + relayed.type());
    }
    if (relayed.pulse() != Pulse.DEFAULT && relayed.pulse() != definition.pulse()) {
      throw createRejection(raw, "has pulse=" + definition.pulse() + ", not " + relayed.pulse());
    }
    return new Command(
        raw.substation(),
        raw.point(),
        raw.action(),
        raw.type(),
        raw.state(),
        raw.type() == Command.Type.SET_POINT
            ? definition.scaling().computeValue(raw.value())
            : raw.value(),
        raw.lifetimeMillis(),
        computeDeadline(relayed, message),
        raw.attachment(),
        raw.operator());
  }

  private static long computeDeadline(RelayedCommand relayed, Message message) {
    Command command = relayed.command();
    long tagMicros = relayed.timeTagMicros();
    if (tagMicros == 0) {
      return command.deadlineMicros();
    }
    long ageMillis = computeAgeMillis(relayed, message);
    if (Math.abs(ageMillis) >= command.lifetimeMillis()) {
      throw createRejection(
          command,
          "got a time tag with ageMillis="
              + ageMillis
              + "; it must be within lifetimeMillis="
              + command.lifetimeMillis()
              + ". Check the master's clock and time zone");
    }
    return command.computeExpiry(tagMicros);
  }

  private static RejectedMessageException createRejection(Command command, String reason) {
    return new RejectedMessageException("point=" + command.point() + " " + reason);
  }
}
