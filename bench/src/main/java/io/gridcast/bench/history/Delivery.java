package io.gridcast.bench.history;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.StreamId;

/**
 * An event, or a gap, as one subscriber received it.
 *
 * @param nextSequence {@code sequence + 1}, or the end of the gap
 * @param timestampMicros the agreed time of the event; 0 for a gap
 */
public record Delivery(
    int group,
    ClientId receiver,
    StreamId stream,
    Status status,
    long sequence,
    long nextSequence,
    long receivedMicros,
    long timestampMicros,
    EventContent content)
    implements HistoryEntry {
  /** How the client library reported it. */
  public enum Status {
    ACCEPTED,
    EXPIRED,
    GAP
  }

  static Delivery readFrom(Decoder decoder, long originEpochMicros) {
    return new Delivery(
        decoder.getInt(),
        ClientIds.read(decoder),
        decoder.getEnum(StreamId.values()),
        decoder.getEnum(Status.values()),
        decoder.getLong(),
        decoder.getLong(),
        decoder.getLong() - originEpochMicros,
        decoder.getLong(),
        EventContent.readFrom(decoder));
  }

  @Override
  public void writeTo(Encoder encoder) {
    ClientIds.write(encoder.putBoolean(false).putInt(group), receiver);
    encoder.putEnum(stream).putEnum(status).putLong(sequence).putLong(nextSequence);
    encoder.putLong(receivedMicros).putLong(timestampMicros).put(content);
  }
}
