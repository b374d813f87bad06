package io.gridcast.cli.csv;

import io.gridcast.json.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the numbers of one file, whose decimal separator is a point or a comma. */
public final class CsvNumbers {
  private static final char UNKNOWN = 0;

  /** Such as 1.234, in which the separator may be either kind. */
  private static final Pattern AMBIGUOUS = Pattern.compile("[+-]?[1-9][0-9]{0,2}[.,][0-9]{3}");

  private static final Pattern FRACTION =
      Pattern.compile("[+-]?[0-9]*([.,])[0-9]+([eE][+-]?[0-9]+)?");

  /** Group 1 separates the thousands, and group 2 the fraction. */
  private static final Pattern GROUPED =
      Pattern.compile(
          "[+-]?[1-9][0-9]{0,2}([.,' ])[0-9]{3}(?:\\1[0-9]{3})*(?:(?!\\1)([.,])[0-9]+)?");

  private final char declaredSeparator;
  private final char likelySeparator;
  private final Map<String, Double> parsedCells = new HashMap<>();

  /**
   * {@code declared} is an option's value, and {@code cells} are all of the file's numbers. Without
   * an option, the unambiguous ones decide whether 1.234 is a fraction, but never that it is 1234.
   */
  public CsvNumbers(@Nullable Character declared, char fieldSeparator, Stream<String> cells) {
    if (declared != null && declared != '.' && declared != ',') {
      throw new IllegalArgumentException("--decimal-separator must be '.' or ','");
    }
    declaredSeparator = declared == null ? UNKNOWN : declared;
    List<Character> used =
        cells
            .distinct()
            .filter(cell -> !cell.isEmpty() && !AMBIGUOUS.matcher(cell).matches())
            .map(FRACTION::matcher)
            .filter(Matcher::matches)
            .map(fraction -> fraction.group(1).charAt(0))
            .distinct()
            .toList();
    if (declared != null || used.size() > 1) {
      likelySeparator = declaredSeparator;
    } else if (used.isEmpty()) {
      likelySeparator = fieldSeparator == ',' ? '.' : UNKNOWN;
    } else {
      likelySeparator = used.get(0);
    }
  }

  /** A list repeats its few scales and limits in thousands of rows. */
  public double parseNumber(String cell) {
    return parsedCells.computeIfAbsent(cell, this::parseNewNumber);
  }

  private double parseNewNumber(String cell) {
    String text = cell.replace('\u2212', '-');
    if (AMBIGUOUS.matcher(text).matches()) {
      char separator = text.charAt(text.length() - 4);
      if (separator != likelySeparator && declaredSeparator == UNKNOWN) {
        throw new IllegalArgumentException(
            Values.quoteText(cell)
                + " may be a fraction or thousands; pass --decimal-separator with '.' or ','");
      }
      return Values.parseNumber(
          text.replace("" + separator, separator == likelySeparator ? "." : ""));
    }
    Matcher grouped = GROUPED.matcher(text);
    String plain = grouped.matches() ? text.replace(grouped.group(1), "") : text;
    if (declaredSeparator != UNKNOWN && plain.indexOf(declaredSeparator == '.' ? ',' : '.') >= 0) {
      throw new IllegalArgumentException(
          Values.quoteText(cell)
              + " is not a number with --decimal-separator='"
              + declaredSeparator
              + "'");
    }
    return Values.parseNumber(plain.replace(',', '.')) + 0.0; // The sum has no negative zero.
  }

  public int parseInteger(String cell, int max) {
    // An integer has no fraction, so 2,001 is not ambiguous.
    boolean isGrouped = AMBIGUOUS.matcher(cell).matches() && !cell.endsWith("000");
    double value =
        cell.isEmpty() ? -1 : parseNumber(isGrouped ? cell.replaceAll("[.,]", "") : cell);
    if (value < 0 || value > max || value != Math.rint(value)) {
      throw new IllegalArgumentException(
          Values.quoteText(cell) + " is not an integer from 0 to " + max);
    }
    return (int) value;
  }
}
