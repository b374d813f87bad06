package io.gridcast.replica.execution.snapshot;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.ClientIds;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.session.ClientRecord;
import io.gridcast.replica.execution.session.Roster;
import io.gridcast.replica.execution.session.Sessions;
import io.gridcast.storage.RowStore;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.View;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Fits the rows of an adopted snapshot to the deployment that they have entered. */
public final class AdoptedRows {
  private AdoptedRows() {}

  public static GroupOrigin readOrigin(RowStore store) {
    byte[] row = store.get(StateKeys.ORIGIN);
    return row == null ? GroupOrigin.INITIAL : Decoder.decode(row, GroupOrigin::readFrom);
  }

  /**
   * Returns the origin under which indexes and view numbers continue those of the snapshot. Its
   * epoch expires every command and request from before the adoption.
   */
  public static GroupOrigin createOrigin(
      GroupSnapshot snapshot,
      GroupOrigin stored,
      LogEntry shardEntry,
      View shardView,
      long viewOffset) {
    long nowMicros = shardEntry.timestampMicros();
    Fork arrival = createArrival(snapshot.lastIndex(), shardEntry, shardView);
    return stored
        .withSnapshotForks(snapshot.forks())
        .enterShard(arrival, nowMicros, shardEntry.index(), viewOffset, nowMicros)
        .withEarlierHistory(snapshot.historyId());
  }

  /**
   * Returns the origin of a moved group, which keeps its history and its epoch. Its clients saw the
   * source's later indexes until now, so the arrival lies above all of those: no log commits an
   * entry every microsecond.
   */
  public static GroupOrigin createMovedOrigin(
      GroupSnapshot snapshot,
      RowStore store,
      GroupOrigin stored,
      LogEntry shardEntry,
      View shardView,
      long viewOffset) {
    Ownership frozen = readOwnership(store);
    long nowMicros = shardEntry.timestampMicros();
    long lastIndex = snapshot.lastIndex() + nowMicros - frozen.frozenMicros();
    Fork arrival = createArrival(lastIndex, shardEntry, shardView);
    return stored
        .withSnapshotForks(snapshot.forks())
        .enterShard(arrival, nowMicros, shardEntry.index() - 1, viewOffset, frozen.epochMicros());
  }

  /** The view has the random keys of replicas, none of which outlives a rollback of its shard. */
  private static Fork createArrival(long lastIndex, LogEntry shardEntry, View shardView) {
    Encoder seed = new Encoder(512).put(shardEntry).put(shardView);
    return Fork.createRandom(lastIndex, seed.computeDigest().word0());
  }

  /** Returns whether a truncation of a move's target may have discarded an earlier adoption. */
  public static boolean followsFreeze(RowStore store, long truncatedAtMicros) {
    return truncatedAtMicros >= readOwnership(store).frozenMicros();
  }

  /**
   * Returns whether the target's epoch began while the group served elsewhere without it, as after
   * a truncation of the target alone.
   */
  public static boolean isForeignEpoch(RowStore store, long shardEpochMicros) {
    Ownership frozen = readOwnership(store);
    return frozen.epochMicros() < shardEpochMicros && shardEpochMicros < frozen.frozenMicros();
  }

  private static Ownership readOwnership(RowStore store) {
    return Decoder.decode(
        Objects.requireNonNull(store.get(StateKeys.OWNERSHIP)), Ownership::readFrom);
  }

  /** Deletes the undecided calls. None was confirmed, and none may run after a restore. */
  public static void deleteQueue(RowStore store) {
    listSection(store, StateKeys.getQueueKey(0)).forEach(row -> store.delete(row.getKey()));
    store.delete(StateKeys.ROUND);
    store.delete(StateKeys.HEAD_OUTCOMES);
  }

  /**
   * Adds the deployment's {@code ownEntries} to the snapshot's roster, so that a revocation in
   * either holds. Another authority's credentials are all invalid, so their generations and
   * sessions, which could lock the new bundles out, are dropped first.
   */
  public static void mergeRoster(
      RowStore store, Sessions sessions, List<RosterEntry> ownEntries, boolean hasSameAuthority) {
    for (RosterEntry entry : listRoster(store)) {
      sessions
          .getRoster()
          .putEntry(
              hasSameAuthority ? entry : new RosterEntry(entry.client(), 0, entry.isProvisioned()),
              true);
    }
    if (!hasSameAuthority) {
      deleteSessions(store);
    }
    ownEntries.forEach(sessions::applyRosterEntry);
  }

  /** Returns each client's latest entry. */
  public static List<RosterEntry> listRoster(RowStore store) {
    return listSection(store, StateKeys.getRosterKey(RosterEntry.AUTHORITY.client())).stream()
        .map(row -> Roster.readEntry(new Decoder(row.getValue()), decodeClient(row.getKey())))
        .toList();
  }

  private static void deleteSessions(RowStore store) {
    for (Map.Entry<byte[], byte[]> row :
        listSection(store, StateKeys.getClientKey(RosterEntry.AUTHORITY.client()))) {
      ClientId client = decodeClient(row.getKey());
      for (ClientRecord.Session session :
          Decoder.decode(row.getValue(), ClientRecord::readFrom).sessions) {
        for (int replyIndex = 0; replyIndex < Limits.SESSION_WINDOW; replyIndex++) {
          store.delete(StateKeys.getReplyKey(client, session, replyIndex));
        }
      }
      store.delete(row.getKey());
    }
  }

  /** Returns all rows of the section that holds {@code key}. */
  private static List<Map.Entry<byte[], byte[]>> listSection(RowStore store, byte[] key) {
    return store.scan(new byte[] {key[0]}, StateKeys.getSectionEnd(key), Integer.MAX_VALUE);
  }

  public static ClientId decodeClient(byte[] key) {
    return Decoder.decode(Arrays.copyOfRange(key, 1, key.length), ClientIds::read);
  }
}
