package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.json.Publication;
import io.gridcast.json.PublicationParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PublicationParserTest {
  private final PublicationParser parser = new PublicationParser();

  @Test
  void parsesEveryFieldOfUpdate() {
    Publication parsed =
        parser.parseLine(
            """
        {"point": "7", "value": -1e2, "quality": ["Not-Topical", "overflow"], "alarm": true,
         "source_time": "1970-01-01T00:00:01Z", "attachment_base64": "AQI="}""");
    PointUpdate expected =
        new PointUpdate(
            PointId.ofNumber(7), -100, new Quality(0x41), 1_000_000, true, new byte[] {1, 2});
    assertThat(parsed).usingRecursiveComparison().isEqualTo(new Publication.Update(expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{\"point\":1} | missing key 'value'",
        "{\"point\":1,\"value\":NaN} | invalid JSON",
        "{\"point\":1,\"value\":\"1,5\"} | decimal separator",
        "{\"point\":1,\"value\":1e400} | outside the range",
        "{\"point\":1,\"value\":18014398509481990.0} | value='18014398509481990.0'",
        "{\"point\":1,\"value\":1,\"value\":2} | Duplicate",
        "{\"point\":1,\"value\":1}{\"point\":2,\"value\":1} | invalid JSON",
        "{\"point\":1.5,\"value\":1} | point='1.5'",
        "{\"point\":-1,\"value\":1} | point='-1'",
        "{\"point\":1,\"value\":1,\"alarm\":\"yes\"} | true or false",
        "{\"point\":1,\"value\":1,\"qualty\":\"good\"} | unknown key 'qualty'",
        "{\"point\":1,\"value\":1,\"quality\":\"fine\"} | quality='fine'",
        "{\"message_base64\":\"*\"} | not Base64",
        "[1] | expected a JSON object"
      })
  void refusesLineAndNamesCause(String line, String expectedCause) {
    assertThatThrownBy(() -> parser.parseLine(line))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedCause);
  }

  @Test
  void readsLinesAroundUndecodableAndOverlongOnes() throws IOException {
    String bytes =
        "\u00ef\u00bb\u00bfa\r\n\r\nS\u00fcd\n"
            + "x".repeat(LineReader.MAX_LINE_BYTES + 1)
            + "\nb\rc";
    LineReader reader =
        new LineReader(new ByteArrayInputStream(bytes.getBytes(StandardCharsets.ISO_8859_1)));
    List<String> lines = new ArrayList<>();
    while (reader.advanceLine()) {
      try {
        lines.add(reader.decodeLine());
      } catch (IllegalArgumentException e) {
        lines.add(e.getMessage());
      }
    }
    assertThat(lines)
        .containsExactly(
            "a",
            "",
            "the line is not valid UTF-8; save the input as UTF-8",
            "the line exceeds maxLineBytes=524288",
            "b",
            "c");
  }
}
