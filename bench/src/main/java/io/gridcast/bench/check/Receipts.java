package io.gridcast.bench.check;

import io.gridcast.base.Encodable;
import io.gridcast.base.MalformedDataException;
import io.gridcast.bench.history.Call;
import io.gridcast.bench.history.Invocation;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.RecordWrite;
import java.util.Arrays;

/** Reads the fields of an answer that the checker cannot predict, tolerating malformed bytes. */
final class Receipts {
  /** The number of an answer that does not decode. */
  static final long MALFORMED = -1;

  private static final PointUpdate ANY_UPDATE = new PointUpdate(PointId.ofNumber(0), 0);
  private static final RecordWrite ANY_WRITE = new RecordWrite(0, new byte[0]);
  private static final Command ANY_COMMAND =
      new Command(0, PointId.ofNumber(0), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 0);

  private Receipts() {}

  /** Returns the version or command number in the result of an applied update. */
  static long getNumber(Call call) {
    try {
      return switch (call.getKind()) {
        case TELEMETRY, ALARM -> ANY_UPDATE.decodeResult(call.result()).version();
        case RECORD_LOAD, RECORD_OVERWRITE -> ANY_WRITE.decodeResult(call.result()).version();
        case COMMAND -> ANY_COMMAND.decodeResult(call.result()).commandNumber();
        case COMMAND_CLAIM,
            STANDING_GRANT,
            COMMAND_RESULT,
            LIST_POINTS,
            RECORD_QUERY,
            READ_RECORD ->
            call.invocation().key();
      };
    } catch (MalformedDataException e) {
      return MALFORMED;
    }
  }

  /** Returns the agreed time in the result of an applied update. */
  static long getCallMicros(Call call) {
    try {
      return switch (call.getKind()) {
        case TELEMETRY, ALARM -> ANY_UPDATE.decodeResult(call.result()).timestampMicros();
        case RECORD_LOAD, RECORD_OVERWRITE ->
            ANY_WRITE.decodeResult(call.result()).timestampMicros();

        case COMMAND_CLAIM, STANDING_GRANT ->
            new CommandClaim(1).decodeResult(call.result()).timestampMicros();
        case COMMAND, COMMAND_RESULT, LIST_POINTS, RECORD_QUERY, READ_RECORD ->
            call.timestampMicros();
      };
    } catch (MalformedDataException e) {
      return MALFORMED;
    }
  }

  /** Returns whether the result of {@code call} shows its time. */
  static boolean hasCallMicros(Call call) {
    return !call.getKind().isQuery()
        && call.getKind() != Invocation.Kind.COMMAND
        && call.getKind() != Invocation.Kind.COMMAND_RESULT;
  }

  /**
   * Returns an applied command's expiry, which is the deadline that its client chose. The checksums
   * of its events confirm that, since they cover the deadline.
   */
  static long getExpiryMicros(Call command) {
    long maxMicros = command.timestampMicros() + EventChecker.COMMAND_LIFETIME_MICROS;
    try {
      return Math.min(maxMicros, ANY_COMMAND.decodeResult(command.result()).expiryMicros());
    } catch (MalformedDataException e) {
      return maxMicros;
    }
  }

  /** Returns the earliest time, on the run's clock, at which an applied command may expire. */
  static long getEarliestExpiryMicros(Call command) {
    return command.invocation().sentMicros() + getExpiryMicros(command) - command.timestampMicros();
  }

  static boolean hasResult(Call call, Encodable expected) {
    return Arrays.equals(call.result(), expected.encode());
  }
}
