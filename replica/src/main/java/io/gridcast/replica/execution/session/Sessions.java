package io.gridcast.replica.execution.session;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.snapshot.OwnershipState;
import io.gridcast.storage.StateStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicated sessions, which make each request apply at most once and in order. Changes reach
 * the store only at a checkpoint.
 */
public final class Sessions {
  /** What committing a request would do now. */
  public enum SequenceStatus {
    /** It would apply. */
    NEXT,
    /** Nothing yet: an earlier request of its session has not applied. */
    EARLY,
    /** Nothing, ever: its sequence number is used. */
    CONSUMED,
    REVOKED,
    EVICTED,
    /** Nothing, since the shard does not serve the group. Another shard may apply it. */
    UNSERVED;

    /** Returns whether the request would apply, now or after its predecessors. */
    public boolean canApply() {
      return this == NEXT || this == EARLY;
    }
  }

  /**
   * It holds the replies of one session's requests in flight, and a small one in every other
   * position.
   */
  static final int MAX_REPLY_BYTES_PER_CLIENT = 4 << 20;

  private static final int SMALL_REPLY_BYTES = 1024;
  private static final int MAX_REVOKED_REPLY_BYTES = 256;

  private static final int MAX_CLEAN_RECORDS = 8192;

  /** Counted for each changed record and each kept reply, besides the reply's bytes. */
  private static final int WRITE_OVERHEAD_BYTES = 128;

  private final StateStore store;
  private final Roster roster;
  private final OwnershipState ownership;
  private final Map<ClientId, ClientRecord> cache = new HashMap<>();
  private final List<ClientId> dirtyClients = new ArrayList<>();
  private long unflushedBytes;

  public Sessions(StateStore store) {
    ownership = new OwnershipState(store);
    this.store = store;
    this.roster = new Roster(store);
  }

  public SequenceStatus getSequenceStatus(Request request) {
    if (RosterUpdate.isSessionless(request)) {
      boolean hasEffect =
          !isRevoked(request.credential())
              && RosterUpdate.decodeEntries(request).stream().anyMatch(roster::lacksEntry);
      return hasEffect ? SequenceStatus.NEXT : SequenceStatus.CONSUMED;
    }
    ClientRecord record = loadRecord(request.getClient());
    ClientRecord.Session session = record.findSession(request);
    long nextSequence = session == null ? 1 : session.nextSequence;
    if (request.sequence() < nextSequence) {
      return SequenceStatus.CONSUMED;
    }
    if (!ownership.admitsRequest(request)) {
      return SequenceStatus.UNSERVED;
    }
    // Eviction comes first: the request may have applied, which REVOKED would deny.
    if (session == null && request.session() <= record.getFloor(request)) {
      return SequenceStatus.EVICTED;
    }
    if (request.credential().generation() < record.minGeneration) {
      return SequenceStatus.REVOKED;
    }
    return request.sequence() == nextSequence ? SequenceStatus.NEXT : SequenceStatus.EARLY;
  }

  public OwnershipState getOwnership() {
    return ownership;
  }

  public boolean isRevoked(Credential credential) {
    return credential.generation() < loadRecord(credential.client()).minGeneration;
  }

  /**
   * Returns the encoded reply that {@code signed} got when it applied, if it is still kept, or its
   * refusal. A refusal is final, so it needs no log entry.
   */
  public byte @Nullable [] findReply(SignedRequest signed) {
    return findReply(signed.request(), signed.getId());
  }

  /** Needs only the credential, session and sequence number of {@code request}. */
  public byte @Nullable [] findReply(Request request, long requestId) {
    SequenceStatus status = getSequenceStatus(request);
    if (status == SequenceStatus.REVOKED) {
      return encodeRevocation(requestId);
    } else if (status == SequenceStatus.EVICTED) {
      List<Outcome> outcomes = List.of(new Outcome(false, describeEviction(request)));
      return new ReplicaFrame.Reply(requestId, 0, 0, ReplicaFrame.Status.SESSION_EVICTED, outcomes)
          .encode();
    }
    ClientId client = request.getClient();
    ClientRecord.Session session = loadRecord(client).findSession(request);
    if (session == null) {
      return null;
    }
    byte[] reply = readReply(client, session, getReplyIndex(request));
    return reply != null && decodeReply(reply).requestId() == requestId ? reply : null;
  }

  public static byte[] encodeRevocation(long requestId) {
    return new ReplicaFrame.Reply(requestId, 0, 0, ReplicaFrame.Status.REVOKED, List.of()).encode();
  }

  /** The credential proves as much as a roster update, which may not have arrived. */
  public static RosterEntry createSenderEntry(Request request) {
    return new RosterEntry(request.getClient(), request.credential().generation(), true);
  }

  /**
   * Uses the sequence number of {@code request}, whose status must be {@code NEXT}.
   *
   * @param reply null if {@link #storeReply} follows
   */
  public void consumeSequence(Request request, long logIndex, byte @Nullable [] reply) {
    ClientId client = request.getClient();
    ClientRecord record = loadRecordForUpdate(client);
    ClientRecord.Session session = record.findSession(request);
    if (session == null) {
      if (record.sessions.size() == Limits.MAX_SESSIONS_PER_CLIENT) {
        evictOldestSession(client, record);
      }
      session =
          new ClientRecord.Session(
              request.session(), request.credential().generation(), 1, logIndex);
      record.sessions.add(session);
    } else if (!session.equals(record.sessions.get(record.sessions.size() - 1))) {
      record.sessions.remove(session);
      record.sessions.add(session);
    }
    session.nextSequence++;
    session.lastUsedIndex = logIndex;
    discardReceivedReplies(request, record, session);
    if (reply != null) {
      addReply(request, record, session, reply);
    }
  }

  /** Keeps the reply to a queued request for its retries, unless its session has been evicted. */
  public void storeReply(Request request, byte[] reply) {
    ClientRecord record = loadRecordForUpdate(request.getClient());
    ClientRecord.Session session = record.findSession(request);
    if (session != null) {
      addReply(request, record, session, reply);
    }
  }

  /** Most sessions then have one reply for a checkpoint to write, and not a window of them. */
  private void discardReceivedReplies(
      Request request, ClientRecord record, ClientRecord.Session session) {
    for (int age = request.inFlightCount(); age > 0 && age < Limits.SESSION_WINDOW; age++) {
      int replyIndex = Math.floorMod(request.sequence() - age, Limits.SESSION_WINDOW);
      byte[] discarded = session.unflushedReplies[replyIndex];
      unflushedBytes -= discarded == null ? 0 : discarded.length + WRITE_OVERHEAD_BYTES;
      session.unflushedReplies[replyIndex] = null;
      record.setReplyLength(session, replyIndex, 0);
    }
  }

  private void addReply(
      Request request, ClientRecord record, ClientRecord.Session session, byte[] reply) {
    ClientId client = request.getClient();
    keepReply(record, session, getReplyIndex(request), reply);
    for (int index = 0; record.replyBytes > MAX_REPLY_BYTES_PER_CLIENT; index++) {
      // Oldest first, since a session's newest replies are those that its client may still lack.
      ClientRecord.Session other = record.sessions.get(index / Limits.SESSION_WINDOW);
      int replyIndex = (int) ((other.nextSequence + index) % Limits.SESSION_WINDOW);
      discardOutcomes(client, record, other, replyIndex, SMALL_REPLY_BYTES);
    }
  }

  /** Returns about how much {@link #flushChanges} would write. It is equal on all replicas. */
  public long getUnflushedBytes() {
    return unflushedBytes;
  }

  public void flushChanges() {
    for (ClientId client : dirtyClients) {
      ClientRecord record = loadRecord(client);
      for (ClientRecord.Session session : record.sessions) {
        for (int replyIndex = 0; replyIndex < Limits.SESSION_WINDOW; replyIndex++) {
          byte[] reply = session.unflushedReplies[replyIndex];
          if (reply != null) {
            store.put(StateKeys.getReplyKey(client, session, replyIndex), reply);
            session.unflushedReplies[replyIndex] = null;
            session.storedMask |= 1 << replyIndex;
          } else if (session.replyLengths[replyIndex] == 0) {
            deleteStoredReply(client, session, replyIndex);
          }
        }
      }
      store.put(StateKeys.getClientKey(client), record.encode());
      record.isDirty = false;
    }
    dirtyClients.clear();
    unflushedBytes = 0;
  }

  /** Returns the value that explains a {@code SESSION_EVICTED} reply. */
  private byte[] describeEviction(Request request) {
    ClientRecord record = loadRecord(request.getClient());
    return new Encoder(16).putLong(record.getFloor(request)).putLong(record.evictedIndex).toBytes();
  }

  /** Forgets all records, flushed or not, since the store's rows were replaced. */
  public void clearCache() {
    cache.clear();
    dirtyClients.clear();
    unflushedBytes = 0;
    roster.clearCache();
  }

  public Roster getRoster() {
    return roster;
  }

  /** Applies {@code entry} after every operation that precedes it in the log. */
  public void applyRosterEntry(RosterEntry entry) {
    recordRosterEntry(entry, true);
    roster.publishEntry(entry);
  }

  /**
   * Records {@code entry} unless the roster covers it, and revokes the generations below it.
   *
   * @param isPublished false if calls must not read it before {@link #applyRosterEntry}
   */
  public void recordRosterEntry(RosterEntry entry, boolean isPublished) {
    if (roster.lacksEntry(entry)) {
      roster.putEntry(entry, isPublished);
      if (entry.generation() > 0) {
        revokeBelow(entry.client(), entry.generation());
      }
    }
  }

  private void revokeBelow(ClientId client, long generation) {
    ClientRecord record = loadRecordForUpdate(client);
    record.minGeneration = Math.max(record.minGeneration, generation);
    for (ClientRecord.Session session : record.sessions) {
      for (int replyIndex = 0;
          replyIndex < Limits.SESSION_WINDOW && session.generation < generation;
          replyIndex++) {
        discardOutcomes(client, record, session, replyIndex, MAX_REVOKED_REPLY_BYTES);
      }
    }
  }

  private void evictOldestSession(ClientId client, ClientRecord record) {
    ClientRecord.Session oldest = record.sessions.remove(0);
    record.floors.merge(oldest.generation, oldest.id, Math::max);
    record.evictedIndex = Math.max(record.evictedIndex, oldest.lastUsedIndex);
    for (int replyIndex = 0; replyIndex < Limits.SESSION_WINDOW; replyIndex++) {
      deleteStoredReply(client, oldest, replyIndex);
      record.setReplyLength(oldest, replyIndex, 0);
    }
  }

  private void deleteStoredReply(ClientId client, ClientRecord.Session session, int replyIndex) {
    if ((session.storedMask & 1 << replyIndex) != 0) {
      store.delete(StateKeys.getReplyKey(client, session, replyIndex));
      session.storedMask &= ~(1 << replyIndex);
    }
  }

  /** Reduces a longer reply to its header, which still tells a retry that it was applied. */
  private void discardOutcomes(
      ClientId client,
      ClientRecord record,
      ClientRecord.Session session,
      int replyIndex,
      int maxLength) {
    if (session.replyLengths[replyIndex] > maxLength) {
      byte[] reply = Objects.requireNonNull(readReply(client, session, replyIndex));
      keepReply(record, session, replyIndex, decodeReply(reply).withoutOutcomes().encode());
    }
  }

  private void keepReply(
      ClientRecord record, ClientRecord.Session session, int replyIndex, byte[] reply) {
    byte[] replaced = session.unflushedReplies[replyIndex];
    session.unflushedReplies[replyIndex] = reply;
    record.setReplyLength(session, replyIndex, reply.length);
    unflushedBytes += reply.length + (replaced == null ? WRITE_OVERHEAD_BYTES : -replaced.length);
  }

  private byte @Nullable [] readReply(
      ClientId client, ClientRecord.Session session, int replyIndex) {
    byte[] reply = session.unflushedReplies[replyIndex];
    return reply != null || session.replyLengths[replyIndex] == 0
        ? reply
        : store.get(StateKeys.getReplyKey(client, session, replyIndex));
  }

  private static ReplicaFrame.Reply decodeReply(byte[] reply) {
    return (ReplicaFrame.Reply) Decoder.decode(reply, ReplicaFrame::readFrom);
  }

  /** A new reply replaces the one that is a window older. */
  private static int getReplyIndex(Request request) {
    return (int) (request.sequence() % Limits.SESSION_WINDOW);
  }

  private ClientRecord loadRecordForUpdate(ClientId client) {
    ClientRecord record = loadRecord(client);
    if (!record.isDirty) {
      record.isDirty = true;
      dirtyClients.add(client);
      unflushedBytes += WRITE_OVERHEAD_BYTES;
    }
    return record;
  }

  private ClientRecord loadRecord(ClientId client) {
    ClientRecord record = cache.get(client);
    if (record == null) {
      if (cache.size() >= MAX_CLEAN_RECORDS + dirtyClients.size()) {
        cache.values().removeIf(cached -> !cached.isDirty);
      }
      byte[] stored = store.get(StateKeys.getClientKey(client));
      record = stored == null ? new ClientRecord() : Decoder.decode(stored, ClientRecord::readFrom);
      cache.put(client, record);
    }
    return record;
  }
}
