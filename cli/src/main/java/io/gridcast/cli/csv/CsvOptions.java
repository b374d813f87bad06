package io.gridcast.cli.csv;

import io.gridcast.json.Values;
import java.nio.charset.Charset;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that say how to read a spreadsheet's export. */
public final class CsvOptions {
  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description =
          "The file's character set, such as windows-1252. Default: UTF-8, or what a byte order mark says.")
  private String encoding = "UTF-8";

  @Option(
      names = "--column",
      paramLabel = "HEADING=COLUMN",
      description =
          "Read the file's HEADING as COLUMN, or ignore it if COLUMN is empty. It can be repeated.")
  private Map<String, String> columnNames = new LinkedHashMap<>();

  Charset parseCharset() {
    try {
      return Charset.forName(encoding);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--encoding="
              + Values.quoteText(encoding)
              + " is not a character set, such as windows-1252",
          e);
    }
  }

  Map<String, String> getColumnNames() {
    return columnNames;
  }
}
