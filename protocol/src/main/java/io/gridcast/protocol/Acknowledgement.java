package io.gridcast.protocol;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * The outbox events that an {@code ACKNOWLEDGE} operation removes. A sequence number alone does not
 * identify an event, since a restore or a replay reuses it.
 *
 * @param maxTimestampMicros no later event is removed
 * @param checksums unless it is empty, only the events with these checksums are removed
 */
public record Acknowledgement(
    long firstSequence, long lastSequence, long maxTimestampMicros, List<Integer> checksums)
    implements Encodable {
  /** The capacity of an outbox. */
  public static final int MAX_EVENTS = 256;

  public static final long ANY_TIMESTAMP = Long.MAX_VALUE;

  /** Names every event through {@code lastSequence}. */
  public static Acknowledgement createCumulative(long lastSequence) {
    return new Acknowledgement(1, lastSequence, ANY_TIMESTAMP, List.of());
  }

  /** Names exactly {@code events}, which are 1 to {@link #MAX_EVENTS} in any order. */
  public static Acknowledgement createExact(List<Event> events) {
    return createExact(events, Acknowledgement::computeChecksum);
  }

  /** Takes each event's {@link #computeChecksum} from {@code checksumSource}. */
  public static Acknowledgement createExact(
      List<Event> events, Function<Event, Integer> checksumSource) {
    if (events.isEmpty() || events.size() > MAX_EVENTS) {
      throw new IllegalArgumentException(
          "eventCount=" + events.size() + " is outside 1.." + MAX_EVENTS);
    }
    LongSummaryStatistics sequences =
        events.stream().mapToLong(Event::sequence).summaryStatistics();
    return new Acknowledgement(
        sequences.getMin(),
        sequences.getMax(),
        ANY_TIMESTAMP,
        events.stream().map(checksumSource).toList());
  }

  public boolean coversEvent(Event event) {
    return event.sequence() >= firstSequence
        && event.sequence() <= lastSequence
        && event.timestampMicros() <= maxTimestampMicros
        && (checksums.isEmpty() || checksums.contains(computeChecksum(event)));
  }

  public static Acknowledgement readFrom(Decoder decoder) {
    long lastSequence = decoder.getCounter();
    return decoder.getRemaining() == 0
        ? createCumulative(lastSequence)
        : new Acknowledgement(
            Varint.readCounter(decoder),
            lastSequence,
            decoder.getLong(),
            Varint.readList(decoder, MAX_EVENTS, Decoder::getInt));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(lastSequence);
    if (!equals(createCumulative(lastSequence))) {
      Varint.write(encoder, firstSequence).putLong(maxTimestampMicros);
      Varint.write(encoder, checksums.size());
      checksums.forEach(encoder::putInt);
    }
  }

  /** A client can only remove its own events, so collisions need not be hard to find. */
  public static int computeChecksum(Event event) {
    CRC32C checksum = new CRC32C();
    checksum.update(event.encode());
    return (int) checksum.getValue();
  }
}
