package io.gridcast.cli.grid;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;

/** Writes JSON Lines in ASCII, which is safe in any locale and on a terminal. */
final class JsonOutput {
  private final JsonMapper mapper =
      JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();
  private final PrintWriter writer;

  JsonOutput(PrintWriter writer) {
    this.writer = writer;
  }

  static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  void writeLine(ObjectNode object) throws IOException {
    writeText(formatLine(object));
  }

  String formatLine(ObjectNode object) throws IOException {
    return mapper.writeValueAsString(object) + "\n";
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
