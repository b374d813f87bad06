package io.gridcast.grid.gateway;

import io.gridcast.grid.message.PointUpdate;
import java.time.Instant;

/**
 * A change at an alarm address, as the outstation reported it.
 *
 * @param fingerprint equal for a report and its replay. The lowest bit is set if a time tag makes
 *     it differ from that of every other report.
 */
record ChangeReport(PointUpdate update, long fingerprint) {
  /** A clock that was never set starts in 1970 or 2000, and repeats its times after each boot. */
  private static final long MIN_UNIQUE_TIME_MICROS =
      Instant.parse("2010-01-01T00:00:00Z").toEpochMilli() * 1000;

  static ChangeReport createReport(PointUpdate update, long digest) {
    return new ChangeReport(
        update, digest << 1 | (update.sourceTimeMicros() >= MIN_UNIQUE_TIME_MICROS ? 1 : 0));
  }

  static boolean isUnique(long fingerprint) {
    return (fingerprint & 1) != 0;
  }
}
