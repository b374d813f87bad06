package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.RejectedException;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.PointId;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A production deployment whose hosts run on copies of their bundles, made once after {@code init}.
 */
@Timeout(180)
class ProvisioningIT {
  @TempDir Path directory;
  private Path fleet;
  private final ClientRuntime runtime = ClientRuntime.start();

  @AfterEach
  void closeRuntime() {
    runtime.close();
  }

  @Test
  void keepsRosterAndRefusesCursorAfterNewFormat() throws Exception {
    fleet = directory.resolve("fleet");
    Deployment.create(
        fleet,
        Inventory.createLocal(2, Ports.findFreeRange(Inventory.getLocalPortCount(2)))
            .withClients(6, 1, 2),
        null);
    Path hosts = directory.resolve("hosts");
    FileTrees.copyTree(fleet, hosts);
    String watch =
        "watch --stream alarms --from oldest --count 1 --cursor " + directory.resolve("cursor");

    GridClient runningClient = connectClient(fleet.resolve("clients/substation-3.bundle"), 1);
    try (LocalCell cell = startCell(hosts)) {
      cell.waitUntilReady(Duration.ofMinutes(2));
      runCommand("client revoke --substation 2", 0);
      Files.delete(fleet.resolve("clients/substation-4.bundle"));
      runCommand("client add --substation 4", 0);
      // The replaced key is told of its revocation also while its successor is connected.
      connectClient(fleet.resolve("clients/substation-4.bundle"), 0).listPoints(4).join();
      runCommand("client add --substation 100", 0);
      checkRoster(hosts.resolve("clients"));
      runCommand("publish --substation 4 --alarm trip 1", 0);
      runCommand(watch, 0);
      runningClient.publishPoint(PointId.ofNumber(1), 1).join();
      assertThat(runCommand("watch --stream alarms --from 3", 2)).contains("past the end");
    }

    Files.delete(hosts.resolve("initialized"));
    for (HostBundle host : Deployment.openHostBundles(hosts)) {
      FileTrees.deleteTree(host.getStateDirectory());
      if (host.getSlot() < Thresholds.MAX_HOSTILE) {
        FileTrees.deleteTree(host.directory().resolve("roster"));
      }
    }
    try (LocalCell cell = startCell(hosts)) {
      cell.waitUntilReady(Duration.ofMinutes(2));
      checkRoster(hosts.resolve("clients"));
      runCommand("publish --substation 4 --alarm trip 2", 0);
      runCommand("publish --substation 4 --alarm trip 3", 0);
      assertThat(runCommand(watch, 2)).contains("the cursor has history=", "--from oldest");
      assertThat(runningClient.listPoints(3).join()).isEmpty();
    }
  }

  private void checkRoster(Path firstBundles) throws Exception {
    for (int substation : List.of(2, 4)) {
      CommandRun run =
          new CommandRun(
              "publish 1 1 --substation " + substation, "--dir", firstBundles.toString());
      assertThat(run.expectExitCode(2).getErrors()).contains("is revoked");
    }
    runCommand("command --substation 0 1 on", 0);
    runCommand("command --substation 100 1 on", 0);
    runCommand("read --console 0 --substation 2", 0);
    assertThat(runCommand("command --substation 2 1 on", 2)).contains("is revoked");
    assertThat(runCommand("command --substation 102 1 on", 2))
        .contains("substation-102 is not provisioned");
    GridClient otherGroup = connectClient(firstBundles.resolve("console-0.bundle"), 1);
    assertThat(otherGroup.listPoints(1).join()).isEmpty();
    assertThatThrownBy(() -> otherGroup.listPoints(0).join())
        .hasCauseInstanceOf(RejectedException.class)
        .hasMessageContaining("substation-0 is not provisioned in this group");
  }

  private GridClient connectClient(Path bundleFile, int group) throws IOException {
    return new GridClient(runtime.connect(ClientBundle.read(bundleFile), group));
  }

  /** Returns the standard error of a command that runs on the administrator's directory. */
  private String runCommand(String commandLine, int expectedCode) throws Exception {
    return new CommandRun(commandLine, "--dir", fleet.toString())
        .expectExitCode(expectedCode)
        .getErrors();
  }

  private static LocalCell startCell(Path hosts) throws IOException {
    return LocalCell.start(Deployment.open(hosts), LaunchOptions.DEFAULT, Isolation.createLocal());
  }
}
