package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Limits;
import io.gridcast.replica.storage.StateStore;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Digest;
import java.util.List;

/** Writes what an upgrade has read from an older state, in the current version's rows. */
public final class StateImporter {
  private final StateStore store;
  private final Streams streams;
  private long applicationBytes;

  public StateImporter(StateStore store) {
    this.store = store;
    this.streams = new Streams(store, new WorkMeter(), () -> GroupLimits.DEFAULT);
  }

  /**
   * Rewrites a client's {@code row}, which lacks the lengths of its stored replies. It deletes
   * those: they have the old encoding, and answer requests that no client of this protocol can
   * repeat.
   */
  public void importClient(ClientId client, byte[] row) {
    ClientRecord record = Decoder.decode(row, ClientRecord::readWithoutReplyLengths);
    for (ClientRecord.Session session : record.sessions) {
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

  public void finishImport(long appliedMicros, Digest historyDigest) {
    streams.flushChanges();
    store.put(StateKeys.TOTAL_USAGE, new StateQuota.Usage(applicationBytes, 0, 0).encode());
    store.put(
        StateKeys.METADATA,
        Executor.encodeMetadata(
            appliedMicros, 0, historyDigest, new AgreedLimits(), new WorkLedger()));
  }
}
