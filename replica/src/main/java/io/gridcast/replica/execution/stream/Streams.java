package io.gridcast.replica.execution.stream;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.execution.ApplyListener;
import io.gridcast.replica.execution.Origin;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.WorkMeter;
import io.gridcast.storage.NonBlockingReader;
import io.gridcast.storage.RowStore;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The replicated, bounded event streams. Headers and open pages reach the store only at a
 * checkpoint.
 */
public final class Streams {
  /** Counted toward the next checkpoint for each changed stream. */
  private static final int CHANGED_STREAM_BYTES = 128;

  /** The range of sequence numbers that holds a stream's retained events. It may have gaps. */
  public record Extent(long firstSequence, long nextSequence) {}

  private final RowStore store;
  private final WorkMeter meter;
  private final Supplier<GroupLimits> limits;

  /** The streams that have changed since the last checkpoint. */
  private final Map<StreamKey, EventStream> changedStreams = new LinkedHashMap<>();

  /** These few stay loaded, for their caches. */
  private final Map<StreamKey, EventStream> sharedStreams = new HashMap<>();

  /** The streams that the current entry has appended to. */
  private final ArrayDeque<EventStream> grownStreams = new ArrayDeque<>();

  private boolean hasUrgentUpdate;

  private long generation;

  public Streams(RowStore store, WorkMeter meter, Supplier<GroupLimits> limits) {
    this.store = store;
    this.meter = meter;
    this.limits = limits;
  }

  public Extent getExtent(StreamKey key) {
    EventStream stream = getStream(key);
    return new Extent(stream.firstSequence, stream.nextSequence);
  }

  /**
   * Returns the first retained events from {@code fromSequence} on, which must be below the
   * stream's next sequence number. The list is empty only if there is none, and is valid until the
   * next entry is applied.
   */
  public List<Event> readEvents(StreamKey key, long fromSequence) {
    return getStream(key).readEvents(fromSequence);
  }

  /** Returns a reader within which {@link #readEvents} does not wait for the disk. */
  public NonBlockingReader createNonBlockingReader() {
    return store.createNonBlockingReader();
  }

  /** Returns the stream's header row as a checkpoint would store it now. */
  public byte[] encodeHeader(StreamKey key) {
    return getStream(key).encode();
  }

  /** Returns whether the outbox can take that much more without dropping anything. */
  public boolean hasRoom(StreamKey outbox, int eventCount, long payloadBytes) {
    return ((Outbox) getStream(outbox)).hasRoom(eventCount, payloadBytes);
  }

  /** See {@link Outbox#makeRoom}. */
  public boolean makeRoom(StreamKey outbox, int eventCount, long payloadBytes, Origin origin) {
    return ((Outbox) getStreamForUpdate(outbox)).makeRoom(eventCount, payloadBytes, origin);
  }

  /** See {@link Outbox#acknowledgeEvents}. */
  public boolean acknowledgeEvents(
      ClientId client, Acknowledgement acknowledgement, Predicate<Event> isRemoved) {
    return ((Outbox) getStreamForUpdate(StreamKey.resolve(StreamId.OUTBOX, client)))
        .acknowledgeEvents(acknowledgement, isRemoved);
  }

  public void append(
      StreamKey key, Origin origin, Event.Kind kind, byte[] payload, long expiryMicros) {
    meter.chargeWrite(payload.length);
    append(key, origin, kind, Transaction.DEFAULT_TOPIC, payload, expiryMicros);
  }

  /** Appends an event that its transaction has already charged for. */
  public void append(
      StreamKey key,
      Origin origin,
      Event.Kind kind,
      String topic,
      byte[] payload,
      long expiryMicros) {
    EventStream stream = getStreamForUpdate(key);
    stream.appendEvent(
        new Event(
            stream.nextSequence++,
            origin.logIndex(),
            origin.timestampMicros(),
            expiryMicros,
            kind,
            topic,
            origin.sender(),
            payload));
    if (!stream.isGrown) {
      stream.isGrown = true;
      grownStreams.add(stream);
    }
  }

  /** See {@link Transaction#markUrgent}. */
  public void markUrgent() {
    hasUrgentUpdate = true;
  }

  /** Reports the streams that the entry has appended to. */
  public void finishEntry(ApplyListener listener) {
    for (EventStream stream; (stream = grownStreams.poll()) != null; ) {
      stream.isGrown = false;
      listener.onStreamChanged(stream.key);
    }
    if (hasUrgentUpdate) {
      hasUrgentUpdate = false;
      listener.onUrgentUpdate();
    }
  }

  /** Returns about how much {@link #flushChanges} would write, apart from the few open pages. */
  public long getUnflushedBytes() {
    return (long) changedStreams.size() * CHANGED_STREAM_BYTES;
  }

  /** Returns the size of the shared streams' stored pages. */
  public long sumSharedBytes() {
    long byteCount = ((SharedStream) getStream(StreamKey.GROUP)).getPageBytes();
    for (Role role : Role.values()) {
      StreamKey key = StreamKey.resolve(StreamId.ROLE, new ClientId(role, 0));
      byteCount += ((SharedStream) getStream(key)).getPageBytes();
    }
    return byteCount;
  }

  public void flushChanges() {
    changedStreams.values().forEach(EventStream::flushChanges);
    changedStreams.clear();
  }

  public EventStream getStreamForUpdate(StreamKey key) {
    EventStream stream = changedStreams.get(key);
    if (stream == null) {
      stream = getStream(key);
      changedStreams.put(key, stream);
    }
    return stream;
  }

  /** Forgets all streams, flushed or not, since the store's rows were replaced. */
  public void clearCache() {
    changedStreams.clear();
    sharedStreams.clear();
    generation++;
  }

  /** Returns a number that changes whenever a sequence number may get another event. */
  public long getGeneration() {
    return generation;
  }

  private EventStream getStream(StreamKey key) {
    boolean isOutbox = key.id() == StreamId.OUTBOX;
    EventStream stream = (isOutbox ? changedStreams : sharedStreams).get(key);
    if (stream == null) {
      stream = isOutbox ? new Outbox(store, key, meter) : new SharedStream(store, key, limits);
      byte[] header = store.get(StateKeys.getStreamKey(key));
      if (header != null) {
        stream.readHeader(new Decoder(header));
      }
      if (!isOutbox) {
        sharedStreams.put(key, stream);
      }
    }
    return stream;
  }
}
