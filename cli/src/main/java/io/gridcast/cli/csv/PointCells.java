package io.gridcast.cli.csv;

import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.Pulse;
import io.gridcast.grid.message.SwitchState;
import io.gridcast.json.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the cells of a point list that hold text, or one of a few words in any letter case. */
final class PointCells {
  /** A spreadsheet would take such text for a formula, a number, a date or a truth value. */
  private static final Pattern CONVERTED_TEXT =
      Pattern.compile(
          "(?is)[-=+@'#].*|\\P{L}*[0-9]\\P{L}*|[0-9.,]+e[+-]?[0-9]+|true|false"
              + "|[0-9 ./-]*(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[ ./-]*[0-9]*(?<=[0-9a-z])");

  /**
   * A spreadsheet that splits at semicolons would begin a cell there, and may trim or unquote it.
   */
  private static final Pattern INNER_FORMULA = Pattern.compile(";(?=['\" ]*[-=+@])");

  private static final Pattern ESCAPED_FORMULA = Pattern.compile(";'(?=['\" ]*[-=+@])");
  private static final Pattern TYPE_ID = Pattern.compile("0*([0-9]+)([.,]0+)?");
  private static final Pattern LINE_BREAK = Pattern.compile("\\s*[\\r\\n\\t]\\s*");
  private static final Map<String, IecType> TYPES = new HashMap<>();

  static {
    for (IecType type : IecType.values()) {
      String key = CsvTable.toKey(type.name());
      TYPES.put(key, type);
      TYPES.put(key.substring(0, key.length() - 1), type);
      TYPES.put(Integer.toString(type.getTypeId()), type);
    }
    TYPES.put("single", IecType.M_SP_TB_1);
    TYPES.put("double", IecType.M_DP_TB_1);
    TYPES.put("stepposition", IecType.M_ST_NA_1);
    TYPES.put("normalized", IecType.M_ME_NA_1);
    TYPES.put("normalised", IecType.M_ME_NA_1);
    TYPES.put("scaled", IecType.M_ME_NB_1);
    TYPES.put("float", IecType.M_ME_NC_1);
    TYPES.put("counter", IecType.M_IT_NA_1);
  }

  private PointCells() {}

  static boolean isAbsent(String text) {
    return text.isEmpty()
        || text.equals("-")
        || text.equals("\u2013")
        || text.equalsIgnoreCase("n/a");
  }

  /** Prefixes an apostrophe where a spreadsheet would not keep {@code text} as it is. */
  static String formatText(String text) {
    String escaped = INNER_FORMULA.matcher(text).replaceAll(";'");
    return CONVERTED_TEXT.matcher(text).matches() ? "'" + escaped : escaped;
  }

  /** The inverse of {@link #formatText}. It also joins the lines of a cell. */
  static String parseText(String cell) {
    boolean hasBreak =
        cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0 || cell.indexOf('\t') >= 0;
    String text = hasBreak ? LINE_BREAK.matcher(cell).replaceAll(" ") : cell;
    text = text.indexOf(';') < 0 ? text : ESCAPED_FORMULA.matcher(text).replaceAll(";");
    return text.startsWith("'") && CONVERTED_TEXT.matcher(text.substring(1)).matches()
        ? text.substring(1)
        : text;
  }

  static String parseName(String cell) {
    if (cell.isEmpty()) {
      throw new IllegalArgumentException("it is empty");
    }
    String name = parseText(cell);
    PointDefinition.checkName(name);
    return name;
  }

  static IecType parseType(String text) {
    Matcher typeId = TYPE_ID.matcher(text);
    boolean isWord = !text.isEmpty() && Character.isLetter(text.charAt(0));
    IecType type =
        typeId.matches()
            ? TYPES.get(typeId.group(1))
            : isWord ? TYPES.get(CsvTable.toKey(text)) : null;
    if (type == null) {
      throw createWordError(text, "a supported IEC 104 type, such as M_ME_NC_1 or 13");
    }
    return type;
  }

  static IecType getCommandType(IecType positionType) {
    return switch (positionType.isCommand() ? PointType.UNSPECIFIED : positionType.getPointType()) {
      case SINGLE -> IecType.C_SC_NA_1;
      case DOUBLE -> IecType.C_DC_NA_1;
      case STEP_POSITION -> IecType.C_RC_NA_1;
      default ->
          throw new IllegalArgumentException(
              "a command for type=" + positionType + " needs a row of its own");
    };
  }

  /** {@code offText} and {@code onText} are the row's own words, or empty. */
  static @Nullable SwitchState parseState(
      String text, IecType type, String offText, String onText) {
    if (isAbsent(text)) {
      return null;
    }
    if (text.equalsIgnoreCase(offText) != text.equalsIgnoreCase(onText)) {
      return text.equalsIgnoreCase(onText) ? SwitchState.ON : SwitchState.OFF;
    }
    String word = text.toLowerCase(Locale.ROOT);
    // No numbers for a double point: lists write its open position as either 0 or 1.
    boolean isSingle = type.getPointType() == PointType.SINGLE;
    if (word.equals("on") || word.equals("closed") || (isSingle && word.equals("1"))) {
      return SwitchState.ON;
    }
    if (word.equals("off") || word.equals("open") || (isSingle && word.equals("0"))) {
      return SwitchState.OFF;
    }
    throw createWordError(text, "on, off, closed or open");
  }

  static int parsePriority(String text, CsvNumbers numbers) {
    int rank = List.of("high", "medium", "low").indexOf(text.toLowerCase(Locale.ROOT)) + 1;
    return rank > 0 || isAbsent(text)
        ? rank
        : numbers.parseInteger(text, PointDefinition.MAX_PRIORITY);
  }

  static boolean parseFlag(String text) {
    return switch (isAbsent(text) ? "no" : text.toLowerCase(Locale.ROOT)) {
      case "yes", "y", "x", "true", "1" -> true;
      case "no", "n", "false", "0" -> false;
      default -> throw createWordError(text, "yes or no");
    };
  }

  static Pulse parsePulse(String text) {
    return isAbsent(text) || text.equalsIgnoreCase("none")
        ? Pulse.DEFAULT
        : Values.parseEnum("pulse", text, Pulse.values());
  }

  private static IllegalArgumentException createWordError(String text, String expected) {
    return new IllegalArgumentException(Values.quoteText(text) + " is not " + expected);
  }
}
