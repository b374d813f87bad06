package io.gridcast.cli.grid;

import io.gridcast.fuzz.FuzzTarget;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.json.Publication;
import io.gridcast.json.PublicationParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;

/** The standard input of {@code gridcast publish}. */
public final class JsonLinesTargets {
  private static final PublicationParser PARSER = new PublicationParser();

  private JsonLinesTargets() {}

  public static List<FuzzTarget> listTargets() {
    List<byte[]> seeds =
        FuzzTarget.encodeTexts(
            "{\"point\":\"Süd\",\"value\":-1e2,\"quality\":[\"overflow\"],\"alarm\":true,\"source_time\":\"2027-01-01T00:00:01Z\",\"attachment_base64\":\"AQI=\"}",
            "\uFEFF{\"point\":7,\"value\":\"1.5\"}\r\n{\"message\":\"text\"}\n{\"message_base64\":\"AQI=\"}",
            "{\"claim\":1,\"checksum\":1,\"expiry\":\"2027-01-31T12:00:10Z\"}\n"
                + "{\"command\":1,\"checksum\":1,\"expiry\":\"2027-01-31T12:00:10Z\",\"status\":\"unknown\",\"detail\":\"text\"}");
    return List.of(
        FuzzTarget.create("json-lines", seeds, JsonLinesTargets::parseLines)
            .withException(IllegalArgumentException.class)
            .withAllocationMib(4));
  }

  /** An update that the parser accepts must also be one that the group can decode. */
  private static void parseLines(byte[] input) throws IOException {
    LineReader reader = new LineReader(new ByteArrayInputStream(input));
    while (reader.advanceLine()) {
      if (PARSER.parseLine(reader.decodeLine()) instanceof Publication.Update publication) {
        byte[] encoded = publication.update().encode();
        FuzzTarget.checkCanonical(encoded, GridUpdate.decode(encoded).encode());
      }
    }
  }
}
