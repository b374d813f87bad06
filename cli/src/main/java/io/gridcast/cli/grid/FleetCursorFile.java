package io.gridcast.cli.grid;

import io.gridcast.client.ClientBundle;
import io.gridcast.grid.client.FleetCursor;
import io.gridcast.json.JsonFields;
import io.gridcast.json.Values;
import io.gridcast.protocol.StreamId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The saved position of {@code watch} in several groups: the text of a {@link FleetCursor}. */
final class FleetCursorFile {
  private static final int MAX_FILE_BYTES = 1 << 20;

  private FleetCursorFile() {}

  /** A single group's cursor is a JSON object instead. */
  static boolean hasFleetCursor(Path file) throws IOException {
    return readText(file).matches("(?s)f[0-9]+\\..*");
  }

  /**
   * Also reads a single group's cursor of any release, and checks that the file can be replaced.
   */
  static FleetCursor openCursor(Path file, ClientBundle bundle, StreamId stream)
      throws IOException {
    FleetCursor cursor =
        CursorStorage.isEmpty(file) ? FleetCursor.START : readCursor(file, bundle, stream);
    CursorStorage.checkReplaceable(file);
    return cursor;
  }

  static void writeCursor(Path file, FleetCursor cursor) throws IOException {
    CursorStorage.replaceContent(file, (cursor + "\n").getBytes(StandardCharsets.UTF_8));
  }

  private static FleetCursor readCursor(Path file, ClientBundle bundle, StreamId stream)
      throws IOException {
    try {
      if (hasFleetCursor(file)) {
        return FleetCursor.parse(readText(file));
      }
      int group = JsonFields.parseJson(readText(file)).path("group").intValue();
      return FleetCursor.ofStream(
          new CursorFile(file, bundle.getGroup(group), stream).readCursor().orElseThrow());
    } catch (IllegalArgumentException e) {
      throw new IOException("cursor file " + file + ": " + e.getMessage(), e);
    }
  }

  private static String readText(Path file) throws IOException {
    return Files.isRegularFile(file) && Files.size(file) <= MAX_FILE_BYTES
        ? Values.cleanText(new String(Files.readAllBytes(file), StandardCharsets.UTF_8))
        : "";
  }
}
