package io.gridcast.worker.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.worker.ExecutionMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationJarsTest {
  private static final Path GRID_JAR = Jars.locateClass(GridStateMachine.class.getName());
  private static final String GRID_ENTRY =
      GridStateMachine.class.getName().replace('.', '/') + ".class";

  @TempDir Path directory;

  @Test
  void storesTheGridJarAsDirectWithoutProbes() throws IOException {
    Path stored = storeJar(GRID_JAR, "first.jar");

    assertThat(ExecutionMode.readMode(stored)).isEqualTo(ExecutionMode.DIRECT);
    assertThat(Jars.readEntries(stored).get(GRID_ENTRY))
        .isEqualTo(Jars.readEntries(GRID_JAR).get(GRID_ENTRY));
    assertThat(storeJar(stored, "second.jar")).hasSameBinaryContentAs(stored);
  }

  @Test
  void verifiesAModifiedGridJarThatClaimsToBeDirect() throws IOException {
    Map<String, byte[]> entries = Jars.readEntries(GRID_JAR);
    entries.put("added.txt", new byte[1]);
    entries.put(ExecutionMode.DIRECT_ENTRY, new byte[0]);
    entries.put(ExecutionMode.DIRECT_ENTRY + "/", new byte[0]);
    entries.put("META-INF/versions/9/" + ExecutionMode.DIRECT_ENTRY, new byte[0]);
    Jars.writeEntries(entries, directory.resolve("source.jar"));

    Path stored = storeJar(directory.resolve("source.jar"), "stored.jar");

    assertThat(ExecutionMode.readMode(stored)).isEqualTo(ExecutionMode.VERIFIED);
    assertThat(Jars.readEntries(stored).get(GRID_ENTRY)).isNotEqualTo(entries.get(GRID_ENTRY));
  }

  private Path storeJar(Path source, String targetName) throws IOException {
    Path target = directory.resolve(targetName);
    ApplicationJars.writeJar(source, GRID_JAR, target);
    return target;
  }
}
