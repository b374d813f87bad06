package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.json.JsonText;
import java.io.IOException;
import java.io.PrintWriter;

/** Writes JSON Lines in ASCII, which is safe in any locale and on a terminal. */
final class JsonOutput {
  private final PrintWriter writer;

  JsonOutput(PrintWriter writer) {
    this.writer = writer;
  }

  static ObjectNode createObject() {
    return JsonText.createObject();
  }

  void writeLine(ObjectNode object) throws IOException {
    writeText(formatLine(object));
  }

  String formatLine(ObjectNode object) throws IOException {
    return JsonText.formatJson(object) + "\n";
  }

  void writeText(String line) {
    writer.write(line);
  }

  /** Flushes, and reports the write errors that a {@link PrintWriter} hides. */
  void flushLines() throws IOException {
    if (writer instanceof StandardOutput output) {
      output.checkWrites();
    } else if (writer.checkError()) {
      throw new IOException("standard output is closed or cannot be written");
    }
  }
}
