package io.gridcast.bench.result;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.PackedHistogram;

/** Durations to 3 significant digits, sparse in memory and in JSON. Not thread-safe. */
public final class LatencyHistogram {
  private final PackedHistogram histogram;

  /** A distribution in milliseconds; all zero if it is empty. */
  public record Percentiles(
      long count, double p50, double p90, double p99, double p999, double p9999, double max) {}

  public LatencyHistogram() {
    this(new PackedHistogram(3));
  }

  private LatencyHistogram(PackedHistogram histogram) {
    this.histogram = histogram;
    histogram.setAutoResize(true);
  }

  public static LatencyHistogram merge(Iterable<LatencyHistogram> parts) {
    LatencyHistogram total = new LatencyHistogram();
    parts.forEach(total::addAll);
    return total;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static LatencyHistogram decode(byte[] bytes) throws DataFormatException {
    return new LatencyHistogram(
        PackedHistogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
  }

  @JsonValue
  byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
  }

  public void recordMicros(long micros) {
    if (micros < 0) {
      throw new IllegalStateException(
          "durationMicros=" + micros + " is negative: the run's clocks disagree");
    }
    histogram.recordValue(micros);
  }

  public long getCount() {
    return histogram.getTotalCount();
  }

  public void addAll(LatencyHistogram other) {
    histogram.add(other.histogram);
  }

  public Percentiles computePercentiles() {
    return new Percentiles(
        histogram.getTotalCount(),
        getMillis(50),
        getMillis(90),
        getMillis(99),
        getMillis(99.9),
        getMillis(99.99),
        getMillis(100));
  }

  private double getMillis(double percentile) {
    return histogram.getValueAtPercentile(percentile) / 1000.0;
  }
}
