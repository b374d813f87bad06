package io.gridcast.bench.load;

import io.gridcast.api.ClientId;
import io.gridcast.base.Encodable;
import io.gridcast.bench.history.Invocation;
import io.gridcast.bench.workload.RecordLayout;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.RecordWrite;
import java.util.SplittableRandom;

/**
 * A message before it has an id and content.
 *
 * @param key the point, record number or command number
 * @param byteCount the encoded size of a point update or command, or the size of a record's data;
 *     other kinds have a fixed size
 * @param expiryMicros that of the command that a claim or a result refers to
 */
record PlannedMessage(
    Invocation.Kind kind,
    ClientId sender,
    int substation,
    long key,
    int byteCount,
    long expiryMicros) {
  PlannedMessage(Invocation.Kind kind, ClientId sender, int substation, long key, int byteCount) {
    this(kind, sender, substation, key, byteCount, 0);
  }

  /** Returns a claim or a result. */
  static PlannedMessage createForCommand(
      Invocation.Kind kind, int substation, long commandNumber, long expiryMicros) {
    return new PlannedMessage(
        kind, ClientId.ofSubstation(substation), substation, commandNumber, 0, expiryMicros);
  }

  /** Returns a message from a substation about its own state. */
  static PlannedMessage createOwn(Invocation.Kind kind, int substation, long key, int byteCount) {
    return new PlannedMessage(kind, ClientId.ofSubstation(substation), substation, key, byteCount);
  }

  static PlannedMessage createForRecord(
      Invocation.Kind kind, RecordLayout layout, int recordIndex) {
    return createOwn(
        kind,
        layout.getSubstation(recordIndex),
        layout.getRecordNumber(recordIndex),
        layout.recordBytes());
  }

  /** Builds the grid message, with incompressible bytes from {@code random} as its filling. */
  Encodable createContent(long id, RecordLayout records, SplittableRandom random) {
    return switch (kind) {
      case TELEMETRY, ALARM -> {
        PointUpdate update =
            new PointUpdate(getPoint(), (double) id).withAlarm(kind == Invocation.Kind.ALARM);
        yield update.withAttachment(createBytes(byteCount - update.encode().length, random));
      }
      case COMMAND -> {
        Command command =
            new Command(
                substation,
                getPoint(),
                Command.Action.DIRECT_OPERATE,
                Command.Type.SINGLE,
                random.nextInt(2));
        yield command.withAttachment(createBytes(byteCount - command.encode().length, random));
      }
      case RECORD_LOAD -> records.createPreloadUpdate(substation, key);
      case RECORD_OVERWRITE -> new RecordWrite(key, createBytes(byteCount, random));
      case COMMAND_CLAIM, STANDING_GRANT -> new CommandClaim(key, 0, expiryMicros);
      case COMMAND_RESULT ->
          new CommandResult(key, CommandResult.Status.SUCCEEDED, "", expiryMicros);
      case LIST_POINTS -> new GridQuery.ListPoints(substation, key < 0 ? null : getPoint());
      case RECORD_QUERY, READ_RECORD -> new GridQuery.ReadRecord(substation, key);
    };
  }

  private PointId getPoint() {
    return PointId.ofNumber((int) key);
  }

  private static byte[] createBytes(int count, SplittableRandom random) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
