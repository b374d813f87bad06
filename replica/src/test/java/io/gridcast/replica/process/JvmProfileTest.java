package io.gridcast.replica.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JvmProfileTest {
  /** The JVM refuses an archive from a run with references of another size. */
  @ParameterizedTest
  @ValueSource(longs = {31 << 10, (31 << 10) + 1, 43 << 10})
  void replicaHasTheReferencesOfItsTrainingRun(long heapMib) throws IOException {
    List<String> flags = JvmProfile.getReferenceFlags(heapMib);

    assertThat(hasCompressedReferences(flags, heapMib))
        .isEqualTo(hasCompressedReferences(flags, JvmProfile.BASE_HEAP_MIB));
  }

  private static boolean hasCompressedReferences(List<String> flags, long heapMib)
      throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JvmProfile.getUncachedReplicaArguments(".", "."));
    command.addAll(flags);
    command.addAll(List.of("-Xmx" + heapMib + "m", "-XX:+PrintFlagsFinal", "-version"));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(output).contains("UseCompressedOops");
    return output.lines().anyMatch(line -> line.matches(".* UseCompressedOops += true.*"));
  }
}
