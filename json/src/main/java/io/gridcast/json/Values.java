package io.gridcast.json;

import com.fasterxml.jackson.core.io.NumberOutput;
import io.gridcast.grid.message.InputText;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointLabel;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.SwitchState;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses and formats the values that users type and read. */
public final class Values {
  /** A letter before any digit, or after the only number; and no comma or semicolon. */
  private static final Pattern SINGLE_NAME =
      Pattern.compile(
          "(?!.*[,;])[^\\p{L}\\p{N}]*+(\\p{L}.*|\\p{N}++[^\\p{L}\\p{N}]*+\\p{L}\\P{N}*+)");

  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][+-]?[0-9]{1,9})?");

  private static final Pattern LAYOUT_CONTROL =
      Pattern.compile("[\\x{2028}-\\x{202E}\\x{2066}-\\x{2069}]");

  /** Lenient parsing of the offset accepts +01, +0100 and +01:00. */
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .parseLenient()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final int MAX_NUMBER_LENGTH = 400;
  private static final int MAX_QUOTED_LENGTH = 60;

  private Values() {}

  /** Removes what a spreadsheet or a web page adds to a value, such as a byte order mark. */
  public static String cleanText(String text) {
    return InputText.normalizeText(text);
  }

  /** Parses a decimal number, and refuses one that a 64-bit float would silently change. */
  public static double parseNumber(String text) {
    String stripped = cleanText(text);
    if (stripped.length() > MAX_NUMBER_LENGTH || !DECIMAL.matcher(stripped).matches()) {
      throw new IllegalArgumentException(
          "value="
              + quoteText(text)
              + " is not a finite decimal number"
              + (text.contains(",")
                  ? "; use '.' as the decimal separator, and no thousands separator"
                  : ", such as 42, -0.5 or 1.5e3"));
    }
    double value = Double.parseDouble(stripped);
    BigDecimal exact = new BigDecimal(stripped);
    if (Double.isInfinite(value) || (value == 0 && exact.signum() != 0)) {
      throw new IllegalArgumentException(
          "value=" + quoteText(text) + " is outside the range of a 64-bit float");
    }
    // With an exponent, as in 2e23, the shortest decimal of a float names it too.
    boolean isShortestForm =
        stripped.toLowerCase(Locale.ROOT).contains("e")
            && getShortestDecimal(value).compareTo(exact) == 0;
    if (exact.stripTrailingZeros().scale() <= 0
        && new BigDecimal(value).compareTo(exact) != 0
        && !isShortestForm) {
      throw new IllegalArgumentException(
          "value="
              + quoteText(text)
              + " does not fit a 64-bit float; the nearest is "
              + formatNumber(value));
    }
    return value;
  }

  /**
   * Formats an integer below 1e21 exactly, and any other value as the shortest decimal that parses
   * to it. The result is also a JSON number.
   */
  public static String formatNumber(double value) {
    double magnitude = Math.abs(value);
    if (magnitude < 1e21 && value == Math.rint(value)) {
      return new BigDecimal(value).toPlainString();
    }
    BigDecimal decimal = getShortestDecimal(value);
    return magnitude >= 1e-7 && magnitude < 1e21
        ? decimal.toPlainString()
        : decimal.toString().replace('E', 'e');
  }

  private static BigDecimal getShortestDecimal(double value) {
    // Double.toString is not always shortest before JDK 19: it gives 1.9999999999999998E23 for
    // 2e23.
    return new BigDecimal(NumberOutput.toString(value, true)).stripTrailingZeros();
  }

  public static PointId parsePoint(String text) {
    return PointId.parse(checkDecoded("point", text));
  }

  /**
   * Returns whether {@code point} may have been typed for other points, with any separator. It is
   * still a valid name, whose tag would protect none of them.
   */
  public static boolean isPointList(PointId point) {
    return !point.hasNumber() && !SINGLE_NAME.matcher(point.name()).matches();
  }

  /**
   * Returns the refusal of a tag on a list that no published point has as its name.
   *
   * @param exactNameOption how the caller states that it is one point's name
   */
  public static IllegalArgumentException createPointListRefusal(
      PointId point, String exactNameOption) {
    return new IllegalArgumentException(
        "point="
            + quoteText(point.toString())
            + " is a list or range, or a malformed number, and the substation has published no"
            + " point of that name; set one tag for each point, or pass "
            + exactNameOption
            + " if commands address exactly this name");
  }

  /** Parses a name or a reason, which must not be empty. */
  public static String parseText(String option, String text) {
    String cleaned = cleanText(checkDecoded(option, text));
    if (cleaned.isEmpty()) {
      throw new IllegalArgumentException(option + " is empty");
    }
    return cleaned;
  }

  /** The JVM replaces the bytes of an argument that are invalid in the locale's character set. */
  public static String checkDecoded(String name, String text) {
    if (text.indexOf(0xfffd) >= 0) {
      throw new IllegalArgumentException(
          name
              + "="
              + quoteText(text)
              + " contains undecodable bytes; use UTF-8 text and a UTF-8 locale, such as LC_ALL=C.UTF-8");
    }
    return text;
  }

  /** Parses flag names; {@code good} stands for none. */
  public static Quality parseQuality(List<String> names) {
    Quality quality = Quality.GOOD;
    for (String name : names) {
      if (!cleanText(name).equalsIgnoreCase("good")) {
        quality = quality.withFlag(parseEnum("quality", name, Quality.Flag.values()));
      }
    }
    return quality;
  }

  public static long parseTimeMicros(String text) {
    try {
      Instant time =
          OffsetDateTime.parse(cleanText(text).replace(' ', 'T'), TIME_FORMAT).toInstant();
      return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "time="
              + quoteText(text)
              + " is not an ISO 8601 time with an offset, such as 2027-01-31T12:00:00.250Z",
          e);
    }
  }

  /** Replaces the characters by which stored text could reorder or break a line on a terminal. */
  public static String formatText(String text) {
    return LAYOUT_CONTROL.matcher(text).replaceAll("?");
  }

  public static String formatColumns(List<Object> columns) {
    return formatText(columns.stream().map(Object::toString).collect(Collectors.joining("\t")));
  }

  public static String formatTime(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
  }

  /** Parses a constant's name in either case, with '-' or '_'. */
  public static <E extends Enum<E>> E parseEnum(String name, String text, E[] constants) {
    for (E constant : constants) {
      if (constant.name().equalsIgnoreCase(cleanText(text).replace('-', '_'))) {
        return constant;
      }
    }
    throw new IllegalArgumentException(
        name
            + "="
            + quoteText(text)
            + " is not one of "
            + Arrays.stream(constants).map(Values::formatEnum).toList());
  }

  public static String formatEnum(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public static Duration parseSeconds(String option, double seconds, double maxSeconds) {
    if (!(seconds >= 0.001 && seconds <= maxSeconds)) {
      throw new IllegalArgumentException(
          option
              + "="
              + (Double.isFinite(seconds) ? formatNumber(seconds) : seconds)
              + " is outside 0.001.."
              + formatNumber(maxSeconds)
              + " seconds");
    }
    return Duration.ofMillis(Math.round(seconds * 1000));
  }

  /** Quotes user input for a message, truncated and without control characters. */
  public static String quoteText(String text) {
    String prefix =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return "'" + prefix.replaceAll("[\\p{Cc}\\p{Cf}]", "?") + "'";
  }

  /** Formats a value that may be a listed point's, with its unit or as its switch's position. */
  public static String formatValue(double value, PointType type, @Nullable PointLabel label) {
    SwitchState state = label == null ? null : type.findSwitchState(value);
    if (state != null) {
      return formatEnum(state);
    }
    return formatNumber(value)
        + (label == null || label.unit().isEmpty() ? "" : " " + label.unit());
  }
}
