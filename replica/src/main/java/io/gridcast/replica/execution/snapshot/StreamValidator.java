package io.gridcast.replica.execution.snapshot;

import static io.gridcast.replica.execution.snapshot.SnapshotValidator.checkCondition;

import io.gridcast.protocol.Event;
import io.gridcast.replica.execution.StateKeys;
import io.gridcast.replica.execution.stream.EventStream;
import io.gridcast.replica.execution.stream.Outbox;
import io.gridcast.replica.execution.stream.PageSummary;
import io.gridcast.replica.execution.stream.SharedStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that the header of one stream in a backup describes its pages. */
final class StreamValidator {
  private final EventStream stream;
  private final Map<Integer, Long> bytesByShare = new HashMap<>();
  private long lastSequence;
  private long eventCount;
  private long payloadBytes;

  StreamValidator(EventStream stream) {
    this.stream = stream;
  }

  /** Takes the stream's pages in key order. */
  void checkPage(byte[] key, byte[] value) {
    List<Event> page = EventStream.decodePage(value);
    boolean isOutbox = stream instanceof Outbox;
    checkCondition(isOutbox ? page.size() == 1 : !page.isEmpty(), "a page has a wrong eventCount");

    for (Event event : page) {
      checkCondition(
          event.sequence() > lastSequence && event.sequence() < stream.nextSequence,
          "an event's sequence is out of order, or outside its stream's extent");
      lastSequence = event.sequence();
      eventCount++;
      payloadBytes += event.payload().length;
      bytesByShare.merge(
          PageSummary.getShareId(event), (long) EventStream.getStoredBytes(event), Long::sum);
    }
    checkCondition(lastSequence >= stream.firstSequence, "a page precedes firstSequence");
    checkCondition(
        Arrays.equals(key, StateKeys.getEventKey(stream.key, lastSequence)),
        "a page is stored under another key");
  }

  /** Follows the last page. */
  void checkHeader() {
    SnapshotValidator.checkCounter("nextSequence", stream.nextSequence);
    checkCondition(
        stream.firstSequence > 0 && stream.firstSequence <= stream.nextSequence,
        "firstSequence is outside 1..nextSequence");
    checkCondition(
        stream instanceof Outbox outbox
            ? outbox.hasTotals(eventCount, payloadBytes)
            : ((SharedStream) stream).hasTotals(bytesByShare),
        "a stream's header has other totals than its pages");
  }
}
