package io.gridcast.cli.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.gridcast.json.Values;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows below the header of a spreadsheet's export. The header decides the separator, and titles
 * above it, empty rows and the letter case of its headings do not matter.
 *
 * @param <C> the type of the columns
 */
public final class CsvTable<C extends CsvTable.Column> {
  private static final int MAX_FILE_BYTES = 64 << 20;
  private static final int MAX_TITLE_ROW_COUNT = 100;
  private static final char REPLACEMENT_CHARACTER = 0xfffd;

  /** A column that a file can have. */
  public interface Column {
    /** Returns its heading, and then the other headings that mean the same. */
    List<String> listHeadings();
  }

  /** One row. {@code number} counts from 1, as a spreadsheet does. */
  public final class Row {
    private final int number;
    private final List<String> cells;

    private Row(int number, List<String> cells) {
      this.number = number;
      this.cells = cells;
    }

    public int getNumber() {
      return number;
    }

    /** Returns the empty string if the file lacks {@code column}. */
    public String getText(C column) {
      Integer index = indexes.get(column);
      String text = index == null || index >= cells.size() ? "" : cells.get(index);
      if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        throw createError(
            column,
            "its bytes are not "
                + charset
                + "; name the file's character set, as in --encoding windows-1252");
      }
      return text;
    }

    /** Returns whether the row has one cell, and no number in it, like the title of a section. */
    public boolean isTitle() {
      List<String> texts = cells.stream().filter(cell -> !cell.isEmpty()).toList();
      return texts.size() == 1 && texts.get(0).chars().anyMatch(Character::isLetter);
    }

    /** Applies {@code parser} to a cell, and adds the row and column to its error. */
    public <T extends @Nullable Object> T parseCell(C column, Function<String, T> parser) {
      String text = getText(column);
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw createError(column, String.valueOf(e.getMessage()));
      }
    }

    public IllegalArgumentException createError(C column, String cause) {
      Integer index = indexes.get(column);
      String heading = index == null ? column.listHeadings().get(0) : headings.get(index);
      return new IllegalArgumentException(
          file + ": row " + number + ", column " + Values.quoteText(heading) + ": " + cause);
    }

    public IllegalArgumentException createError(String cause) {
      return new IllegalArgumentException(file + ": row " + number + ": " + cause);
    }
  }

  private final Path file;
  private final Charset charset;
  private final Map<String, Optional<C>> columnsByHeading = new HashMap<>();
  private final Map<C, Integer> indexes = new HashMap<>();
  private final List<Row> rows = new ArrayList<>();
  private List<String> headings = List.of();
  private char separator;

  /**
   * Reads {@code file}.
   *
   * @param requiredColumns the header is the first row that has one column of each of these lists
   */
  public CsvTable(
      Path file,
      CsvOptions options,
      List<C> columns,
      List<List<C>> requiredColumns,
      int maxRowCount)
      throws IOException {
    this.file = file;
    charset = options.parseCharset();
    mapHeadings(columns, options.getColumnNames());
    byte[] content = readFile();
    List<String> closestRow = List.of();
    long maxKnownCount = 0;
    for (char candidate : new char[] {',', ';', '\t', '|'}) {
      try (CsvReader<CsvRecord> reader = openReader(content, candidate)) {
        Iterator<CsvRecord> records = reader.iterator();
        for (int number = 1; number <= MAX_TITLE_ROW_COUNT && records.hasNext(); number++) {
          List<String> cells = cleanCells(records.next());
          Set<C> found = new HashSet<>();
          cells.forEach(cell -> findColumn(cell).ifPresent(found::add));
          if (requiredColumns.stream().noneMatch(any -> Collections.disjoint(any, found))) {
            separator = candidate;
            setHeader(new Row(number, cells));
            readRows(records, number, maxRowCount);
            return;
          }
          if (found.size() > maxKnownCount) {
            maxKnownCount = found.size();
            closestRow = cells;
          }
        }
      } catch (CsvParseException e) {
        if (separator != 0) {
          throw new IllegalArgumentException(
              file + ": " + e.getMessage() + "; check its quotation marks", e);
        }
      }
    }
    throw createHeaderError(content, requiredColumns, closestRow);
  }

  public List<Row> getRows() {
    return rows;
  }

  public char getSeparator() {
    return separator;
  }

  public boolean hasColumn(C column) {
    return indexes.containsKey(column);
  }

  /** Returns the headings that neither a column nor an option names. */
  public List<String> listUnknownHeadings() {
    return headings.stream()
        .filter(heading -> !heading.isEmpty() && !columnsByHeading.containsKey(toKey(heading)))
        .map(Values::quoteText)
        .toList();
  }

  /** Returns the letters and digits of {@code text} in lower case. */
  public static String toKey(String text) {
    StringBuilder key = new StringBuilder();
    text.toLowerCase(Locale.ROOT)
        .codePoints()
        .filter(Character::isLetterOrDigit)
        .forEach(key::appendCodePoint);
    return key.toString();
  }

  private void mapHeadings(List<C> columns, Map<String, String> columnNames) {
    for (C column : columns) {
      column.listHeadings().forEach(name -> columnsByHeading.put(toKey(name), Optional.of(column)));
    }
    Map<String, Optional<C>> renamed = new HashMap<>();
    columnNames.forEach(
        (heading, name) -> {
          if (!name.isEmpty() && findColumn(name).isEmpty()) {
            throw new IllegalArgumentException(
                "--column names "
                    + Values.quoteText(name)
                    + ", which is not one of "
                    + columns.stream().map(column -> column.listHeadings().get(0)).toList());
          }
          renamed.put(toKey(Values.cleanText(heading)), findColumn(name));
        });
    columnsByHeading.putAll(renamed);
  }

  private Optional<C> findColumn(String heading) {
    return columnsByHeading.getOrDefault(toKey(heading), Optional.empty());
  }

  private byte[] readFile() throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + ": no such file");
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
      if (content.length > MAX_FILE_BYTES) {
        throw new IllegalArgumentException(file + ": its size exceeds maxBytes=" + MAX_FILE_BYTES);
      }
      return content;
    }
  }

  private CsvReader<CsvRecord> openReader(byte[] content, char candidate) {
    return CsvReader.builder()
        .fieldSeparator(candidate)
        .detectBomHeader(true)
        .skipEmptyLines(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .trimWhitespacesAroundQuotes(true)
        .ofCsvRecord(new ByteArrayInputStream(content), charset);
  }

  private static List<String> cleanCells(CsvRecord record) {
    return record.getFields().stream().map(CsvTable::cleanCell).toList();
  }

  private static String cleanCell(String cell) {
    for (int index = 0; index < cell.length(); index++) {
      if (cell.charAt(index) < ' ' || cell.charAt(index) > '~') {
        return Values.cleanText(cell);
      }
    }
    return cell.strip(); // The same for printable ASCII, at a tenth of the cost.
  }

  private void setHeader(Row header) {
    headings = header.cells;
    for (int index = 0; index < headings.size(); index++) {
      Optional<C> column = findColumn(headings.get(index));
      Integer earlier = column.isPresent() ? indexes.put(column.get(), index) : null;
      if (earlier != null) {
        throw header.createError(
            Values.quoteText(headings.get(earlier))
                + " and "
                + Values.quoteText(headings.get(index))
                + " are the same column; remove one, or ignore it with --column HEADING=");
      }
    }
  }

  private void readRows(Iterator<CsvRecord> records, int headerNumber, int maxRowCount) {
    for (int number = headerNumber + 1; records.hasNext(); number++) {
      CsvRecord record = records.next();
      Row row = new Row(number, cleanCells(record));
      if (hasUnclosedQuote(record.getFields(), !records.hasNext())) {
        throw row.createError("a cell begins with a quotation mark, and does not end with one");
      }
      if (row.cells.stream().allMatch(String::isEmpty) || row.cells.equals(headings)) {
        continue;
      }
      if (row.cells.stream().skip(headings.size()).anyMatch(cell -> !cell.isEmpty())) {
        throw row.createError(
            "it has more cells than the header; quote each cell that contains '" + separator + "'");
      }
      if (rows.size() == maxRowCount) {
        throw row.createError("the file exceeds maxRowCount=" + maxRowCount);
      }
      rows.add(row);
    }
  }

  /** The parser lets such a cell extend to the next quotation mark, or to the end of the file. */
  private boolean hasUnclosedQuote(List<String> cells, boolean isLastRow) {
    String last = cells.get(cells.size() - 1);
    if (isLastRow
        && (last.endsWith("\n")
            || last.endsWith("\r")
            || (cells.size() < headings.size() && last.indexOf(separator) >= 0))) {
      return true;
    }
    return cells.stream()
        .filter(cell -> cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0)
        .anyMatch(
            cell ->
                cell.chars().filter(character -> character == separator).count()
                    >= headings.size() - 1);
  }

  private IllegalArgumentException createHeaderError(
      byte[] content, List<List<C>> requiredColumns, List<String> closestRow) {
    for (int index = 0; index < Math.min(content.length, 64) && closestRow.isEmpty(); index++) {
      if (content[index] == 0) {
        return new IllegalArgumentException(
            file
                + ": it is not text in "
                + charset
                + "; save it as CSV, or pass --encoding, such as utf-16le");
      }
    }
    return new IllegalArgumentException(
        file
            + ": no row is a header with the columns "
            + requiredColumns.stream().map(any -> any.get(0).listHeadings().get(0)).toList()
            + (closestRow.isEmpty()
                ? ""
                : "; the closest has "
                    + closestRow.stream().limit(30).map(Values::quoteText).toList())
            + "; --column HEADING=COLUMN maps another heading");
  }
}
