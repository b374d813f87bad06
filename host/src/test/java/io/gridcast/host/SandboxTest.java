package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.provisioning.config.IsolationSpec;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SandboxTest {
  @Test
  void concurrentCommandsHaveDistinctUsers() throws IOException {
    assumeTrue(Sandbox.findFailure().isEmpty(), "this machine lacks the sandbox");
    List<FileLock> locks = new ArrayList<>();
    try (Sandbox sandbox = Sandbox.open(IsolationSpec.DEFAULT)) {
      for (int index = 0; index < 512; index++) {
        locks.add(UserReservations.reserveOffset());
      }
      List<String> reservedUsers =
          locks.stream()
              .map(lock -> Long.toString(IsolationSpec.DEFAULT.firstUserId() + lock.position()))
              .toList();
      assertThat(reservedUsers).doesNotHaveDuplicates();

      for (int index = 0; index < 8; index++) {
        Process process = sandbox.startProcess(List.of(), List.of("id", "-u"));
        assertThat(process.inputReader(StandardCharsets.UTF_8).readLine())
            .containsOnlyDigits()
            .isNotIn(reservedUsers);
      }
    } finally {
      locks.forEach(UserReservations::releaseOffset);
    }
  }

  @Test
  void commandGetsPipesScratchSpaceAndOnlyItsReadOnlyPaths(@TempDir Path directory)
      throws IOException, InterruptedException {
    assumeTrue(Sandbox.findFailure().isEmpty(), "this machine lacks the sandbox");
    Path visibleFile = Files.writeString(directory.resolve("visible"), "visible\n");
    Path hiddenFile = Files.writeString(directory.resolve("hidden"), "hidden\n");
    Files.setPosixFilePermissions(visibleFile, PosixFilePermissions.fromString("rw-rw-rw-"));
    String script = "cat >$2/input; cat $2/input $0 $1; echo changed >$0; exit 7";

    try (Sandbox sandbox = Sandbox.open(IsolationSpec.DEFAULT)) {
      Process process =
          sandbox.startProcess(
              List.of(visibleFile),
              List.of(
                  "sh",
                  "-c",
                  script,
                  visibleFile.toString(),
                  hiddenFile.toString(),
                  sandbox.getScratchDirectory().toString()));
      try (OutputStream input = process.getOutputStream()) {
        input.write("input\n".getBytes(StandardCharsets.UTF_8));
      }

      assertThat(process.inputReader(StandardCharsets.UTF_8).lines())
          .containsExactly("input", "visible");
      assertThat(process.waitFor()).isEqualTo(7);
      assertThat(visibleFile).hasContent("visible");
    }
  }
}
