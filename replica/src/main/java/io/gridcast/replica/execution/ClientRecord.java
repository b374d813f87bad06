package io.gridcast.replica.execution;

import io.gridcast.protocol.Limits;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Encodable;
import io.gridcast.wormhole.api.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One client's replicated record: its sessions, its floor and its revocation. */
final class ClientRecord implements Encodable {
  /** An open session. */
  static final class Session implements Encodable {
    final long id;
    long nextSequence;
    long lastUsedIndex;

    /** The replies that are not yet in the store, by sequence number modulo the window. */
    final byte[] @Nullable [] unflushedReplies = new byte[Limits.SESSION_WINDOW][];

    Session(long id, long nextSequence, long lastUsedIndex) {
      this.id = id;
      this.nextSequence = nextSequence;
      this.lastUsedIndex = lastUsedIndex;
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putLong(id).putLong(nextSequence).putLong(lastUsedIndex);
    }
  }

  /** No session with an id up to this one can be opened. */
  long floor;

  /** The last log position that any evicted session used. */
  long evictedIndex;

  long minGeneration;

  /** From the least to the most recently used. */
  final List<Session> sessions = new ArrayList<>();

  /** Whether it has changed since the last checkpoint. */
  boolean isDirty;

  @Nullable Session findSession(long id) {
    for (int index = sessions.size() - 1; index >= 0; index--) {
      if (sessions.get(index).id == id) {
        return sessions.get(index);
      }
    }
    return null;
  }

  static ClientRecord readFrom(Decoder decoder) {
    ClientRecord record = new ClientRecord();
    record.floor = decoder.getLong();
    record.evictedIndex = decoder.getLong();
    record.minGeneration = decoder.getLong();
    record.sessions.addAll(
        decoder.getList(
            Limits.MAX_SESSIONS_PER_CLIENT,
            in -> new Session(in.getLong(), in.getLong(), in.getLong())));
    return record;
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(floor).putLong(evictedIndex).putLong(minGeneration).putList(sessions);
  }
}
