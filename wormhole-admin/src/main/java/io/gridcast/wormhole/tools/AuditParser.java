package io.gridcast.wormhole.tools;

import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.RebuildKind;

/** Reads the lines of a wormhole's audit log. */
public final class AuditParser {
  private static final int FIELD_COUNT = 10;

  private AuditParser() {}

  /**
   * Parses the result of {@link AuditEvent#formatLine}, or throws {@link IllegalArgumentException}.
   */
  public static AuditEvent parseLine(String line) {
    String[] fields = line.replaceAll(" \\w+=", " ").split(" ", -1);
    if (fields.length != FIELD_COUNT || !fields[0].equals(AuditEvent.VERSION)) {
      throw new IllegalArgumentException(
          "line=\"" + line + "\" is not a " + AuditEvent.VERSION + " audit event");
    }
    return new AuditEvent(
        Long.parseLong(fields[1]),
        Long.parseLong(fields[2]),
        AuditEvent.Type.valueOf(fields[3]),
        Integer.parseInt(fields[4]),
        Integer.parseInt(fields[5]),
        Long.parseLong(fields[6]),
        Long.parseLong(fields[7]),
        RebuildKind.valueOf(fields[8]),
        fields[9]);
  }
}
