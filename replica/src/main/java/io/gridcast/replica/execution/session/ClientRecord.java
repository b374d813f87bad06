package io.gridcast.replica.execution.session;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One client's replicated record: its sessions, its floors and its revocation. */
public final class ClientRecord implements Encodable {
  /** A row has this many reply lengths of each session, and then any further ones of each. */
  private static final int BASE_REPLY_COUNT = 4;

  /** An open session. */
  public static final class Session implements Encodable {
    public final long id;
    public final long generation;
    public long nextSequence;
    long lastUsedIndex;

    /** The replies that are not yet in the store, by sequence number modulo the window. */
    final byte[] @Nullable [] unflushedReplies = new byte[Limits.SESSION_WINDOW][];

    /** The length of each kept reply, stored or not. */
    public final int[] replyLengths = new int[Limits.SESSION_WINDOW];

    /** A bit for each position whose reply has a row in the store. */
    int storedMask;

    Session(long id, long generation, long nextSequence, long lastUsedIndex) {
      this.id = id;
      this.generation = generation;
      this.nextSequence = nextSequence;
      this.lastUsedIndex = lastUsedIndex;
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putLong(id).putLong(generation).putLong(nextSequence).putLong(lastUsedIndex);
    }
  }

  /**
   * For each generation of credentials, no session with an id up to this one can be opened. A
   * stolen key therefore cannot use up the ids of its successor.
   */
  final TreeMap<Long, Long> floors = new TreeMap<>();

  /** The last log position that any evicted session used. */
  long evictedIndex;

  public long minGeneration;

  /** From the least to the most recently used. */
  public final List<Session> sessions = new ArrayList<>();

  /** The sum of its sessions' reply lengths. */
  int replyBytes;

  /** Whether it has changed since the last checkpoint. */
  boolean isDirty;

  long getFloor(Request request) {
    return floors.getOrDefault(request.credential().generation(), 0L);
  }

  @Nullable Session findSession(Request request) {
    for (int index = sessions.size() - 1; index >= 0; index--) {
      Session session = sessions.get(index);
      if (session.id == request.session()
          && session.generation == request.credential().generation()) {
        return session;
      }
    }
    return null;
  }

  void setReplyLength(Session session, int replyIndex, int length) {
    replyBytes += length - session.replyLengths[replyIndex];
    session.replyLengths[replyIndex] = length;
  }

  public static ClientRecord readFrom(Decoder decoder) {
    ClientRecord record = new ClientRecord();
    for (int count = decoder.getInt(); count > 0; count--) {
      record.floors.put(decoder.getLong(), decoder.getLong());
    }
    record.evictedIndex = decoder.getLong();
    record.minGeneration = decoder.getLong();
    record.sessions.addAll(
        decoder.getList(
            Limits.MAX_SESSIONS_PER_CLIENT,
            in -> new Session(in.getLong(), in.getLong(), in.getLong(), in.getLong())));
    record.readReplyLengths(decoder, 0, BASE_REPLY_COUNT);
    if (decoder.getRemaining() > 0) {
      record.readReplyLengths(decoder, BASE_REPLY_COUNT, Limits.SESSION_WINDOW);
    }
    return record;
  }

  private void readReplyLengths(Decoder decoder, int startIndex, int endIndex) {
    for (Session session : sessions) {
      for (int replyIndex = startIndex; replyIndex < endIndex; replyIndex++) {
        setReplyLength(session, replyIndex, decoder.getInt());
        session.storedMask |= session.replyLengths[replyIndex] > 0 ? 1 << replyIndex : 0;
      }
    }
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(floors.size());
    floors.forEach((generation, floor) -> encoder.putLong(generation).putLong(floor));
    encoder.putLong(evictedIndex).putLong(minGeneration).putList(sessions);
    writeReplyLengths(encoder, 0, BASE_REPLY_COUNT);
    writeReplyLengths(encoder, BASE_REPLY_COUNT, Limits.SESSION_WINDOW);
  }

  private void writeReplyLengths(Encoder encoder, int startIndex, int endIndex) {
    for (Session session : sessions) {
      for (int replyIndex = startIndex; replyIndex < endIndex; replyIndex++) {
        encoder.putInt(session.replyLengths[replyIndex]);
      }
    }
  }
}
