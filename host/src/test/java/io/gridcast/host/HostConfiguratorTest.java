package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.RecoverySpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the generated replica command with hooks that record their arguments. */
class HostConfiguratorTest {
  @TempDir Path directory;

  @Test
  void runsReimageCommandOnlyAfterWipeAndThenTheWrapper() throws Exception {
    List<String> command = createReplicaCommand(List.of("echo", "reimage-{endpoint} $HOME;"));
    assertThat(runCommand(command, "0"))
        .singleElement()
        .asString()
        .startsWith("wrapper-{endpoint} " + JavaCommands.JAVA_PROGRAM)
        .contains(LaunchOptions.DEFAULT.replicaMainClass());
    assertThat(runCommand(command, "1")).hasSize(2).startsWith("reimage-{endpoint} $HOME;");
  }

  @Test
  void startsNoReplicaIfReimageCommandFails() throws Exception {
    assertThat(runCommand(createReplicaCommand(List.of("false", "{endpoint}")), "1")).isEmpty();
  }

  /** The wormhole's death sends SIGKILL to the process that it started, and to no other. */
  @Test
  void killsReimageCommandAndItsChildrenWithTheLauncher() throws Exception {
    assertHookExitsWithLauncher();
  }

  /** {@code timeout} moves itself into a new process group. */
  @Test
  void killsReimageCommandUnderTimeoutWithTheLauncher() throws Exception {
    assertHookExitsWithLauncher("timeout", "60");
  }

  @Test
  void killsTimeoutInsideReimageScriptWithTheLauncher() throws Exception {
    assertHookExitsWithLauncher("bash", "-c", "timeout 60 \"$@\"; true", "script");
  }

  private void assertHookExitsWithLauncher(String... prefix) throws Exception {
    List<String> hook =
        Stream.concat(
                Stream.of(prefix),
                Stream.of("bash", "-c", "trap '' TERM; sleep 60 & echo $$ $!; wait", "{endpoint}"))
            .toList();
    Process launcher = startCommand(createReplicaCommand(hook), "1");
    List<ProcessHandle> processes =
        Stream.of(launcher.inputReader(StandardCharsets.UTF_8).readLine().split(" "))
            .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
            .toList();
    try {
      launcher.destroyForcibly();

      // A zombie has no command.
      BooleanSupplier haveExited =
          () -> processes.stream().allMatch(process -> process.info().command().isEmpty());
      assertThat(ChildProcesses.waitUntil(haveExited, Duration.ofSeconds(20))).isTrue();
    } finally {
      processes.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Test
  void keepsBackgroundProcessOfFinishedReimageCommand() throws Exception {
    List<String> hook = List.of("bash", "-c", "sleep 60 &>/dev/null & echo $!", "{endpoint}");
    List<String> output = runCommand(createReplicaCommand(hook), "1");
    ProcessHandle process = ProcessHandle.of(Long.parseLong(output.get(0))).orElseThrow();
    try {
      assertThat(process.info().command()).isPresent();
    } finally {
      process.destroyForcibly();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "shard-{shard}, {endpoint}, reimage_command",
    "{endpoint}, shard-{shard}, replica_wrapper"
  })
  void refusesHookThatNamesOneGuestForBothEndpoints(
      String reimagedGuest, String wrapperGuest, String key) {
    List<String> wrapper = List.of("run", wrapperGuest, "{directory}", "{socket}");
    assertThatThrownBy(() -> createReplicaCommand(List.of("reset", reimagedGuest), wrapper))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll(key + " lacks {endpoint}", "shard-{shard}-{endpoint}");
  }

  @Test
  void refusesHookThatNamesAGroup() {
    assertThatThrownBy(() -> createReplicaCommand(List.of("reset", "group-{group}-{endpoint}")))
        .hasMessageContainingAll(
            "reimage_command has {group}", "{shard} replaces it", "inventory.toml");
  }

  private List<String> createReplicaCommand(List<String> reimageCommand) throws IOException {
    return createReplicaCommand(reimageCommand, List.of("echo", "wrapper-{endpoint}"));
  }

  private List<String> createReplicaCommand(List<String> reimageCommand, List<String> wrapper)
      throws IOException {
    RecoverySpec recovery = new RecoverySpec(0, 0, 32, 600, 1000, 4, reimageCommand, wrapper);
    HostBundle bundle =
        Deployment.createDevelopment(
                directory, Inventory.createLocal(1, 9000).withRecovery(recovery), null)
            .getHostBundle("host-0");
    return HostConfigurator.configureAgent(
            bundle, LaunchOptions.DEFAULT, Isolation.createDisabled(), null)
        .replicaCommand();
  }

  private static List<String> runCommand(List<String> command, String wiped) throws IOException {
    return startCommand(command, wiped).inputReader(StandardCharsets.UTF_8).lines().toList();
  }

  private static Process startCommand(List<String> command, String wiped) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("GRIDCAST_WIPED", wiped);
    return builder.start();
  }
}
