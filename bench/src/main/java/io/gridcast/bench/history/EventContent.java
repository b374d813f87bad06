package io.gridcast.bench.history;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.protocol.Event;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Encodable;
import io.gridcast.wormhole.api.Encoder;
import io.gridcast.wormhole.api.MalformedDataException;

/**
 * What an event says, reduced to values that the checker can predict from the call that caused it.
 *
 * @param number the point's version for an alarm, else the command number
 * @param checksum of the message that the event carries
 */
public record EventContent(Kind kind, int substation, long number, long logIndex, int checksum)
    implements Encodable {
  /** The content of a gap. */
  public static final EventContent NONE = new EventContent(Kind.UNKNOWN, 0, 0, 0, 0);

  private static final Kind[] KINDS = Kind.values();

  /** The type of the event. */
  public enum Kind {
    ALARM,
    COMMAND,
    COMMAND_RESULT,
    UNKNOWN
  }

  /** Summarizes {@code event}; a payload that the grid application never emits is UNKNOWN. */
  public static EventContent summarize(Event event) {
    GridEvent decoded;
    try {
      decoded = GridEvent.decode(event.payload());
    } catch (MalformedDataException e) {
      return new EventContent(
          Kind.UNKNOWN, 0, 0, event.logIndex(), HistoryEntry.computeChecksum(event.payload()));
    }
    if (decoded instanceof GridEvent.Alarm alarm) {
      return create(Kind.ALARM, alarm.substation(), alarm.version(), event, alarm.update());
    }
    if (decoded instanceof GridEvent.CommandIssued issued) {
      Command command = issued.command();
      return create(Kind.COMMAND, command.substation(), issued.commandNumber(), event, command);
    }
    GridEvent.CommandCompleted completed = (GridEvent.CommandCompleted) decoded;
    GridEvent.CommandIssued issued = completed.issued();
    int substation = issued.command().substation();
    return create(
        Kind.COMMAND_RESULT, substation, issued.commandNumber(), event, completed.result());
  }

  private static EventContent create(
      Kind kind, int substation, long number, Event event, Encodable message) {
    int checksum = HistoryEntry.computeChecksum(message.encode());
    return new EventContent(kind, substation, number, event.logIndex(), checksum);
  }

  static EventContent readFrom(Decoder decoder) {
    return new EventContent(
        decoder.getEnum(KINDS),
        decoder.getInt(),
        decoder.getLong(),
        decoder.getLong(),
        decoder.getInt());
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putEnum(kind).putInt(substation).putLong(number).putLong(logIndex).putInt(checksum);
  }
}
