package io.gridcast.grid.application;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What gateways have committed about one point.
 *
 * @param readings one for each of its last connections, by ascending connection id
 * @param isInterrogationUnordered whether a report may precede its last interrogated value, which
 *     has no time tag. The next other value of a settled connection clears it.
 * @param maxTagMicros the highest source time of its reports, or 0
 * @param firstReportFormat that of its last report which was certainly no repeat
 */
record ReadingHistory(
    List<Reading> readings,
    boolean hasEvictedReading,
    boolean isInterrogationUnordered,
    long maxTagMicros,
    ReportFormat firstReportFormat)
    implements Encodable {
  static final int MAX_READING_COUNT = 4;
  static final ReadingHistory EMPTY =
      new ReadingHistory(List.of(), false, false, 0, ReportFormat.ABSENT);

  private static final int EVICTED_READING_BIT = 1;
  private static final int UNORDERED_INTERROGATION_BIT = 2;

  static ReadingHistory readFrom(Decoder decoder) {
    List<Reading> readings = decoder.getList(MAX_READING_COUNT, Reading::readFrom);
    int flags = decoder.getByte();
    return new ReadingHistory(
        readings,
        (flags & EVICTED_READING_BIT) != 0,
        (flags & UNORDERED_INTERROGATION_BIT) != 0,
        decoder.getCounter(),
        ReportFormat.readFrom(decoder));
  }

  /** Returns the latest reading of {@code connectionId} or an earlier connection, or null. */
  @Nullable Reading findBaseline(long connectionId) {
    Reading baseline = null;
    for (Reading reading : readings) {
      if (reading.connectionId() <= connectionId) {
        baseline = reading;
      }
    }
    return baseline;
  }

  long getNewestConnectionId() {
    return readings.isEmpty() ? 0 : getNewestReading().connectionId();
  }

  Reading getNewestReading() {
    return readings.get(readings.size() - 1);
  }

  ReadingHistory withReading(Reading added) {
    List<Reading> merged = new ArrayList<>(readings.size() + 1);
    int insertionIndex = 0;
    for (Reading reading : readings) {
      if (reading.connectionId() != added.connectionId()) {
        merged.add(reading);
        insertionIndex += reading.connectionId() < added.connectionId() ? 1 : 0;
      }
    }
    merged.add(insertionIndex, added);
    return new ReadingHistory(
            merged, hasEvictedReading, isInterrogationUnordered, maxTagMicros, firstReportFormat)
        .limitReadings(MAX_READING_COUNT);
  }

  /** Evicts all but the newest {@code maxCount} readings. */
  ReadingHistory limitReadings(int maxCount) {
    int count = readings.size();
    return count <= maxCount
        ? this
        : new ReadingHistory(
            readings.subList(count - maxCount, count),
            true,
            isInterrogationUnordered,
            maxTagMicros,
            firstReportFormat);
  }

  ReadingHistory withTaggedReport(long tagMicros) {
    return new ReadingHistory(
        readings,
        hasEvictedReading,
        isInterrogationUnordered,
        Math.max(maxTagMicros, tagMicros),
        firstReportFormat);
  }

  ReadingHistory withFirstReport(ReportFormat format) {
    return new ReadingHistory(
        readings, hasEvictedReading, isInterrogationUnordered, maxTagMicros, format);
  }

  ReadingHistory withUnorderedInterrogation(boolean isUnordered) {
    return new ReadingHistory(
        readings, hasEvictedReading, isUnordered, maxTagMicros, firstReportFormat);
  }

  @Override
  public void writeTo(Encoder encoder) {
    int flags =
        (hasEvictedReading ? EVICTED_READING_BIT : 0)
            | (isInterrogationUnordered ? UNORDERED_INTERROGATION_BIT : 0);
    encoder.putList(readings).putByte(flags);
    encoder.putLong(maxTagMicros).put(firstReportFormat);
  }
}
