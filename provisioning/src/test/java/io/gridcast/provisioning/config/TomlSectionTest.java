package io.gridcast.provisioning.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TomlSectionTest {
  @TempDir Path directory;

  @Test
  void readsFileWithByteOrderMarkAndCarriageReturns() throws IOException {
    Path file = Files.writeString(directory.resolve("a.toml"), "\uFEFFcount = 3\r\n# é\r\n");
    assertThat(TomlSection.read(file, TomlSectionTest::parseCount)).isEqualTo(3);
  }

  @Test
  void namesTheEncodingOfUtf16File() throws IOException {
    Path file =
        Files.writeString(directory.resolve("a.toml"), "count = 3", StandardCharsets.UTF_16);
    assertThatThrownBy(() -> TomlSection.read(file, TomlSectionTest::parseCount))
        .hasMessage(file + ": not valid UTF-8; save the file as UTF-8");
  }

  @Test
  void namesFileLineKeyAndValue() {
    assertRejected("\ncount = 11", "a.toml:2: count = 11: expected an integer from 0 to 10");
    assertRejected("count = \"3\"", "a.toml:1: count = \"3\": expected an integer from 0 to 10");
    assertRejected("count = 1.5", "a.toml:1: count = 1.5: expected an integer from 0 to 10");
    assertRejected("cuont = 1", "a.toml: count: required key is missing; found [cuont]");
  }

  @Test
  void rejectsUnknownKeyInNestedTable() {
    assertRejected(
        "count = 1\n[[item]]\nsize = 1\n[[item]]\nsise = 2",
        "a.toml:5: item[1].sise = 2: unknown key; expected one of size");
  }

  @Test
  void rejectsNotANumber() {
    assertRejected(
        "count = 1\n[[item]]\nsize = nan",
        "a.toml:3: item[0].size = NaN: expected a number from 0.0 to 9.0");
  }

  @Test
  void quotesTheLineOfSyntaxError() {
    assertThatThrownBy(() -> TomlSection.parse("a.toml", "\ncount = three", section -> 0))
        .hasMessageStartingWith("a.toml:2: ")
        .hasMessageEndingWith("count = three");
  }

  private static int parseCount(TomlSection section) {
    section.getSections("item").forEach(item -> item.getDouble("size", 0, 9, 0));
    return section.getInt("count", 0, 10);
  }

  private static void assertRejected(String text, String expectedMessage) {
    assertThatThrownBy(() -> TomlSection.parse("a.toml", text, TomlSectionTest::parseCount))
        .isInstanceOf(ConfigurationException.class)
        .hasMessage(expectedMessage);
  }
}
