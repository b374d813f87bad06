package io.gridcast.cli.grid;

import io.gridcast.base.Encoder;
import io.gridcast.fuzz.FuzzTarget;
import io.gridcast.grid.client.FleetCursor;
import io.gridcast.grid.extension.ExtensionManifest;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.json.Publication;
import io.gridcast.json.PublicationParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;

/** Users' text: the input of {@code publish}, a fleet's cursor and an extension's manifest. */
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
            .withAllocationMib(4),
        FuzzTarget.create(
                "fleet-cursor", List.of(createCursorSeed()), JsonLinesTargets::parseCursor)
            .withException(IllegalArgumentException.class)
            .withAllocationMib(4),
        FuzzTarget.create(
                "extension-manifest",
                FuzzTarget.encodeTexts(
                    "\uFEFF# text\r\nname = a\nclass = a.B\nsubstations = *\nwatch = 5 - 7, \"trip\"\nvalidate = 9"),
                ExtensionManifest::parse)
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

  private static byte[] createCursorSeed() {
    String text =
        FleetCursor.parse("v1/0123456789abcdef/0000000000000000/4/console-0/ROLE/17/5").toString();
    byte[] bytes = Base64.getUrlDecoder().decode(text.substring("f1.".length()));
    return Arrays.copyOf(bytes, bytes.length - Integer.BYTES);
  }

  /** Adds the checksum, so that mutations reach the parser behind it. */
  private static void parseCursor(byte[] input) {
    CRC32C checksum = new CRC32C();
    checksum.update(input);
    byte[] bytes =
        new Encoder(input.length + 4)
            .putFixedBytes(input)
            .putInt((int) checksum.getValue())
            .toBytes();
    FleetCursor.parse("f1." + Base64.getUrlEncoder().encodeToString(bytes));
  }
}
