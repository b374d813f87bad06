package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A command of an IEC 104 master to a listed point. The group checks and scales it with the list in
 * force, so an outdated copy of the list cannot change what the outstation receives. The group
 * stream has the plain command.
 *
 * <p>A master can repeat a frame through another connection, server or console, so the group
 * remembers each point's last execute. It answers a repetition with the first one's receipt.
 *
 * @param command has the raw value of a set point
 * @param type must be the listed type, apart from the time tag
 * @param pulse must be the listed pulse, unless it is {@code DEFAULT}
 * @param timeTagMicros the master's time, from which the lifetime counts; 0 if it gave none
 * @param confirmedNumber the point's last direct operate whose confirmation the master had received
 *     when it sent this one, or 0. Without a time tag, only that shows that an equal command is
 *     new.
 * @param isCopyCheck the group only answers it as a repetition or rejects it, and issues nothing
 */
public record RelayedCommand(
    Command command,
    IecType type,
    Pulse pulse,
    long timeTagMicros,
    long confirmedNumber,
    boolean isCopyCheck)
    implements GridUpdate<KeyedCommand.Receipt> {
  /** Outlasts the standard's t1 and t0, after which a master repeats an unacknowledged frame. */
  public static final long REPEAT_WINDOW_MICROS = 60_000_000;

  /** The reason for a rejection ends with this if a copy of the frame may have been carried out. */
  public static final String POSSIBLE_COPY_REASON = "; it may be the copy of an executed command";

  public RelayedCommand {
    GridFormat.checkRange("timeTagMicros", timeTagMicros, 0, 1L << 61);
    GridFormat.checkCounter("confirmedNumber", confirmedNumber);
    if (type.findCommandType() != command.type() || !command.point().hasNumber()) {
      throw new IllegalArgumentException(
          "type=" + type + " does not match the command, or its point is no address");
    }
    if (isCopyCheck && command.action() != Command.Action.DIRECT_OPERATE) {
      throw new IllegalArgumentException("isCopyCheck needs action=DIRECT_OPERATE");
    }
  }

  public RelayedCommand withCommand(Command newCommand) {
    return new RelayedCommand(newCommand, type, pulse, timeTagMicros, confirmedNumber, isCopyCheck);
  }

  public RelayedCommand toCopyCheck() {
    return new RelayedCommand(command, type, pulse, timeTagMicros, confirmedNumber, true);
  }

  @Override
  public KeyedCommand.Receipt decodeResult(byte[] bytes) {
    return new KeyedCommand.Receipt(command.decodeResult(bytes), false);
  }

  @Override
  public KeyedCommand.@Nullable Receipt decodeRejection(String reason, long timestampMicros) {
    return KeyedCommand.parseDuplicateReason(reason);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.RELAYED_COMMAND.writeHeader(encoder).putByte(type.getTypeId()).putEnum(pulse);
    encoder.putLong(timeTagMicros).putLong(confirmedNumber).putBoolean(isCopyCheck).put(command);
  }

  static RelayedCommand readBody(Decoder decoder) {
    IecType type = IecType.readFrom(decoder);
    Pulse pulse = decoder.getEnum(Pulse.values());
    long timeTagMicros = decoder.getCounter();
    long confirmedNumber = decoder.getCounter();
    boolean isCopyCheck = decoder.getBoolean();
    return new RelayedCommand(
        Command.readNested(decoder), type, pulse, timeTagMicros, confirmedNumber, isCopyCheck);
  }
}
