package io.gridcast.cli;

import static io.gridcast.cli.UpgradeIT.findBasePort;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.cli.Installation.Run;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.upgrade.ReleaseFixture;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs an operator's application on the data of each earlier release. */
class ApplicationUpgradeIT {
  @TempDir Path scratch;
  private Installation gridcast;

  @BeforeEach
  void unpackInstallation() throws Exception {
    gridcast = Installation.unpack(scratch);
  }

  @ParameterizedTest
  @EnumSource
  void devUpgradesACellWithAnOperatorsApplication(ReleaseFixture fixture) throws Exception {
    fixture.unpackInto(scratch, "permits");
    Object[] startDev = {"dev", "--dir", "permits", "--base-port", findBasePort(1)};
    assertThat(startWithReplicasJvm(startDev).waitForExit().errors()).contains("--accept-replay");
    assertThat(
            startWithReplicasJvm("upgrade", "--dir", "permits", "--accept-replay")
                .waitForExit()
                .exitCode())
        .isZero();
    try (Run dev = startWithReplicasJvm(startDev);
        ClientRuntime runtime = ClientRuntime.start()) {
      dev.waitUntilReady();
      GroupClient client =
          runtime.connect(
              ClientBundle.read(scratch.resolve("permits/clients/console-0.bundle")), 0);

      for (int bay : List.of(12, 13)) {
        assertThat(client.query(("show " + bay).getBytes(StandardCharsets.UTF_8)).join().value())
            .asString(StandardCharsets.UTF_8)
            .isEqualTo("bay " + bay + " is held by console-0");
      }
    }
  }

  /** The application appends its version to a row. Only group 0 had activated version b. */
  @Test
  void eachGroupKeepsItsResultsInAnUnfinishedRollout() throws Exception {
    ReleaseFixture.V0_2_0.unpackInto(scratch, "rollout");
    assertThat(
            startWithReplicasJvm("upgrade", "--dir", "rollout", "--accept-replay")
                .waitForExit()
                .errors())
        .contains("groups with different applications");
    try (Run dev =
            gridcast.startCommand("dev", "--dir", "rollout", "--base-port", findBasePort(2));
        ClientRuntime runtime = ClientRuntime.start()) {
      dev.waitUntilReady(); // It pins its last build, which finishes the rollout.
      ClientBundle bundle = ClientBundle.read(scratch.resolve("rollout/clients/console-0.bundle"));

      assertThat(List.of(0, 1))
          .map(group -> runtime.connect(bundle, group).query(new byte[1]).join().value())
          .map(value -> new String(value, StandardCharsets.UTF_8))
          .containsExactly("b:aabb", "b:aaaa");
    }
  }

  private Run startWithReplicasJvm(Object... arguments) throws IOException {
    List<Object> command = new ArrayList<>(List.of("env"));
    ReleaseFixture.ENVIRONMENT.forEach((name, value) -> command.add(name + "=" + value));
    command.add("bin/gridcast");
    command.addAll(List.of(arguments));
    return gridcast.startProgram(command, scratch.toFile());
  }
}
