package io.gridcast.replica.execution;

import io.gridcast.api.Transaction;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamId;
import io.gridcast.replica.storage.StateStore;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Encodable;
import io.gridcast.wormhole.api.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The replicated, bounded event streams. Events are stored in pages, each under the sequence number
 * of its last event. An outbox has one event in a page. A shared stream fills its pages, since a
 * write to the store costs more than a small message does. Extents and open pages reach the store
 * only at a checkpoint.
 */
public final class Streams {
  static final int MAX_OUTBOX_EVENTS = 256;
  static final int MAX_OUTBOX_BYTES = 2 << 20;
  static final int MAX_SHARED_EVENTS = 16_384;
  static final int MAX_SHARED_BYTES = 4 << 20;

  /** A page is closed once it has this much. */
  private static final int PAGE_BYTES = 16 * 1024;

  /** The encoded size of an event that has a sender, without its payload. */
  private static final int EVENT_OVERHEAD_BYTES = 43;

  /** The approximate memory of an {@link OpenStream}. */
  private static final int OPEN_STREAM_BYTES = 128;

  /** The retained range of a stream. {@code payloadBytes} is the sum over its events. */
  public record Extent(long firstSequence, long nextSequence, long payloadBytes)
      implements Encodable {
    long getEventCount() {
      return nextSequence - firstSequence;
    }

    @Override
    public void writeTo(Encoder encoder) {
      encoder.putLong(firstSequence).putLong(nextSequence).putLong(payloadBytes);
    }
  }

  /** What dropping a closed page takes from its stream. */
  private record PageSummary(long firstSequence, long lastSequence, long payloadBytes) {
    static PageSummary summarize(List<Event> page) {
      long payloadBytes = 0;
      for (Event event : page) {
        payloadBytes += event.payload().length;
      }
      return new PageSummary(
          page.get(0).sequence(), page.get(page.size() - 1).sequence(), payloadBytes);
    }
  }

  /** A stream that has changed since the last checkpoint. */
  private static final class OpenStream {
    final StreamKey key;
    final List<Event> openPage = new ArrayList<>();
    int openPageBytes;
    Extent extent;
    boolean isGrown;

    OpenStream(StreamKey key, Extent extent) {
      this.key = key;
      this.extent = extent;
    }
  }

  private final StateStore store;
  private final Map<StreamKey, OpenStream> openStreams = new LinkedHashMap<>();

  /** The streams that the current entry has appended to. */
  private final ArrayDeque<OpenStream> grownStreams = new ArrayDeque<>();

  /** For each shared stream, the retained pages that this process closed. It drops them unread. */
  private final Map<StreamKey, ArrayDeque<PageSummary>> closedPages = new HashMap<>();

  Streams(StateStore store) {
    this.store = store;
  }

  public Extent getExtent(StreamKey key) {
    OpenStream stream = openStreams.get(key);
    if (stream != null) {
      return stream.extent;
    }
    byte[] stored = store.get(StateKeys.getStreamKey(key));
    return stored == null
        ? new Extent(1, 1, 0)
        : Decoder.decode(stored, in -> new Extent(in.getLong(), in.getLong(), in.getLong()));
  }

  /**
   * Returns one or more events from {@code fromSequence}, which must be in {@code extent}. The list
   * is valid until the next entry is applied.
   */
  public List<Event> readEvents(StreamKey key, Extent extent, long fromSequence) {
    OpenStream stream = openStreams.get(key);
    List<Event> page =
        stream != null && fromSequence >= extent.nextSequence() - stream.openPage.size()
            ? stream.openPage
            : readPage(key, extent, fromSequence);
    return page.subList((int) (fromSequence - page.get(0).sequence()), page.size());
  }

  /**
   * Returns whether the outbox can take that much more, after dropping expired events if needed.
   */
  boolean makeRoom(StreamKey outbox, int eventCount, long payloadBytes, long nowMicros) {
    if (hasRoom(outbox, eventCount, payloadBytes)) {
      return true;
    }
    dropOldestWhile(outbox, event -> event.expiryMicros() < nowMicros);
    return hasRoom(outbox, eventCount, payloadBytes);
  }

  void append(StreamKey key, Origin origin, Event.Kind kind, byte[] payload, long expiryMicros) {
    append(key, origin, kind, Transaction.DEFAULT_TOPIC, payload, expiryMicros);
  }

  void append(
      StreamKey key,
      Origin origin,
      Event.Kind kind,
      String topic,
      byte[] payload,
      long expiryMicros) {
    OpenStream stream = openStream(key);
    Extent extent = stream.extent;
    stream.openPage.add(
        new Event(
            extent.nextSequence(),
            origin.logIndex(),
            origin.timestampMicros(),
            expiryMicros,
            kind,
            topic,
            origin.sender(),
            payload));
    stream.openPageBytes += EVENT_OVERHEAD_BYTES + payload.length;
    stream.extent =
        new Extent(
            extent.firstSequence(),
            extent.nextSequence() + 1,
            extent.payloadBytes() + payload.length);
    if (!stream.isGrown) {
      stream.isGrown = true;
      grownStreams.add(stream);
    }
    if (key.id() == StreamId.OUTBOX || stream.openPageBytes >= PAGE_BYTES) {
      closePage(stream);
    }
    // An outbox never grows to these limits.
    while (stream.extent.getEventCount() > MAX_SHARED_EVENTS
        || stream.extent.payloadBytes() > MAX_SHARED_BYTES) {
      dropOldestPage(stream);
    }
  }

  void dropOldestWhile(StreamKey outbox, Predicate<Event> isObsolete) {
    OpenStream stream = openStream(outbox);
    while (stream.extent.getEventCount() > 0) {
      List<Event> page = readPage(outbox, stream.extent, stream.extent.firstSequence());
      if (!isObsolete.test(page.get(0))) {
        return;
      }
      dropPage(stream, PageSummary.summarize(page));
    }
  }

  /** Reports the streams that the entry has appended to. */
  void finishEntry(Executor.Listener listener) {
    for (OpenStream stream; (stream = grownStreams.poll()) != null; ) {
      stream.isGrown = false;
      listener.onStreamChanged(stream.key);
    }
  }

  /** Returns the memory that {@link #flushChanges} would free, apart from the few open pages. */
  long getUnflushedBytes() {
    return (long) openStreams.size() * OPEN_STREAM_BYTES;
  }

  void flushChanges() {
    for (OpenStream stream : openStreams.values()) {
      if (!stream.openPage.isEmpty()) {
        closePage(stream);
      }
      store.put(StateKeys.getStreamKey(stream.key), stream.extent.encode());
    }
    openStreams.clear();
  }

  private OpenStream openStream(StreamKey key) {
    OpenStream stream = openStreams.get(key);
    if (stream == null) {
      stream = new OpenStream(key, getExtent(key));
      openStreams.put(key, stream);
    }
    return stream;
  }

  private void closePage(OpenStream stream) {
    store.put(
        StateKeys.getEventKey(stream.key, stream.extent.nextSequence() - 1),
        new Encoder(Integer.BYTES + stream.openPageBytes).putList(stream.openPage).toBytes());
    if (stream.key.id() != StreamId.OUTBOX) {
      getClosedPages(stream).addLast(PageSummary.summarize(stream.openPage));
    }
    stream.openPage.clear();
    stream.openPageBytes = 0;
  }

  private ArrayDeque<PageSummary> getClosedPages(OpenStream stream) {
    return closedPages.computeIfAbsent(stream.key, key -> new ArrayDeque<>());
  }

  private void dropOldestPage(OpenStream stream) {
    ArrayDeque<PageSummary> pages = getClosedPages(stream);
    long firstSequence = stream.extent.firstSequence();
    boolean isKnown = !pages.isEmpty() && pages.getFirst().firstSequence == firstSequence;
    dropPage(
        stream,
        isKnown
            ? pages.removeFirst()
            : PageSummary.summarize(readPage(stream.key, stream.extent, firstSequence)));
  }

  /** Returns the closed page that holds {@code sequence}. */
  private List<Event> readPage(StreamKey key, Extent extent, long sequence) {
    byte[] fromKey = StateKeys.getEventKey(key, sequence);
    byte[] stored =
        key.id() == StreamId.OUTBOX
            ? Objects.requireNonNull(store.get(fromKey))
            : store
                .scan(fromKey, StateKeys.getEventKey(key, extent.nextSequence()), 1)
                .get(0)
                .getValue();
    return Decoder.decode(stored, in -> in.getList(PAGE_BYTES, Event::readFrom));
  }

  private boolean hasRoom(StreamKey outbox, int eventCount, long payloadBytes) {
    Extent extent = getExtent(outbox);
    return extent.getEventCount() + eventCount <= MAX_OUTBOX_EVENTS
        && extent.payloadBytes() + payloadBytes <= MAX_OUTBOX_BYTES;
  }

  private void dropPage(OpenStream stream, PageSummary page) {
    store.delete(StateKeys.getEventKey(stream.key, page.lastSequence));
    stream.extent =
        new Extent(
            page.lastSequence + 1,
            stream.extent.nextSequence(),
            stream.extent.payloadBytes() - page.payloadBytes);
  }
}
