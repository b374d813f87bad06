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
 * @param maxTagMicros the highest source time of its reports, or 0
 * @param firstReportFormat that of its last report which was certainly no repeat
 */
record ReadingHistory(
    List<Reading> readings,
    boolean hasEvictedReading,
    long maxTagMicros,
    ReportFormat firstReportFormat)
    implements Encodable {
  static final int MAX_READING_COUNT = 4;
  static final ReadingHistory EMPTY = new ReadingHistory(List.of(), false, 0, ReportFormat.ABSENT);

  static ReadingHistory readFrom(Decoder decoder) {
    return new ReadingHistory(
        decoder.getList(MAX_READING_COUNT, Reading::readFrom),
        decoder.getBoolean(),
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
    return new ReadingHistory(merged, hasEvictedReading, maxTagMicros, firstReportFormat)
        .limitReadings(MAX_READING_COUNT);
  }

  /** Evicts all but the newest {@code maxCount} readings. */
  ReadingHistory limitReadings(int maxCount) {
    int count = readings.size();
    return count <= maxCount
        ? this
        : new ReadingHistory(
            readings.subList(count - maxCount, count), true, maxTagMicros, firstReportFormat);
  }

  ReadingHistory withTaggedReport(long tagMicros) {
    return new ReadingHistory(
        readings, hasEvictedReading, Math.max(maxTagMicros, tagMicros), firstReportFormat);
  }

  ReadingHistory withFirstReport(ReportFormat format) {
    return new ReadingHistory(readings, hasEvictedReading, maxTagMicros, format);
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putList(readings).putBoolean(hasEvictedReading);
    encoder.putLong(maxTagMicros).put(firstReportFormat);
  }
}
