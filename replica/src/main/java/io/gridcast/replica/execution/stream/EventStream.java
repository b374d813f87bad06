package io.gridcast.replica.execution.stream;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Event;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.storage.RowStore;
import java.util.List;
import java.util.Map;

/**
 * The retained events of one stream, whose sequence numbers may have gaps. They are stored in
 * pages, each under the sequence number of its last event. The encoding is the stream's header row.
 */
public abstract class EventStream implements Encodable {
  /** The encoded size of an event that has a sender, without its topic and payload. */
  private static final int EVENT_OVERHEAD_BYTES = 44;

  public final StreamKey key;
  public long firstSequence = 1;
  public long nextSequence = 1;

  /** Whether the current entry has appended to it. */
  boolean isGrown;

  final RowStore store;

  EventStream(RowStore store, StreamKey key) {
    this.store = store;
    this.key = key;
  }

  /** Adds {@code event}, whose sequence number is {@code nextSequence - 1}. */
  abstract void appendEvent(Event event);

  /** Stores and counts {@code page}, without dropping anything. */
  public abstract void addPage(List<Event> page);

  /** Returns the first retained events from {@code fromSequence} on, or none if there is none. */
  List<Event> readEvents(long fromSequence) {
    List<Event> page = readPage(fromSequence);
    int index = 0;
    while (index < page.size() && page.get(index).sequence() < fromSequence) {
      index++;
    }
    return page.subList(index, page.size());
  }

  void readHeader(Decoder decoder) {
    firstSequence = decoder.getLong();
    nextSequence = decoder.getLong();
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(firstSequence).putLong(nextSequence);
  }

  void flushChanges() {
    store.put(StateKeys.getStreamKey(key), encode());
  }

  /** Returns the first stored page that ends at or after {@code sequence}, or an empty list. */
  final List<Event> readPage(long sequence) {
    byte[] fromKey = StateKeys.getEventKey(key, Math.max(sequence, firstSequence));
    byte[] stored = store.get(fromKey); // Much cheaper than a scan, and enough for most outboxes.
    if (stored == null) {
      List<Map.Entry<byte[], byte[]>> rows =
          store.scan(fromKey, StateKeys.getEventKey(key, Long.MAX_VALUE), 1);
      if (rows.isEmpty()) {
        return List.of();
      }
      stored = rows.get(0).getValue();
    }
    return decodePage(stored);
  }

  public static List<Event> decodePage(byte[] stored) {
    return Decoder.decode(stored, in -> in.getList(in.getRemaining(), Event::readFrom));
  }

  final void writePage(List<Event> page) {
    int pageBytes = Integer.BYTES;
    for (Event event : page) {
      pageBytes += getStoredBytes(event);
    }
    store.put(
        StateKeys.getEventKey(key, page.get(page.size() - 1).sequence()),
        new Encoder(pageBytes).putList(page).toBytes());
  }

  final void deletePage(long lastSequence) {
    store.deleteExisting(StateKeys.getEventKey(key, lastSequence));
  }

  public static int getStoredBytes(Event event) {
    return EVENT_OVERHEAD_BYTES + event.topic().length() + event.payload().length;
  }
}
