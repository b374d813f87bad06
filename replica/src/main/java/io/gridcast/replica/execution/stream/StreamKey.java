package io.gridcast.replica.execution.stream;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.StreamId;

/** Names one stream of the group. {@code owner} is reduced to what distinguishes the stream. */
public record StreamKey(StreamId id, ClientId owner) implements Encodable {
  public static final StreamKey GROUP = new StreamKey(StreamId.GROUP, ClientId.ofSubstation(0));
  private static final StreamId[] IDS = StreamId.values();

  /** Returns the stream that {@code id} means to {@code client}. */
  public static StreamKey resolve(StreamId id, ClientId client) {
    return switch (id) {
      case OUTBOX -> new StreamKey(id, client);
      case ROLE -> new StreamKey(id, new ClientId(client.role(), 0));
      case GROUP -> GROUP;
    };
  }

  public static StreamKey readFrom(Decoder decoder) {
    return resolve(decoder.getEnum(IDS), ClientIds.read(decoder));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StreamKey that && id == that.id && owner.equals(that.owner);
  }

  @Override
  public int hashCode() {
    return 4 * owner.hashCode() + id.ordinal();
  }

  @Override
  public void writeTo(Encoder encoder) {
    ClientIds.write(encoder.putEnum(id), owner);
  }
}
