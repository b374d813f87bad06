package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.provisioning.bundle.Deployment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a script gets from the installed launcher: standard output, the log and the exit code. */
class StandardStreamsIT {
  /** Opens descriptor 3 on a full pipe that nobody reads. */
  private static final String OPEN_FULL_PIPE =
      "mkfifo pipe; exec 3<>pipe; dd if=/dev/zero of=pipe bs=4096 oflag=nonblock 2>/dev/null; ";

  @TempDir static Path installationDirectory;
  private static Installation gridcast;
  private static String planOutput;

  @TempDir Path directory;

  @BeforeAll
  static void installArchive() throws Exception {
    gridcast = Installation.unpack(installationDirectory);
    planOutput = gridcast.getOutput("plan") + "\n";
  }

  @ParameterizedTest
  @ValueSource(strings = {"JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"})
  void machineWideJvmOptionsDoNotChangeOutput(String variable) throws Exception {
    Installation.Outcome outcome =
        runScript(
            variable
                + "='-XX:+UseLargePages -XX:+UseG1GC -Xlog:gc -verbose:gc -Xloggc:gc.log' gridcast plan");

    assertThat(outcome.exitCode()).as(outcome.errors()).isZero();
    assertThat(outcome.output()).isEqualTo(planOutput);
    assertThat(outcome.errors()).contains("-Xloggc is deprecated");
    assertThat(directory.resolve("gc.log")).isNotEmptyFile();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"GRIDCAST_JAVA_OPTIONS=-Xmx1k", "JAVA_TOOL_OPTIONS=-Xnone", "ulimit -v 500000;"})
  void jvmThatCannotStartExitsWithTwo(String prefix) throws Exception {
    Installation.Outcome outcome = runScript(prefix + " gridcast plan");

    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.output()).isEmpty();
    assertThat(outcome.errors()).hasLineCount(1).contains("the JVM cannot start");
  }

  @Test
  void fullFileKeepsOnlyWholeLinesAndFailsTheCommand() throws Exception {
    int blockCount = planOutput.length() / 1024 + 1; // The second output does not fit.
    Installation.Outcome outcome =
        runScript("ulimit -f " + blockCount + "; gridcast plan >out; gridcast plan >>out");

    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.errors()).contains("standard output", "File too large");
    String output = Files.readString(directory.resolve("out"));
    assertThat(output).hasSizeGreaterThan(planOutput.length()).endsWith("\n");
    assertThat(planOutput + planOutput).startsWith(output);
  }

  @Test
  void appendsAfterUnterminatedLineOnNewLine() throws Exception {
    Path file = Files.writeString(directory.resolve("out"), "{\"torn");

    assertThat(runScript("gridcast plan >>out").exitCode()).isZero();

    assertThat(Files.readString(file)).isEqualTo("{\"torn\n" + planOutput);
  }

  @Test
  void readerThatClosesItsPipeDoesNotChangeExitCode() throws Exception {
    assertThat(runScript("set -o pipefail; gridcast plan | true"))
        .isEqualTo(new Installation.Outcome(0, "", ""));
  }

  @Test
  void commandExitsWhileItsLogIsBlocked() throws Exception {
    assertThat(runScript(OPEN_FULL_PIPE + "gridcast plan --none 2>&3").exitCode()).isEqualTo(2);
  }

  @Test
  void hostRestartsWormholeWhileItsLogIsBlocked() throws Exception {
    String script = OPEN_FULL_PIPE + "exec gridcast dev --dir cell 2>&3";
    try (Installation.Run dev = startScript(script).waitUntilReady()) {
      Path pidFile = Deployment.openHostBundles(directory.resolve("cell")).get(0).getPidFile();
      String pid = Files.readString(pidFile);

      ProcessHandle.of(Long.parseLong(pid)).orElseThrow().destroyForcibly();

      Installation.waitUntil("a new wormhole", () -> !Files.readString(pidFile).equals(pid));
      dev.process().destroy();
      assertThat(dev.waitForExit().exitCode()).isEqualTo(143);
    }
  }

  private Installation.Outcome runScript(String script) throws Exception {
    return startScript(script).waitForExit();
  }

  private Installation.Run startScript(String script) throws IOException {
    String searchPath = "PATH=" + gridcast.directory().resolve("bin") + ":" + System.getenv("PATH");
    return gridcast.startProgram(
        List.of("env", searchPath, "LC_ALL=C.UTF-8", "bash", "-c", script), directory.toFile());
  }
}
