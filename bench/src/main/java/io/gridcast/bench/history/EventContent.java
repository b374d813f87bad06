package io.gridcast.bench.history;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.bench.result.StreamViews;
import io.gridcast.bench.workload.WorkloadPointList;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.RecordWrite;
import io.gridcast.grid.message.StandingClaim;
import io.gridcast.protocol.Event;
import io.gridcast.wormhole.api.View;

/**
 * What an event says, reduced to values that the checker can predict from the call that caused it.
 *
 * @param number the point's version for an alarm, a view's number, or the command number
 * @param substation for an update, its {@link #identifySender sender}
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
    UPDATE,
    VIEW,
    /** An update that the client library sends by itself. */
    STANDING_CLAIM,
    UNKNOWN
  }

  /** Summarizes {@code event}; a payload that the grid application never emits is UNKNOWN. */
  public static EventContent summarize(Event event) {
    try {
      if (event.kind() == Event.Kind.APPLICATION) {
        return summarizeGridEvent(event);
      }
      ClientId sender = event.sender();
      if (sender != null) {
        GridUpdate<?> update = GridUpdate.decode(event.payload());
        if (update instanceof StandingClaim) {
          return new EventContent(
              Kind.STANDING_CLAIM, identifySender(sender), 0, event.logIndex(), 0);
        }
        GridUpdate<?> sent = WorkloadPointList.removeLabel(update);
        byte[] payload = sent.equals(update) ? event.payload() : sent.encode();
        byte[] content = update instanceof RecordWrite write ? write.data() : payload;
        return createForUpdate(sender, event.logIndex(), HistoryEntry.computeChecksum(content));
      }
      View view = Decoder.decode(event.payload(), View::readFrom);
      return new EventContent(
          Kind.VIEW, 0, view.number(), event.logIndex(), StreamViews.computeChecksum(view));
    } catch (MalformedDataException e) {
      ClientId sender = event.sender();
      return new EventContent(
          Kind.UNKNOWN,
          sender == null ? 0 : identifySender(sender),
          0,
          event.logIndex(),
          HistoryEntry.computeChecksum(event.payload()));
    }
  }

  public static EventContent createForUpdate(ClientId sender, long logIndex, int checksum) {
    return new EventContent(Kind.UPDATE, identifySender(sender), 0, logIndex, checksum);
  }

  /** Returns a substation's index, or the complement of any other client's. */
  private static int identifySender(ClientId sender) {
    return sender.role() == Role.SUBSTATION ? sender.index() : ~sender.index();
  }

  private static EventContent summarizeGridEvent(Event event) {
    GridEvent decoded = GridEvent.decode(event.payload());
    if (decoded instanceof GridEvent.CommandGranted grant) {
      decoded = grant.issued();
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
        Kind.COMMAND_RESULT,
        substation,
        issued.commandNumber(),
        event,
        completed.result().withExpiry(issued.expiryMicros()));
  }

  private static EventContent create(
      Kind kind, int substation, long number, Event event, GridUpdate<?> message) {
    int checksum = HistoryEntry.computeChecksum(WorkloadPointList.removeLabel(message).encode());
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
