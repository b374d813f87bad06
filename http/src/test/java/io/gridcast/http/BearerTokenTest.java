package io.gridcast.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BearerTokenTest {
  @TempDir Path directory;

  @Test
  void readsAFileWithAByteOrderMarkAndALineBreak() throws IOException {
    BearerToken token =
        BearerToken.readOrCreate(Files.writeString(directory.resolve("token"), "\uFEFFSecret\r\n"));

    assertThat(token.matchesHeader("bearer Secret")).isTrue();
    assertThat(Arrays.asList(null, "", "Bearer ", "Secret", "Bearer secret", "Bearer Secret2"))
        .noneMatch(token::matchesHeader);
  }

  @Test
  void refusesAFileWithoutAToken() throws IOException {
    Path file = Files.writeString(directory.resolve("token"), "\n");

    assertThatThrownBy(() -> BearerToken.readOrCreate(file))
        .hasMessageContaining("must hold one word");
  }
}
