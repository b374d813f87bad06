package io.gridcast.bench.history;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;

/**
 * A message as its client submitted it.
 *
 * @param id unique in the group; it increases in submission order, and is a point update's value
 * @param substation whose state the message concerns
 * @param key the point, record number or command number
 * @param checksum of the encoded message; for a record, of its data
 * @param incompleteView the number of the client's view if that lacked a member or had a successor,
 *     else 0
 */
public record Invocation(
    long id,
    Kind kind,
    ClientId client,
    int substation,
    long key,
    int byteCount,
    int checksum,
    long incompleteView,
    long scheduledMicros,
    long sentMicros)
    implements Encodable {
  private static final Kind[] KINDS = Kind.values();

  /** The purpose of a message. */
  public enum Kind {
    TELEMETRY,
    ALARM,
    COMMAND,
    RECORD_OVERWRITE,
    /** Part of the traffic, whereas {@link #READ_RECORD} reads the state back. */
    RECORD_QUERY,
    COMMAND_CLAIM,
    COMMAND_RESULT,
    /** A claim that the client has answered from its standing claim, without a request. */
    STANDING_GRANT,
    RECORD_LOAD,
    LIST_POINTS,
    READ_RECORD;

    /** Returns whether the traffic schedule sends it, which makes it count in the figures. */
    public boolean isScheduled() {
      return this == TELEMETRY
          || this == ALARM
          || this == COMMAND
          || this == RECORD_OVERWRITE
          || this == RECORD_QUERY;
    }

    /** Returns whether a substation sends it from a callback, in response to a command. */
    public boolean isResponse() {
      return this == COMMAND_CLAIM || this == COMMAND_RESULT;
    }

    /** Returns whether its answer lets a substation act on a command. */
    public boolean isClaim() {
      return this == COMMAND_CLAIM || this == STANDING_GRANT;
    }

    /** Returns whether it is an update that follows the subscription to the group stream. */
    public boolean isStreamed() {
      return (isScheduled() && !isQuery()) || isResponse();
    }

    public boolean isQuery() {
      return this == LIST_POINTS || isRecordRead();
    }

    public boolean isRecordRead() {
      return this == RECORD_QUERY || this == READ_RECORD;
    }
  }

  /** Returns it with the bytes that the client library sent in place of those that it was given. */
  public Invocation withPayload(byte[] payload) {
    return new Invocation(
        id,
        kind,
        client,
        substation,
        key,
        payload.length,
        HistoryEntry.computeChecksum(payload),
        incompleteView,
        scheduledMicros,
        sentMicros);
  }

  public Invocation withKind(Kind newKind) {
    return new Invocation(
        id,
        newKind,
        client,
        substation,
        key,
        byteCount,
        checksum,
        incompleteView,
        scheduledMicros,
        sentMicros);
  }

  static Invocation readFrom(Decoder decoder, long originEpochMicros) {
    return new Invocation(
        decoder.getLong(),
        decoder.getEnum(KINDS),
        ClientIds.read(decoder),
        decoder.getInt(),
        decoder.getLong(),
        decoder.getInt(),
        decoder.getInt(),
        decoder.getLong(),
        decoder.getLong() - originEpochMicros,
        decoder.getLong() - originEpochMicros);
  }

  @Override
  public void writeTo(Encoder encoder) {
    ClientIds.write(encoder.putLong(id).putEnum(kind), client)
        .putInt(substation)
        .putLong(key)
        .putInt(byteCount)
        .putInt(checksum)
        .putLong(incompleteView)
        .putLong(scheduledMicros)
        .putLong(sentMicros);
  }
}
