package io.gridcast.gateway;

import io.gridcast.grid.message.PointUpdate;
import java.time.Instant;

/**
 * A change at an alarm address, as the outstation reported it.
 *
 * @param fingerprint equal for a report and its replay
 * @param untaggedFingerprint that of the same report without a time tag
 */
record ChangeReport(PointUpdate update, long fingerprint, long untaggedFingerprint) {
  /** A clock that was never set starts in 1970 or 2000, and repeats its times after each boot. */
  private static final long MIN_UNIQUE_TIME_MICROS =
      Instant.parse("2010-01-01T00:00:00Z").toEpochMilli() * 1000;

  private static final long UNIQUE_BIT = 1;

  /** Whether the alarm of a report has been raised before. The order is that of certainty. */
  enum Verdict {
    NEW,
    POSSIBLE_REPEAT,
    REPEAT
  }

  static ChangeReport createReport(PointUpdate update, long digest, long untaggedDigest) {
    long uniqueBit = update.sourceTimeMicros() >= MIN_UNIQUE_TIME_MICROS ? UNIQUE_BIT : 0;
    return new ChangeReport(update, digest << 1 | uniqueBit, untaggedDigest << 1);
  }

  /** Returns whether a time tag normally makes the report differ from every other. */
  static boolean isUnique(long fingerprint) {
    return (fingerprint & UNIQUE_BIT) != 0;
  }

  /** Returns whether it has a time tag of either length, valid or not. */
  boolean hasTimeTag() {
    return fingerprint != untaggedFingerprint;
  }
}
