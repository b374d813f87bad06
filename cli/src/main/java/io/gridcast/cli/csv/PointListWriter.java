package io.gridcast.cli.csv;

import de.siegmar.fastcsv.writer.CsvWriter;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointLimits;
import io.gridcast.grid.message.PointList;
import io.gridcast.grid.message.Pulse;
import io.gridcast.json.Values;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Formats a point list as {@link PointListReader} reads it. */
public final class PointListWriter {
  private PointListWriter() {}

  /** Without the byte order mark, a spreadsheet would assume another encoding than UTF-8. */
  public static String formatList(PointList list) throws IOException {
    StringWriter text = new StringWriter().append('\uFEFF');
    try (CsvWriter writer = CsvWriter.builder().build(text)) {
      writer.writeRecord(listHeadings());
      list.listDefinitions().forEach(definition -> writer.writeRecord(listCells(definition)));
    }
    return text.toString();
  }

  /** Returns text such as {@code High 121 -> 122}, for each column that differs. */
  public static List<String> listChanges(PointDefinition previous, PointDefinition next) {
    List<String> headings = listHeadings();
    List<String> previousCells = listCells(previous);
    List<String> nextCells = listCells(next);
    return IntStream.range(0, headings.size())
        .filter(index -> !previousCells.get(index).equals(nextCells.get(index)))
        .mapToObj(
            index ->
                headings.get(index)
                    + " "
                    + Values.quoteText(previousCells.get(index))
                    + " -> "
                    + Values.quoteText(nextCells.get(index)))
        .toList();
  }

  private static List<String> listHeadings() {
    return PointColumn.listExportedColumns().stream()
        .map(column -> column.listHeadings().get(0))
        .toList();
  }

  private static List<String> listCells(PointDefinition point) {
    PointLimits limits = point.limits();
    boolean isNumeric = point.type().isNumeric();
    String selection = point.requiresSelect() ? "yes" : "no";
    return List.of(
        Integer.toString(point.address()),
        PointCells.formatText(point.name()),
        PointCells.formatText(point.description()),
        point.type().name(),
        isNumeric ? formatNumber(point.scaling().scale()) : "",
        isNumeric ? formatNumber(point.scaling().offset()) : "",
        PointCells.formatText(point.unit()),
        Objects.toString(point.normalState(), ""),
        formatNumber(limits.lowLow()),
        formatNumber(limits.low()),
        formatNumber(limits.high()),
        formatNumber(limits.highHigh()),
        limits.deadband() == 0 ? "" : formatNumber(limits.deadband()),
        point.priority() == 0 ? "" : Integer.toString(point.priority()),
        Objects.toString(point.feedbackAddress(), ""),
        point.type().isCommand() ? selection : "",
        point.pulse() == Pulse.DEFAULT ? "" : Values.formatEnum(point.pulse()));
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value) ? Values.formatNumber(value) : "";
  }
}
