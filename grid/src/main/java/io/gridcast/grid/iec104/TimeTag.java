package io.gridcast.grid.iec104;

import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;

/** The CP56Time2a format: a local time from 1969 to 2068, in milliseconds. */
final class TimeTag {
  static final int BYTES = 7;

  /** CP24Time2a, which has no hour or date and thus gives no source time. */
  static final int SHORT_BYTES = 3;

  private static final int INVALID_BIT = 0x80;
  private static final int SUMMER_TIME_BIT = 0x80;

  /** A clock that was never set starts at the Unix epoch, which is in 1969 west of Greenwich. */
  private static final int FIRST_YEAR = 1969;

  private TimeTag() {}

  /**
   * Returns microseconds since the Unix epoch, or 0 if the time is flagged invalid, impossible or
   * earlier.
   */
  static long readMicros(ByteBuffer input, ZoneId zone) {
    int millis = Short.toUnsignedInt(input.getShort());
    int minute = input.get();
    int hour = input.get();
    int day = input.get() & 0x1f;
    int month = input.get() & 0x0f;
    int year = input.get() & 0x7f;
    if ((minute & INVALID_BIT) != 0 || year > 99) {
      return 0;
    }
    try {
      ZonedDateTime time =
          LocalDateTime.of(
                  FIRST_YEAR + Math.floorMod(year - FIRST_YEAR, 100),
                  month,
                  day,
                  hour & 0x1f,
                  minute & 0x3f,
                  millis / 1000,
                  millis % 1000 * 1_000_000)
              .atZone(zone);
      // The summer time bit tells the two occurrences of the hour at the end of summer time apart.
      time =
          (hour & SUMMER_TIME_BIT) != 0
              ? time.withEarlierOffsetAtOverlap()
              : time.withLaterOffsetAtOverlap();
      return Math.max(0, ChronoUnit.MICROS.between(Instant.EPOCH, time.toInstant()));
    } catch (DateTimeException e) {
      return 0;
    }
  }

  static void writeTime(ByteBuffer output, Instant instant, ZoneId zone) {
    ZonedDateTime time = instant.atZone(zone);
    int summerTime = zone.getRules().isDaylightSavings(instant) ? SUMMER_TIME_BIT : 0;
    output.putShort((short) (instant.toEpochMilli() % 60_000));
    output.put((byte) time.getMinute()).put((byte) (time.getHour() | summerTime));
    output.put((byte) (time.getDayOfMonth() | time.getDayOfWeek().getValue() << 5));
    output.put((byte) time.getMonthValue()).put((byte) (time.getYear() % 100));
  }
}
