package io.gridcast.cli.csv;

import io.gridcast.gateway.iec104.CommonAddresses;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointLimits;
import io.gridcast.grid.message.PointList;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.Pulse;
import io.gridcast.grid.message.Scaling;
import io.gridcast.grid.message.SwitchState;
import io.gridcast.json.Values;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reads one substation's point list from a CSV file. Each error names its row and column. */
public final class PointListReader {
  /** A file may hold several substations, titles and spares. */
  private static final int MAX_ROW_COUNT = 4 * PointList.MAX_POINT_COUNT;

  private static final int MAX_ADDRESS = 0xffffff;
  private static final double NORMALIZED_SCALE = 32_768;
  private static final List<PointColumn> RANGE_COLUMNS =
      List.of(
          PointColumn.RAW_MIN, PointColumn.RAW_MAX, PointColumn.SCALED_MIN, PointColumn.SCALED_MAX);
  private static final List<PointColumn> LIMIT_COLUMNS =
      List.of(
          PointColumn.LOW_LOW,
          PointColumn.LOW,
          PointColumn.HIGH,
          PointColumn.HIGH_HIGH,
          PointColumn.DEADBAND);

  @Mixin private CsvOptions csv = new CsvOptions();

  @Option(
      names = "--decimal-separator",
      paramLabel = "CHAR",
      description = "'.' or ','. Needed only for a number such as 1,234, which could be either.")
  private @Nullable Character decimalSeparator;

  @Option(
      names = "--common-address",
      paramLabel = "N[+OFFSET],...",
      converter = CommonAddressConverter.class,
      description =
          "Read only the rows with these in Common address, and add each offset to their IOAs. Give the gateway the same value, such as 12,13+100000.")
  private @Nullable CommonAddresses commonAddresses;

  /** {@code notices} is told what the file has besides the list. */
  public PointList readList(Path file, int substation, Consumer<String> notices)
      throws IOException {
    CsvTable<PointColumn> table =
        new CsvTable<>(
            file,
            csv,
            List.of(PointColumn.values()),
            List.of(
                List.of(PointColumn.ADDRESS, PointColumn.LOW_OCTET),
                List.of(PointColumn.NAME),
                List.of(PointColumn.TYPE)),
            MAX_ROW_COUNT);
    if (!table.listUnknownHeadings().isEmpty()) {
      notices.accept(
          "ignoring columns=" + table.listUnknownHeadings() + "; --column HEADING=COLUMN maps one");
    }

    CsvNumbers numbers =
        new CsvNumbers(
            decimalSeparator,
            table.getSeparator(),
            table.getRows().stream().flatMap(PointListReader::listNumbers));
    List<CsvTable<PointColumn>.Row> rows = selectRows(file, table, substation, numbers, notices);
    List<PointDefinition> definitions = new ArrayList<>();
    List<CsvTable<PointColumn>.Row> sourceRows = new ArrayList<>();
    for (CsvTable<PointColumn>.Row row : rows) {
      for (PointDefinition definition : parseRow(row, numbers)) {
        definitions.add(definition);
        sourceRows.add(row);
      }
    }
    reportUnscaledPoints(definitions, notices);
    try {
      return new PointList(definitions);
    } catch (PointList.ConflictException e) {
      throw sourceRows.get(e.getIndex()).createError(String.valueOf(e.getMessage()));
    }
  }

  private List<CsvTable<PointColumn>.Row> selectRows(
      Path file,
      CsvTable<PointColumn> table,
      int substation,
      CsvNumbers numbers,
      Consumer<String> notices) {
    List<CsvTable<PointColumn>.Row> rows = new ArrayList<>();
    List<Integer> skippedNumbers = new ArrayList<>();
    for (CsvTable<PointColumn>.Row row : table.getRows()) {
      if (row.isTitle() || row.getText(PointColumn.NAME).equalsIgnoreCase("spare")) {
        skippedNumbers.add(row.getNumber());
      } else {
        rows.add(row);
      }
    }
    if (!skippedNumbers.isEmpty()) {
      notices.accept(
          "skipping "
              + skippedNumbers.size()
              + " titles or spares, such as rows="
              + skippedNumbers.stream().limit(10).toList());
    }
    if (table.hasColumn(PointColumn.SUBSTATION)) {
      boolean isNumbered =
          rows.stream()
              .anyMatch(row -> row.getText(PointColumn.SUBSTATION).matches("[0-9][0-9.,eE+]*"));
      if (isNumbered) {
        rows.removeIf(row -> parseIndex(row, PointColumn.SUBSTATION, numbers) != substation);
      } else {
        requireEqualCells(rows, PointColumn.SUBSTATION, "give each its number");
      }
    }
    selectCommonAddresses(file, table, rows, numbers, notices);
    if (rows.isEmpty() || rows.size() > PointList.MAX_POINT_COUNT) {
      throw new IllegalArgumentException(
          file
              + ": it has pointCount="
              + rows.size()
              + " for substation-"
              + substation
              + "; expected 1 to "
              + PointList.MAX_POINT_COUNT);
    }
    return rows;
  }

  private void selectCommonAddresses(
      Path file,
      CsvTable<PointColumn> table,
      List<CsvTable<PointColumn>.Row> rows,
      CsvNumbers numbers,
      Consumer<String> notices) {
    PointColumn column = PointColumn.COMMON_ADDRESS;
    CommonAddresses selected = commonAddresses;
    if (selected == null) {
      requireEqualCells(
          rows,
          column,
          "select one with --common-address, or give the others an offset for their IOAs, as in --common-address 12,13+100000");
    } else if (table.hasColumn(column)) {
      int rowCount = rows.size();
      rows.removeIf(row -> !selected.hasAddress(parseIndex(row, column, numbers)));
      if (rows.size() < rowCount) {
        notices.accept(
            "skipping "
                + (rowCount - rows.size())
                + " rows with a common address other than "
                + selected.listAddresses());
      }
    } else if (selected.hasOffset()) {
      throw new IllegalArgumentException(
          file
              + ": it has no column Common address, which an offset needs; omit --common-address if its IOAs include the offsets, as those of an export do");
    }
  }

  private static int parseIndex(
      CsvTable<PointColumn>.Row row, PointColumn column, CsvNumbers numbers) {
    return row.parseCell(column, text -> numbers.parseInteger(text, Integer.MAX_VALUE));
  }

  private static void requireEqualCells(
      List<CsvTable<PointColumn>.Row> rows, PointColumn column, String remedy) {
    for (CsvTable<PointColumn>.Row row : rows) {
      String first = rows.get(0).getText(column);
      if (!row.getText(column).equalsIgnoreCase(first)) {
        throw row.createError(
            column,
            Values.quoteText(row.getText(column))
                + " follows "
                + Values.quoteText(first)
                + "; "
                + remedy);
      }
    }
  }

  /** An empty cell is a scale of 1, which seldom gives an integer's or a fraction's unit. */
  private static void reportUnscaledPoints(
      List<PointDefinition> definitions, Consumer<String> notices) {
    Set<PointType> types = EnumSet.of(PointType.SCALED, PointType.NORMALIZED);
    List<Integer> addresses =
        definitions.stream()
            .filter(
                point ->
                    types.contains(point.type().getPointType())
                        && !point.unit().isEmpty()
                        && point.scaling().scale() == 1)
            .map(PointDefinition::address)
            .toList();
    if (!addresses.isEmpty()) {
      notices.accept(
          addresses.size()
              + " scaled or normalized points have a unit and Scale 1, such as "
              + addresses.stream().limit(10).toList());
    }
  }

  private static Stream<String> listNumbers(CsvTable<PointColumn>.Row row) {
    return Stream.of(List.of(PointColumn.SCALE, PointColumn.OFFSET), LIMIT_COLUMNS, RANGE_COLUMNS)
        .flatMap(List::stream)
        .map(row::getText);
  }

  /** Returns the row's point, and its command if the row names one. */
  private List<PointDefinition> parseRow(CsvTable<PointColumn>.Row row, CsvNumbers numbers) {
    int address = addOffset(row, parseAddress(row, numbers), numbers);
    String name = row.parseCell(PointColumn.NAME, PointCells::parseName);
    boolean hasDescription = !row.getText(PointColumn.DESCRIPTION).isEmpty();
    String description =
        row.parseCell(
            hasDescription ? PointColumn.DESCRIPTION : PointColumn.REMARKS, PointCells::parseText);
    IecType type = row.parseCell(PointColumn.TYPE, PointCells::parseType);
    Scaling scaling = parseScaling(row, type, numbers);
    String unit = row.parseCell(PointColumn.UNIT, PointCells::parseText);
    String offText = row.getText(PointColumn.OFF_TEXT);
    String onText = row.getText(PointColumn.ON_TEXT);
    SwitchState normalState =
        row.<@Nullable SwitchState>parseCell(
            PointColumn.NORMAL_STATE, text -> PointCells.parseState(text, type, offText, onText));
    PointLimits limits = parseLimits(row, type, numbers);
    int priority =
        row.parseCell(PointColumn.PRIORITY, text -> PointCells.parsePriority(text, numbers));
    Integer feedback = findAddress(row, PointColumn.FEEDBACK, numbers);
    boolean requiresSelect = row.parseCell(PointColumn.SELECT_REQUIRED, PointCells::parseFlag);
    Pulse pulse = row.parseCell(PointColumn.PULSE, PointCells::parsePulse);
    Integer commandAddress = findAddress(row, PointColumn.COMMAND_ADDRESS, numbers);
    boolean hasCommand = commandAddress != null;
    IecType commandType =
        hasCommand
            ? row.parseCell(PointColumn.COMMAND_ADDRESS, text -> PointCells.getCommandType(type))
            : type;
    try {
      PointDefinition point =
          new PointDefinition(
              address,
              name,
              description,
              type,
              scaling,
              unit,
              normalState,
              limits,
              priority,
              feedback,
              requiresSelect && !hasCommand,
              hasCommand ? Pulse.DEFAULT : pulse);
      return commandAddress == null
          ? List.of(point)
          : List.of(
              point,
              new PointDefinition(
                  commandAddress,
                  name + ".CMD",
                  "",
                  commandType,
                  Scaling.IDENTITY,
                  "",
                  null,
                  PointLimits.NONE,
                  0,
                  address,
                  requiresSelect,
                  pulse));
    } catch (IllegalArgumentException e) { // These messages name their columns.
      throw row.createError(String.valueOf(e.getMessage()));
    }
  }

  private static PointLimits parseLimits(
      CsvTable<PointColumn>.Row row, IecType type, CsvNumbers numbers) {
    // The ends of its scale are the default range of a set point.
    double first = parseNumber(row, PointColumn.SCALED_MIN, numbers, PointLimits.NO_LOW);
    double last = parseNumber(row, PointColumn.SCALED_MAX, numbers, PointLimits.NO_HIGH);
    double lowLow = parseNumber(row, PointColumn.LOW_LOW, numbers, PointLimits.NO_LOW);
    double low =
        parseNumber(
            row,
            PointColumn.LOW,
            numbers,
            type.isCommand() ? Math.min(first, last) : PointLimits.NO_LOW);
    double high =
        parseNumber(
            row,
            PointColumn.HIGH,
            numbers,
            type.isCommand() ? Math.max(first, last) : PointLimits.NO_HIGH);
    double highHigh = parseNumber(row, PointColumn.HIGH_HIGH, numbers, PointLimits.NO_HIGH);
    double deadband = parseNumber(row, PointColumn.DEADBAND, numbers, 0);
    try {
      return new PointLimits(lowLow, low, high, highHigh, deadband);
    } catch (IllegalArgumentException e) {
      throw row.createError(String.valueOf(e.getMessage()));
    }
  }

  private static int parseAddress(CsvTable<PointColumn>.Row row, CsvNumbers numbers) {
    if (row.getText(PointColumn.LOW_OCTET).isEmpty()
        || !row.getText(PointColumn.ADDRESS).isEmpty()) {
      return row.parseCell(PointColumn.ADDRESS, text -> numbers.parseInteger(text, MAX_ADDRESS));
    }
    int address = 0;
    for (PointColumn column : EnumSet.range(PointColumn.HIGH_OCTET, PointColumn.LOW_OCTET)) {
      address = address << 8 | row.parseCell(column, text -> numbers.parseInteger(text, 255));
    }
    return address;
  }

  private @Nullable Integer findAddress(
      CsvTable<PointColumn>.Row row, PointColumn column, CsvNumbers numbers) {
    return PointCells.isAbsent(row.getText(column))
        ? null
        : addOffset(
            row, row.parseCell(column, text -> numbers.parseInteger(text, MAX_ADDRESS)), numbers);
  }

  /** Returns the number of the point at {@code address} of the row's common address. */
  private int addOffset(CsvTable<PointColumn>.Row row, int address, CsvNumbers numbers) {
    if (commonAddresses == null || row.getText(PointColumn.COMMON_ADDRESS).isEmpty()) {
      return address;
    }
    Integer number =
        commonAddresses.findPointNumber(
            parseIndex(row, PointColumn.COMMON_ADDRESS, numbers), address);
    if (number == null) {
      throw row.createError(
          "IOA="
              + address
              + " plus its offset reaches the next offset of --common-address "
              + commonAddresses
              + ", or exceeds "
              + MAX_ADDRESS);
    }
    return number;
  }

  private static double parseNumber(
      CsvTable<PointColumn>.Row row, PointColumn column, CsvNumbers numbers, double defaultValue) {
    return PointCells.isAbsent(row.getText(column))
        ? defaultValue
        : row.parseCell(column, numbers::parseNumber);
  }

  private static Scaling parseScaling(
      CsvTable<PointColumn>.Row row, IecType type, CsvNumbers numbers) {
    double scale = parseNumber(row, PointColumn.SCALE, numbers, 1);
    double offset = parseNumber(row, PointColumn.OFFSET, numbers, 0);
    double[] range =
        RANGE_COLUMNS.stream()
            .mapToDouble(column -> parseNumber(row, column, numbers, Double.NaN))
            .toArray();
    long givenCount = Arrays.stream(range).filter(Double::isFinite).count();
    if (givenCount > 0) {
      if (givenCount < range.length || scale != 1 || offset != 0) {
        throw row.createError(
            "give either Scale and Offset, or all of Raw min, Raw max, Eng min and Eng max");
      }
      // A normalized value is published as a fraction, but lists also give its range in counts.
      boolean hasCounts =
          type.getPointType() == PointType.NORMALIZED
              && Math.max(Math.abs(range[0]), Math.abs(range[1])) > 1;
      double slope = (range[3] - range[2]) / (range[1] - range[0]);
      scale = hasCounts ? slope * NORMALIZED_SCALE : slope;
      offset = range[2] - range[0] * slope + 0.0;
    }
    try {
      return new Scaling(scale, offset);
    } catch (IllegalArgumentException e) {
      throw row.createError(
          givenCount > 0 ? PointColumn.RAW_MAX : PointColumn.SCALE, String.valueOf(e.getMessage()));
    }
  }
}
