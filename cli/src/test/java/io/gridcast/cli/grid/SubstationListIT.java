package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A production deployment with one shard, whose substations are in the groups of a list. */
@Timeout(180)
class SubstationListIT {
  @TempDir Path directory;

  @Test
  void initAndClientAddFollowTheList() throws Exception {
    Inventory inventory =
        Inventory.createLocal(2, Ports.findFreeRange(Inventory.getLocalPortCount(2)))
            .withClients(3, 1, 2)
            .withShardsPerCell(1);
    String init =
        "init "
            + Files.writeString(
                directory.resolve("inventory.toml"), InventoryFile.format(inventory));
    assertThat(runCommand(2, init + writeList("1;North;2")).getErrors())
        .contains("expected 0 to 1");
    runCommand(0, init + writeList("0;North;1", "1;South;1", "10;East;1"));
    Path hosts = directory.resolve("hosts");
    FileTrees.copyTree(directory.resolve("fleet"), hosts);

    try (LocalCell cell =
        LocalCell.start(Deployment.open(hosts), LaunchOptions.DEFAULT, Isolation.createLocal())) {
      cell.waitUntilReady(Duration.ofMinutes(2));
      assertThat(runCommand(2, "client add" + writeList("11;West;0", "2;Old;1")).getErrors())
          .contains("substation-2 is in group=0");
      String list = writeList("10;East;1", "11;West;0", "12;Hill;0");
      assertThat(runCommand(0, "client add" + list).getLines()).hasSize(2);
      assertThat(runCommand(0, "client add" + list).getLines()).isEmpty();

      for (int substation : List.of(0, 1, 2, 10, 11, 12)) {
        runCommand(0, "publish 1 7 --timeout 60 --substation " + substation);
        assertThat(
                runCommand(0, "read 1 --console 0 --timeout 60 --substation " + substation)
                    .getLines())
            .containsExactly("7");
      }
      assertThat(runCommand(0, "read --groups 1 --timeout 60").getLines())
          .map(line -> line.split("\t", -1)[0])
          .containsExactly("substation-0", "substation-1", "substation-10");
      assertThat(runCommand(0, "client list").getLines())
          .anyMatch(line -> line.matches("substation-11 .* 0  West"));
    }
  }

  private String writeList(String... rows) throws IOException {
    String text = "Substations of the area\n\nnumber;Name;GROUP\n" + String.join("\n", rows);
    return " --substations " + Files.writeString(directory.resolve("substations.csv"), text);
  }

  private CommandRun runCommand(int expectedCode, String commandLine) throws Exception {
    return new CommandRun(commandLine, "--dir", directory.resolve("fleet").toString())
        .expectExitCode(expectedCode);
  }
}
