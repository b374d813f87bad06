package io.gridcast.cli.csv;

import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A CSV list of substations.
 *
 * @param groups by each substation's number
 * @param names of the substations that have one
 */
public record SubstationList(SortedMap<Integer, Integer> groups, SortedMap<Integer, String> names) {
  private static final int MAX_ROW_COUNT = 100_000;
  private static final int MAX_NAME_LENGTH = 128;

  private enum Column implements CsvTable.Column {
    NUMBER,
    NAME,
    GROUP;

    @Override
    public List<String> listHeadings() {
      return switch (this) {
        case NUMBER -> List.of("Number", "Substation", "Substation number");
        case NAME -> List.of("Name", "Substation name");
        case GROUP -> List.of("Group");
      };
    }
  }

  /** {@code notices} is told what the file has besides the list. */
  public static SubstationList readFile(Path file, CsvOptions options, Consumer<String> notices)
      throws IOException {
    CsvTable<Column> table =
        new CsvTable<>(
            file,
            options,
            List.of(Column.values()),
            List.of(List.of(Column.NUMBER), List.of(Column.GROUP)),
            MAX_ROW_COUNT);
    if (!table.listUnknownHeadings().isEmpty()) {
      notices.accept("ignoring columns=" + table.listUnknownHeadings());
    }
    CsvNumbers numbers = new CsvNumbers(null, ';', Stream.empty());
    SubstationList list = new SubstationList(new TreeMap<>(), new TreeMap<>());
    for (CsvTable<Column>.Row row : table.getRows()) {
      if (row.isTitle()) {
        notices.accept("skipping the title in row " + row.getNumber());
        continue;
      }
      int number =
          row.parseCell(
              Column.NUMBER, text -> numbers.parseInteger(text, Inventory.MAX_CLIENTS - 1));
      int group =
          row.parseCell(Column.GROUP, text -> numbers.parseInteger(text, Inventory.MAX_GROUPS - 1));
      if (list.groups.put(number, group) != null) {
        throw row.createError(Column.NUMBER, "substation-" + number + " is repeated");
      }
      String name = row.parseCell(Column.NAME, PointCells::parseText);
      if (name.length() > MAX_NAME_LENGTH || name.chars().anyMatch(Character::isISOControl)) {
        throw row.createError(
            Column.NAME, "it has a control character, or exceeds maxLength=" + MAX_NAME_LENGTH);
      }
      if (!name.isEmpty()) {
        list.names.put(number, name);
      }
    }
    if (list.groups.isEmpty()) {
      throw new IllegalArgumentException(file + ": it lists no substation");
    }
    return list;
  }
}
