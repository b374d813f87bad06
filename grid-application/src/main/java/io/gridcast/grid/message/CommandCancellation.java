package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;

/**
 * Makes the group refuse the claim of a waiting command, whichever console sent it.
 *
 * @param expiryMicros see {@link CommandClaim#expiryMicros}
 * @param checksum the command's {@link GridEvent.CommandIssued#computeChecksum}
 */
public record CommandCancellation(
    int substation,
    PointId point,
    String name,
    long commandNumber,
    long expiryMicros,
    long checksum,
    String operator)
    implements OperatorUpdate<CommandState> {
  public CommandCancellation {
    GridFormat.checkIndex("substation", substation);
    GridFormat.checkCounter("commandNumber", commandNumber);
    GridFormat.checkRange("expiryMicros", expiryMicros, 1, 1L << 62);
    GridFormat.checkRange("checksum", checksum, 1, 0xffffffffL);
    Actor.checkOperator(operator);
  }

  public CommandCancellation(
      int substation,
      PointId point,
      long commandNumber,
      long expiryMicros,
      long checksum,
      String operator) {
    this(substation, point, "", commandNumber, expiryMicros, checksum, operator);
  }

  public CommandCancellation(GridEvent.CommandIssued issued, String operator) {
    this(
        issued.command().substation(),
        issued.command().point(),
        issued.commandNumber(),
        issued.expiryMicros(),
        issued.computeChecksum(),
        operator);
  }

  public CommandCancellation(Command command, Command.Receipt receipt, String operator) {
    this(
        command.substation(),
        command.point(),
        receipt.commandNumber(),
        receipt.expiryMicros(),
        receipt.checksum(),
        operator);
  }

  @Override
  public CommandState decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, CommandState::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    RequestType.COMMAND_CANCELLATION.writeHeader(encoder).putInt(substation).put(point);
    PointId.putOptionalName(encoder, name);
    encoder.putLong(commandNumber).putLong(expiryMicros).putLong(checksum);
    GridFormat.putShortText(encoder, operator);
  }

  @Override
  public CommandCancellation withPoint(PointId newPoint, String newName) {
    return new CommandCancellation(
        substation, newPoint, newName, commandNumber, expiryMicros, checksum, operator);
  }

  static CommandCancellation readBody(Decoder decoder) {
    return new CommandCancellation(
        GridFormat.getIndex(decoder),
        PointId.readFrom(decoder),
        PointId.readOptionalName(decoder),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        GridFormat.getShortText(decoder));
  }
}
