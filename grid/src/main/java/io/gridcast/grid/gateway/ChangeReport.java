package io.gridcast.grid.gateway;

import io.gridcast.grid.message.PointUpdate;
import java.time.Instant;

/**
 * A change at an alarm address, as the outstation reported it.
 *
 * @param fingerprint a digest and two flags. Its {@link #getIdentity} is equal for a replay.
 * @param hasTimeTag of either length, valid or not
 */
record ChangeReport(PointUpdate update, long fingerprint, boolean hasTimeTag) {
  /** A clock that was never set starts in 1970 or 2000, and repeats its times after each boot. */
  private static final long MIN_UNIQUE_TIME_MICROS =
      Instant.parse("2010-01-01T00:00:00Z").toEpochMilli() * 1000;

  private static final long UNIQUE_BIT = 1;
  private static final long CONTINUED_BIT = 1L << 63;

  /** Whether the alarm of a report has been raised before. The order is that of certainty. */
  enum Verdict {
    NEW,
    POSSIBLE_REPEAT,
    REPEAT
  }

  /** {@code isContinued} is whether another report follows in the same frame. */
  static ChangeReport createReport(
      PointUpdate update, long digest, boolean hasTimeTag, boolean isContinued) {
    return new ChangeReport(
        update,
        getIdentity(digest << 1)
            | (update.sourceTimeMicros() >= MIN_UNIQUE_TIME_MICROS ? UNIQUE_BIT : 0)
            | (isContinued ? CONTINUED_BIT : 0),
        hasTimeTag);
  }

  /** Returns whether a time tag normally makes the report differ from every other. */
  static boolean isUnique(long fingerprint) {
    return (fingerprint & UNIQUE_BIT) != 0;
  }

  static boolean isContinued(long fingerprint) {
    return (fingerprint & CONTINUED_BIT) != 0;
  }

  /** An outstation may divide a replay into other frames, so this omits the continuation flag. */
  static long getIdentity(long fingerprint) {
    return fingerprint & ~CONTINUED_BIT;
  }
}
