package io.gridcast.replica.execution.snapshot;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.StateQuota;
import io.gridcast.replica.execution.WorkMeter;
import io.gridcast.replica.execution.WorkQuota;
import io.gridcast.replica.execution.session.ClientRecord;
import io.gridcast.replica.execution.session.Roster;
import io.gridcast.replica.execution.stream.EventStream;
import io.gridcast.replica.execution.stream.PageSummary;
import io.gridcast.replica.execution.stream.SharedStream;
import io.gridcast.replica.execution.stream.StreamKey;
import io.gridcast.replica.execution.stream.Streams;
import io.gridcast.storage.RowStore;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes what an upgrade has read from an older state, in the current version's rows. */
public final class StateImporter {
  private final RowStore store;
  private final Streams streams;
  private final Roster roster;
  private long applicationBytes;

  public StateImporter(RowStore store) {
    this.store = store;
    this.roster = new Roster(store);
    this.streams = new Streams(store, new WorkMeter(), () -> GroupLimits.DEFAULT);
  }

  /**
   * Writes a client's {@code row}, which lists no reply, and deletes its stored replies. A session
   * proves that the client was provisioned, which the administrator's directory may not show.
   * Release 0.1.0 recorded a revocation in this row alone.
   */
  public void importClient(ClientId client, byte[] row) {
    ClientRecord record = ClientRecord.readFrom(new Decoder(row));
    RosterEntry revocation = new RosterEntry(client, record.minGeneration, false);
    if (record.minGeneration > 0 && roster.lacksEntry(revocation)) {
      roster.putEntry(revocation, true);
    }
    for (ClientRecord.Session session : record.sessions) {
      RosterEntry entry = new RosterEntry(client, session.generation, true);
      if (session.generation >= record.minGeneration && roster.lacksEntry(entry)) {
        roster.putEntry(entry, true);
      }
      for (int replyIndex = 0; replyIndex < Limits.SESSION_WINDOW; replyIndex++) {
        store.delete(StateKeys.getReplyKey(client, session, replyIndex));
      }
    }
    store.put(StateKeys.getClientKey(client), record.encode());
  }

  /** Replaces the header of a stream. Its pages must follow. */
  public void importStream(StreamKey key, Streams.Extent extent) {
    store.delete(StateKeys.getStreamKey(key));
    EventStream stream = streams.getStreamForUpdate(key);
    stream.firstSequence = extent.firstSequence();
    stream.nextSequence = extent.nextSequence();
  }

  public void importPage(StreamKey key, List<Event> page) {
    streams.getStreamForUpdate(key).addPage(page);
  }

  /** Counts a row that stays in the store toward the group's usage. Its sender is not known. */
  public void countApplicationRow(byte[] storeKey, byte[] value) {
    applicationBytes += StateQuota.getRowBytes(storeKey, value);
  }

  public void finishImport() {
    streams.flushChanges();
    store.put(StateKeys.TOTAL_USAGE, new StateQuota.Usage(applicationBytes, 0, 0).encode());
  }

  /**
   * Adds, changes or deletes a row. No sender has caused that, so only the group's usage changes.
   */
  public void replaceApplicationRow(
      byte[] storeKey, byte @Nullable [] oldValue, byte @Nullable [] value) {
    applicationBytes +=
        StateQuota.getRowBytes(storeKey, value) - StateQuota.getRowBytes(storeKey, oldValue);
    if (value == null) {
      store.delete(storeKey);
    } else {
      store.put(storeKey, value);
    }
  }

  /** Changes the payloads in a stored page of the group stream. */
  public void replaceGroupPage(List<Event> oldPage, List<Event> page) {
    ((SharedStream) streams.getStreamForUpdate(StreamKey.GROUP))
        .replacePage(PageSummary.summarizePage(oldPage), page);
  }

  public void finishReplacements() {
    streams.flushChanges();
    StateQuota quota = new StateQuota(store, () -> GroupLimits.DEFAULT);
    store.put(StateKeys.TOTAL_USAGE, quota.getTotalUsage().addBytes(applicationBytes, 0).encode());
  }

  /** Writes the current version's metadata, which forgives the senders' debts. */
  public void writeMetadata() {
    store.put(StateKeys.METADATA, Executor.encodeMetadata(new WorkQuota()));
  }

  /** Returns the row that {@link #writeOrigin} writes, for a group without other state. */
  public static Map.Entry<byte[], byte[]> createOriginRow(GroupOrigin origin) {
    return Map.entry(StateKeys.ORIGIN, origin.encode());
  }

  public void writeOrigin(GroupOrigin origin) {
    store.put(StateKeys.ORIGIN, origin.encode());
  }
}
