package io.gridcast.gateway.iec104;

import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import org.jspecify.annotations.Nullable;

/** The CP56Time2a format: a local time from 1969 to 2068, in milliseconds. */
public final class TimeTag {
  public static final int BYTES = 7;

  /** CP24Time2a, which has no hour or date and thus gives no source time. */
  static final int SHORT_BYTES = 3;

  private static final int INVALID_BIT = 0x80;
  private static final int SUBSTITUTED_BIT = 0x40;
  private static final int SUMMER_TIME_BIT = 0x80;

  /** A clock that was never set starts at the Unix epoch, which is in 1969 west of Greenwich. */
  private static final int FIRST_YEAR = 1969;

  /** Half of the usual difference between summer time and standard time. */
  private static final Duration MAX_CLOCK_LEAD = Duration.ofMinutes(30);

  /** How long after the zone an outstation may change to summer time. */
  private static final Duration MAX_TRANSITION_DELAY = Duration.ofDays(3);

  private static final Duration MAX_WINTER_DURATION = Duration.ofDays(366);

  /** A later year would read as 1969 or after. */
  private static final Instant MAX_TIME = Instant.parse("2068-12-31T00:00:00Z");

  /** What a time tag says about its own time. */
  public enum Origin {
    /** The device has recorded it. */
    GENUINE,
    /** The device gave none, so this is when the value or its quality became known. */
    SUBSTITUTED,
    INVALID
  }

  private TimeTag() {}

  /** Returns the time in microseconds since the Unix epoch, or 0 if it is invalid. */
  static long readMicros(ByteBuffer input, ZoneId zone, Instant now) {
    return readSourceTime(input, zone, now, new PointUpdate(PointId.ofNumber(0), 0))
        .sourceTimeMicros();
  }

  static void writeTime(ByteBuffer output, Instant instant, ZoneId zone, Origin origin) {
    int minuteIndex = output.position() + Short.BYTES;
    writeTime(output, instant, zone);
    int flags =
        switch (instant.isAfter(MAX_TIME) ? Origin.INVALID : origin) {
          case GENUINE -> 0;
          case SUBSTITUTED -> SUBSTITUTED_BIT;
          case INVALID -> INVALID_BIT;
        };
    output.put(minuteIndex, (byte) (output.get(minuteIndex) | flags));
  }

  /**
   * Returns {@code update} with its source time, or without one if that is flagged invalid,
   * impossible or before the Unix epoch.
   */
  static PointUpdate readSourceTime(
      ByteBuffer input, ZoneId zone, Instant now, PointUpdate update) {
    int millis = Short.toUnsignedInt(input.getShort());
    int minute = input.get();
    int hour = input.get();
    int day = input.get() & 0x1f;
    int month = input.get() & 0x0f;
    int year = input.get() & 0x7f;
    if ((minute & INVALID_BIT) != 0 || year > 99) {
      return update;
    }
    try {
      LocalDateTime time =
          LocalDateTime.of(
              FIRST_YEAR + Math.floorMod(year - FIRST_YEAR, 100),
              month,
              day,
              hour & 0x1f,
              minute & 0x3f,
              millis / 1000,
              millis % 1000 * 1_000_000);
      return (hour & SUMMER_TIME_BIT) != 0
          ? setSourceTime(update, resolveSummerTime(time, zone))
          : resolveStandardTime(time, zone, now, update);
    } catch (DateTimeException e) {
      return update;
    }
  }

  /** The bit decides, since an outstation may change its offset later than {@code zone} does. */
  private static Instant resolveSummerTime(LocalDateTime time, ZoneId zone) {
    ZonedDateTime zoned = time.atZone(zone).withEarlierOffsetAtOverlap();
    Instant instant = zoned.toInstant();
    ZoneRules rules = zone.getRules();
    ZoneOffsetTransition transition = rules.previousTransition(instant);
    boolean followsSummer =
        transition != null
            && !rules.isDaylightSavings(instant)
            && rules.isDaylightSavings(transition.getInstant().minusSeconds(1))
            && transition.getInstant().plus(MAX_WINTER_DURATION).isAfter(instant);
    return time.toInstant(followsSummer ? transition.getOffsetBefore() : zoned.getOffset());
  }

  /**
   * Some outstations never set the bit, so in summer a clear one is ambiguous unless standard time
   * would be in the future. Standard time is the likelier one only shortly after a transition.
   */
  private static PointUpdate resolveStandardTime(
      LocalDateTime time, ZoneId zone, Instant now, PointUpdate update) {
    Instant zoned = time.atZone(zone).withEarlierOffsetAtOverlap().toInstant();
    Instant standard = time.toInstant(zone.getRules().getStandardOffset(zoned));
    boolean isUnambiguous = standard.equals(zoned) || standard.isAfter(now.plus(MAX_CLOCK_LEAD));
    if (isUnambiguous && !isInRepeatedHour(zoned, zone)) {
      return setSourceTime(update, zoned);
    }
    boolean followsTransition = !isUnambiguous && findRecentTransition(standard, zone) != null;
    return setSourceTime(update, followsTransition ? standard : zoned)
        .withQuality(update.quality().withFlag(Quality.Flag.AMBIGUOUS_TIME));
  }

  private static boolean isInRepeatedHour(Instant instant, ZoneId zone) {
    return zone.getRules().getValidOffsets(LocalDateTime.ofInstant(instant, zone)).size() > 1;
  }

  private static @Nullable ZoneOffsetTransition findRecentTransition(Instant instant, ZoneId zone) {
    ZoneOffsetTransition transition = zone.getRules().previousTransition(instant.plusNanos(1));
    return transition != null && transition.getInstant().plus(MAX_TRANSITION_DELAY).isAfter(instant)
        ? transition
        : null;
  }

  private static PointUpdate setSourceTime(PointUpdate update, Instant instant) {
    return update.withSourceTime(Math.max(0, ChronoUnit.MICROS.between(Instant.EPOCH, instant)));
  }

  public static void writeTime(ByteBuffer output, Instant instant, ZoneId zone) {
    ZonedDateTime time = instant.atZone(zone);
    int summerTime = zone.getRules().isDaylightSavings(instant) ? SUMMER_TIME_BIT : 0;
    output.putShort((short) (instant.toEpochMilli() % 60_000));
    output.put((byte) time.getMinute()).put((byte) (time.getHour() | summerTime));
    output.put((byte) (time.getDayOfMonth() | time.getDayOfWeek().getValue() << 5));
    output.put((byte) time.getMonthValue()).put((byte) (time.getYear() % 100));
  }
}
