package io.gridcast.cli;

import static io.gridcast.cli.UpgradeIT.findBasePort;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.upgrade.ReleaseFixture;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
  void devRunsAnOperatorsApplicationOnlyAfterAnAcceptedReplay(ReleaseFixture fixture)
      throws Exception {
    fixture.unpackInto(scratch, "permits");
    Object[] startDev = {"dev", "--dir", "permits", "--base-port", findBasePort(1)};
    Map<Path, Digest> releasedState = computeStateDigests("permits");

    Outcome refusal = startWithReplicasJvm(startDev).waitForExit();

    assertThat(refusal.exitCode()).as(refusal.toString()).isEqualTo(2);
    assertThat(refusal.errors()).contains("--accept-replay");
    assertThat(refusal.output()).isEmpty();
    assertThat(computeStateDigests("permits")).containsAllEntriesOf(releasedState);
    upgradeWithReplay("permits");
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
    assertThat(upgradeWithReplay("rollout").errors())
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

  private Outcome upgradeWithReplay(String name) throws Exception {
    Outcome outcome =
        startWithReplicasJvm("upgrade", "--dir", name, "--accept-replay").waitForExit();
    assertThat(outcome.exitCode()).as(outcome.toString()).isZero();
    return outcome;
  }

  /** Returns the digest of each file in the hosts' state directories, except the locks. */
  private Map<Path, Digest> computeStateDigests(String name) throws IOException {
    Map<Path, Digest> digests = new TreeMap<>();
    for (Path host : FileTrees.listDirectory(scratch.resolve(name).resolve("hosts"))) {
      for (Path path : FileTrees.listTree(host.resolve("state"))) {
        if (Files.isRegularFile(path) && !path.endsWith("lock")) {
          digests.put(path, Digest.compute(Files.readAllBytes(path)));
        }
      }
    }
    assertThat(digests).isNotEmpty();
    return digests;
  }

  private Run startWithReplicasJvm(Object... arguments) throws IOException {
    List<Object> command = new ArrayList<>(List.of("env"));
    ReleaseFixture.ENVIRONMENT.forEach((name, value) -> command.add(name + "=" + value));
    command.add("bin/gridcast");
    command.addAll(List.of(arguments));
    return gridcast.startProgram(command, scratch.toFile());
  }
}
