package io.gridcast.wormhole.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each script in {@code src/test/resources/traces} against one {@link Consensus}. A script has
 * commands, each followed by its indented effects. {@code -Dgridcast.rewriteTraces=true} writes the
 * effects anew, for review.
 */
class ConsensusTraceTest {
  static List<Path> listScripts() throws IOException {
    try (Stream<Path> paths = Files.list(Path.of("src/test/resources/traces"))) {
      return paths.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listScripts")
  void effectsMatchScript(Path script) throws IOException {
    ScriptedHost host = new ScriptedHost();
    StringBuilder trace = new StringBuilder();
    for (String line : Files.readAllLines(script)) {
      if (!line.startsWith(" ")) {
        trace.append(line).append('\n');
        if (!line.isEmpty() && !line.startsWith("#")) {
          host.runCommand(line).forEach(effect -> trace.append("  ").append(effect).append('\n'));
        }
      }
    }
    if (Boolean.getBoolean("gridcast.rewriteTraces")) {
      Files.writeString(script, trace);
    }
    assertThat(trace.toString()).isEqualTo(Files.readString(script));
  }
}
