package io.gridcast.cli.csv;

import java.util.EnumSet;
import java.util.List;

/** The columns of a point list. An export has those up to {@link #PULSE}, in this order. */
enum PointColumn implements CsvTable.Column {
  ADDRESS("IOA", "Address", "Point", "Information object address"),
  NAME("Name", "Signal name", "Point name"),
  DESCRIPTION("Description"),
  TYPE("Type", "Type ID", "ASDU type"),
  SCALE("Scale"),
  OFFSET("Offset"),
  UNIT("Unit", "Units"),
  NORMAL_STATE("Normal state", "Normal"),
  LOW_LOW("Low low", "Alarm low low"),
  LOW("Low", "Alarm low"),
  HIGH("High", "Alarm high"),
  HIGH_HIGH("High high", "Alarm high high"),
  DEADBAND("Deadband"),
  PRIORITY("Priority"),
  FEEDBACK("Feedback IOA", "Feedback"),
  SELECT_REQUIRED("Select required"),
  PULSE("Pulse"),
  /** It is the description of a point that has none. */
  REMARKS("Remarks"),
  SUBSTATION("Substation"),
  COMMON_ADDRESS("Common address"),
  HIGH_OCTET("IOA high"),
  MIDDLE_OCTET("IOA middle"),
  LOW_OCTET("IOA low"),
  RAW_MIN("Raw min"),
  RAW_MAX("Raw max"),
  SCALED_MIN("Eng min"),
  SCALED_MAX("Eng max"),
  OFF_TEXT("Text 0"),
  ON_TEXT("Text 1"),
  COMMAND_ADDRESS("Command IOA");

  private final String headings;

  PointColumn(String... headings) {
    this.headings = String.join(",", headings);
  }

  static List<PointColumn> listExportedColumns() {
    return List.copyOf(EnumSet.range(ADDRESS, PULSE));
  }

  @Override
  public List<String> listHeadings() {
    return List.of(headings.split(",", -1));
  }
}
