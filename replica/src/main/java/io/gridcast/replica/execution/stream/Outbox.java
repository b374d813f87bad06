package io.gridcast.replica.execution.stream;

import io.gridcast.api.Expiry;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import io.gridcast.replica.execution.Origin;
import io.gridcast.replica.execution.WorkMeter;
import io.gridcast.storage.RowStore;
import java.util.List;
import java.util.function.Predicate;

/** One client's events, one in a page. It drops an event only if it is acknowledged or expired. */
public final class Outbox extends EventStream {
  public static final int MAX_EVENTS = Acknowledgement.MAX_EVENTS;
  static final int MAX_PAYLOAD_BYTES = 2 << 20;

  private final WorkMeter meter;
  private int eventCount;
  private long payloadBytes;

  // Lower bounds over the events that expire, so that a full outbox is read only if one may have.
  private long minIssuedMicros = Long.MAX_VALUE;
  private long minExpiryMicros = Transaction.NO_EXPIRY;

  Outbox(RowStore store, StreamKey key, WorkMeter meter) {
    super(store, key);
    this.meter = meter;
  }

  @Override
  void appendEvent(Event event) {
    addPage(List.of(event));
  }

  @Override
  public void addPage(List<Event> page) {
    writePage(page);
    eventCount++;
    payloadBytes += page.get(0).payload().length;
    trackExpiry(page.get(0));
  }

  /** Returns whether it can take that much more, after dropping the expired events if needed. */
  boolean makeRoom(int addedCount, long addedBytes, Origin origin) {
    if (!hasRoom(addedCount, addedBytes) && hasExpired(minIssuedMicros, minExpiryMicros, origin)) {
      store.endRepeatableWork(() -> loadEvents(nextSequence));
      minIssuedMicros = Long.MAX_VALUE;
      minExpiryMicros = Transaction.NO_EXPIRY;
      dropEvents(
          nextSequence, event -> hasExpired(event.timestampMicros(), event.expiryMicros(), origin));
    }
    return hasRoom(addedCount, addedBytes);
  }

  /**
   * Passes each named event to {@code isRemoved}. Returns false, and passes none, if the last
   * sequence number is that of another event.
   */
  boolean acknowledgeEvents(Acknowledgement acknowledgement, Predicate<Event> isRemoved) {
    long lastSequence = acknowledgement.lastSequence();
    List<Event> page = lastSequence < firstSequence ? List.of() : readPage(lastSequence);
    for (Event event : page) {
      meter.chargeRead(event.payload().length);
      if (event.sequence() == lastSequence
          && acknowledgement.firstSequence() <= lastSequence
          && !acknowledgement.coversEvent(event)) {
        return false;
      }
    }
    store.endRepeatableWork(() -> loadEvents(lastSequence));
    dropEvents(lastSequence, event -> acknowledgement.coversEvent(event) && isRemoved.test(event));
    return true;
  }

  @Override
  void readHeader(Decoder decoder) {
    super.readHeader(decoder);
    eventCount = decoder.getInt();
    payloadBytes = decoder.getLong();
    minIssuedMicros = decoder.getLong();
    minExpiryMicros = decoder.getLong();
  }

  @Override
  public void writeTo(Encoder encoder) {
    super.writeTo(encoder);
    encoder.putInt(eventCount).putLong(payloadBytes);
    encoder.putLong(minIssuedMicros).putLong(minExpiryMicros);
  }

  /** Reads the pages that {@link #dropEvents} will examine. */
  private void loadEvents(long lastSequence) {
    long sequence = firstSequence;
    for (int count = eventCount; count > 0 && sequence <= lastSequence; count--) {
      sequence = readPage(sequence).get(0).sequence() + 1;
    }
  }

  private void dropEvents(long lastSequence, Predicate<Event> isObsolete) {
    boolean isOldest = true;
    long sequence = firstSequence;
    for (int count = eventCount; count > 0 && sequence <= lastSequence; count--) {
      Event event = readPage(sequence).get(0);
      meter.chargeRead(event.payload().length);
      sequence = event.sequence() + 1;
      if (isObsolete.test(event)) {
        deletePage(event.sequence());
        eventCount--;
        payloadBytes -= event.payload().length;
        firstSequence = isOldest ? sequence : firstSequence;
      } else {
        isOldest = false;
        trackExpiry(event);
      }
    }
    if (eventCount < nextSequence - firstSequence) {
      // A consumer that starts at the oldest event must not start in a gap.
      firstSequence = eventCount == 0 ? nextSequence : readPage(firstSequence).get(0).sequence();
    }
  }

  private void trackExpiry(Event event) {
    if (event.expiryMicros() != Transaction.NO_EXPIRY) {
      minIssuedMicros = Math.min(minIssuedMicros, event.timestampMicros());
      minExpiryMicros = Math.min(minExpiryMicros, event.expiryMicros());
    }
  }

  public boolean hasTotals(long expectedCount, long expectedBytes) {
    return eventCount == expectedCount && payloadBytes == expectedBytes;
  }

  boolean hasRoom(int addedCount, long addedBytes) {
    return eventCount + addedCount <= MAX_EVENTS && payloadBytes + addedBytes <= MAX_PAYLOAD_BYTES;
  }

  private static boolean hasExpired(long issuedMicros, long expiryMicros, Origin origin) {
    return Expiry.hasPassed(
        issuedMicros, expiryMicros, origin.timestampMicros(), origin.epochMicros());
  }
}
