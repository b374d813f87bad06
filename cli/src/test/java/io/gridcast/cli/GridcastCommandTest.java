package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.SiteLoss;
import io.gridcast.provisioning.files.DirectoryLock;
import io.gridcast.provisioning.growth.GroupMover;
import io.gridcast.worker.ExecutionMode;
import io.gridcast.worker.instrument.Jars;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class GridcastCommandTest {
  @TempDir Path directory;

  @Test
  void everyCommandHasHelp() {
    checkHelp(GridcastCommand.createCommandLine(), "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "stat|'stat'",
        "status|--dir",
        "status --dir D|holds no deployment",
        "dev --dir D --groups 0|groups=0: expected 1 to 500",
        "dev --dir D --groups many|'many' is not an int",
        "dev --dir D --base-port 65530|base port=65530",
        "dev --dir D --rebuild-interval -1|rebuild_interval_s=-1.0",
        "dev --dir D --rebuild-interval NaN|is not a finite decimal number",
        "dev --dir D --rebuild-interval 1|cannot meet their deadline",
        "dev --dir D --application none.jar|application=none.jar is not a file",
        "dev --dir pom.xml|is not a directory",
        "rebuild --dir D --group 0 --slot 7|--slot=7",
        "dev --dir D --groups 2 --shards 3|--shards=3",
        "plan --link-mbit 0|--link-mbit=0",
        "init none.toml --dir D|none.toml: no such file",
        "start --dir D|is not a host bundle",
        "client add --dir D|--substation",
        "simulate --trace events|--trace needs --replay",
        "simulate --replay 1 --seeds 5|cannot be combined with --seeds",
        "bench --duration 5 init none.toml --dir D --hosts a --generators b|must follow subcommand=init",
        "image pin --dir D abc|DIGEST=abc"
      })
  void reportsBadInputInOneLine(String arguments, String expectedCause) {
    Installation.Outcome outcome = runCommand(arguments);
    assertThat(outcome.exitCode()).isEqualTo(GridcastCommand.EXIT_ERROR);
    assertThat(outcome.errors())
        .hasLineCount(1)
        .contains(expectedCause)
        .doesNotContain("Exception");
    assertThat(outcome.output()).isEmpty();
  }

  @Test
  void formatRefusesToGuessBetweenApplications() throws IOException {
    Deployment deployment =
        Deployment.create(directory, Inventory.createLocal(1, 9000), writeApplicationJar("first"));
    Digest laterImage = deployment.buildImage(writeApplicationJar("second"), List.of());
    HostBundle host = deployment.getHostBundle("host-0");

    Installation.Outcome outcome = runCommand("format --dir " + host.directory());

    assertThat(outcome.exitCode()).isEqualTo(GridcastCommand.EXIT_ERROR);
    assertThat(outcome.errors()).contains("--image", laterImage.toString());
    assertThat(host.getWormholeDataDirectory()).doesNotExist();

    outcome = runCommand("format --dir " + host.directory() + " --image " + laterImage);

    assertThat(outcome.exitCode()).as(outcome.errors()).isZero();
    assertThat(HostBundle.open(host.directory()).image()).isEqualTo(laterImage);
  }

  /** A host of the added cell needs 11 ports for its 5 shards, and one of the first cell 3. */
  @Test
  void initRefusesOverlappingPortsOfAnAddedCell() throws IOException {
    String command = "init " + directory.resolve("inventory.toml") + " --offline --dir ";
    Path fleet = directory.resolve("fleet");
    writeInventory(7, 10);
    assertThat(runCommand(command + fleet).exitCode()).isZero();
    writeInventory(14, 10);

    Installation.Outcome outcome = runCommand(command + fleet);

    assertThat(outcome.errors()).contains("host=host-7", "host=host-8", "overlapping ports");
    assertThat(outcome.exitCode()).isEqualTo(GridcastCommand.EXIT_ERROR);
    assertThat(fleet.resolve("hosts/host-7")).doesNotExist();
    writeInventory(14, 11);
    assertThat(runCommand(command + fleet).exitCode()).isZero();
  }

  @Test
  void offlineAdditionToAnotherGroupAsksNoCell() throws IOException {
    createStoppedFleet();

    Installation.Outcome outcome =
        runCommand("client add --substation 1 --groups 0 --offline --dir " + getFleet());

    assertThat(outcome.errors()).contains("substation-1 belongs to group=1", "omit --offline");
    assertThat(outcome.exitCode()).isEqualTo(GridcastCommand.EXIT_ERROR);
  }

  @Test
  void moveToAnotherCellIsRefusedWithoutAskingIt() throws IOException {
    int shard = createStoppedFleet().getInventory().placements().get(1).findShardOfGroup(1).id();

    assertThatThrownBy(
            () ->
                GroupMover.moveGroup(
                    Deployment.open(getFleet()), 0, shard, false, note -> fail("waited: " + note)))
        .hasMessageContaining("a move stays within its cell");
  }

  /** It has two cells with one group each. */
  private Deployment createStoppedFleet() throws IOException {
    writeInventory(14, 11);
    Path inventory = directory.resolve("inventory.toml");
    String text = Files.readString(inventory).replace("groups = 1", "groups = 2\nsubstations = 2");
    Files.writeString(inventory, text);
    Installation.Outcome outcome = runCommand("init " + inventory + " --dir " + getFleet());
    assertThat(outcome.exitCode()).as(outcome.errors()).isZero();
    return Deployment.open(getFleet());
  }

  private Path getFleet() {
    return directory.resolve("fleet");
  }

  private void writeInventory(int hostCount, int addedPortStep) throws IOException {
    StringBuilder inventory = new StringBuilder("groups = 1\n");
    for (int host = 0; host < hostCount; host++) {
      inventory.append(
          "[[host]]\naddress = '127.0.0.1'\ncontrol_address = '127.0.0.1'\nbase_port = %s\n"
              .formatted(9000 + host * (host < 7 ? 3 : addedPortStep)));
    }
    Files.writeString(directory.resolve("inventory.toml"), inventory);
  }

  private Path writeApplicationJar(String name) throws IOException {
    Path jar = directory.resolve(name + ".jar");
    Jars.writeEntries(
        Map.of(ExecutionMode.SERVICE_ENTRY, name.getBytes(StandardCharsets.UTF_8)), jar);
    return jar;
  }

  @ParameterizedTest
  @ValueSource(strings = {"audit", "rebuild --slot 0", "replay"})
  void refusesGroupOfAnotherCell(String command) throws IOException {
    StringBuilder inventory = new StringBuilder("groups = 2\nsubstations = 0\nconsoles = 0\n");
    for (int host = 0; host < 14; host++) {
      inventory.append(
          "[[host]]\naddress = '127.0.0.%s'\ncontrol_address = '127.0.1.%<s'\n"
              .formatted(host + 1));
    }
    Path file = Files.writeString(directory.resolve("inventory.toml"), inventory);
    Path fleet = directory.resolve("fleet");
    assertThat(runCommand("init " + file + " --dir " + fleet).exitCode()).isZero();
    HostBundle host = Deployment.open(fleet).getHostBundles().get(0);
    Files.createDirectories(host.getLogDirectory());

    Installation.Outcome outcome = runCommand(command + " --group 1 --dir " + host.directory());

    assertThat(outcome.exitCode()).isEqualTo(GridcastCommand.EXIT_ERROR);
    assertThat(outcome.errors()).contains("group=1 is in cell=1, but host=host-0 is in cell=0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "client add --console 9 --groups 7",
        "client revoke --console 9",
        "image build",
        "dev --base-port 9000",
        "upgrade"
      })
  void waitsForAnotherChangeOfTheDeployment(String command) throws Exception {
    Deployment.create(directory, Inventory.createLocal(1, 9000), null);
    Files.delete(directory.resolve("authority.key")); // So that no command uses the network.
    StringWriter errors = new StringWriter();
    String[] arguments = (command + " --dir " + directory).split(" ");
    CommandLine commandLine =
        GridcastCommand.createCommandLine(arguments)
            .setOut(new PrintWriter(new StringWriter()))
            .setErr(new PrintWriter(errors, true));
    CompletableFuture<Integer> exitCode;

    DirectoryLock lock = DirectoryLock.acquireForChange(directory, line -> {});
    try (lock) {
      exitCode = CompletableFuture.supplyAsync(() -> commandLine.execute(arguments));
      while (!exitCode.isDone() && !errors.toString().endsWith("\n")) {
        Thread.sleep(10);
      }
      assertThat(errors.toString()).contains("waiting, since", "is in use");
      assertThat(exitCode).isNotDone();
    }

    assertThat(exitCode).succeedsWithin(Duration.ofMinutes(2));
  }

  @Test
  void upgradeWaitsBeforeItTakesTheLockOfInit() throws Exception {
    Deployment.create(directory, Inventory.createLocal(1, 9000), null);
    CompletableFuture<Installation.Outcome> outcome;

    DirectoryLock changeLock = DirectoryLock.acquireForChange(directory, line -> {});
    DirectoryLock lock = DirectoryLock.acquire(directory);
    try (changeLock;
        lock) {
      outcome = CompletableFuture.supplyAsync(() -> runCommand("upgrade --dir D"));
      Thread.sleep(2000);
    }

    assertThat(outcome.get(2, TimeUnit.MINUTES).exitCode()).isZero();
  }

  @Test
  void planExitsWithOneWhenTheDeadlineCannotBeMet() {
    Installation.Outcome feasible =
        runCommand(
            "plan --inventory ../packaging/inventory.toml --state-mib 4096 --rebuild-interval 180");
    assertThat(feasible.exitCode()).isZero();
    assertThat(feasible.output()).contains("1330 s (22m10s)", "818 Mbit/s");
    Installation.Outcome refused =
        runCommand("plan --inventory ../packaging/inventory.toml --link-mbit 1000");
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.output()).contains("refused: the schedule of 30 groups", "TB a day");
  }

  @Test
  void planNamesASiteWhoseLossStopsACellAndPredictsTheLatency() throws IOException {
    Path file = writeSiteInventory("aaaabbc");
    Installation.Outcome refused = runCommand("plan --inventory " + file);
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.output()).contains("refused: site=a holds 4 of the 7 hosts of cell=0");

    writeSiteInventory("aaaabbbbccccdd");
    Installation.Outcome feasible =
        runCommand("plan --round-trip-ms 10 --client-round-trip-ms 80 --inventory " + file);
    assertThat(feasible.exitCode()).isZero();
    assertThat(feasible.output())
        .contains("cell 1 without site a (2 of its hosts) has 5 working members")
        .contains("about 101 ms until", "202 ms (LATE) without a standing claim");
    assertThat(runCommand("plan --inventory " + writeSiteInventory("aaaaaaa")).exitCode()).isZero();
  }

  @Test
  void initSpreadsOnlyNewCellsOverTheSites() throws IOException {
    assertThat(runCommand("init --dir D " + writeSiteInventory("-".repeat(14))).exitCode())
        .isZero();

    Installation.Outcome outcome =
        runCommand("init --offline --dir D " + writeSiteInventory("aaaabbbbccccdd".repeat(2)));

    assertThat(outcome.exitCode()).as(outcome.errors()).isZero();
    assertThat(outcome.errors()).contains("existing hosts keep their cells", "site=a holds 4");
    assertThat(Deployment.openHostBundles(directory.resolve("hosts/host-0")).get(0).host().site())
        .isEqualTo("a");
    assertThat(SiteLoss.listPlannedLosses(Deployment.open(directory).getInventory()))
        .filteredOn(loss -> loss.hostCount() > 2)
        .extracting(SiteLoss::cell)
        .containsExactly(0, 0, 1);
  }

  @Test
  void okToStopRefusesWhileTheCellIsUnknown() throws IOException {
    Deployment.createDevelopment(directory, Inventory.createLocal(1, 9000), null);

    Installation.Outcome outcome = runCommand("host ok-to-stop --dir D host-1");

    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(outcome.output()).startsWith("NOT ok to stop host-1");
    assertThat(runCommand("host ok-to-stop --dir D host-7").errors())
        .contains("not in the inventory");
  }

  @Test
  void planRefusesALoadAboveAHostsCoresOrMemory() {
    String command = "plan --state-mib 64 --groups-per-host 500";
    Installation.Outcome refused = runCommand(command + " --memory-gib 8");
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.output()).contains("41500 updates/s need cores=", "need memoryGib=");

    Installation.Outcome feasible =
        runCommand(command + " --shards 25 --cores 64 --memory-gib 128");
    assertThat(feasible.exitCode()).isZero();
    assertThat(feasible.output()).containsPattern("shard 24 +groups \\[480, ");
    assertThat(runCommand("plan --update-rate 100000 --cores 128").output())
        .contains("refused: the largest shard");
  }

  @Test
  void planRefusesADiskThatIsTooSmallOrTooSlow() {
    String command = "plan --state-mib 4096 --groups-per-host 60 ";
    assertThat(runCommand(command + "--read-ms 5 --disk-gb 500").exitCode()).isZero();
    assertThat(runCommand(command + "--disk-gb 300").output()).contains("need diskGb=397");
    Installation.Outcome slow = runCommand(command + "--read-ms 20");
    assertThat(slow.exitCode()).isEqualTo(1);
    assertThat(slow.output()).contains("needs 40 reads at once", "a successor verifies for");
    assertThat(runCommand(command + "--read-ms -1").exitCode()).isEqualTo(2);
  }

  @Test
  void replayOfSeveralGroupsNeedsTheirShard() throws IOException {
    Deployment.create(directory, Inventory.createLocal(4, 9000).withShardsPerCell(2), null);
    for (String options : List.of("--group 3", "--group 3 --shard 0")) {
      assertThat(runCommand("replay --dir D " + options).errors())
          .contains("groups=[2, 3]; confirm with --shard 1");
    }
    assertThat(runCommand("replay --dir D --shard 2").errors()).contains("expected one of [0, 1]");
  }

  @Test
  void planCountsTheWritesOfUpdatesAndOfRebuilds() {
    String command =
        "plan --state-mib 4096 --groups-per-host 60 --shards 5 --update-bytes 1000 --update-rate ";
    assertThat(runCommand(command + 100).output())
        .contains("6.83 TB a day for 100 updates/s", "25.54 TB a day with planned rebuilds");
    assertThat(runCommand(command + -1).exitCode()).isEqualTo(2);
  }

  /** {@code sites} has one character for each host: its site, or '-' for none. */
  private Path writeSiteInventory(String sites) throws IOException {
    StringBuilder text = new StringBuilder("groups = 2\n");
    for (int index = 0; index < sites.length(); index++) {
      text.append(
          "[[host]]\naddress = '127.0.1.%s'\ncontrol_address = '127.0.2.%<s'\n"
              .formatted(index + 1));
      text.append(sites.charAt(index) == '-' ? "" : "site = '" + sites.charAt(index) + "'\n");
    }
    return Files.writeString(directory.resolve("sites.toml"), text);
  }

  private void checkHelp(CommandLine command, String prefix) {
    Installation.Outcome outcome = runCommand(prefix + "--help");
    assertThat(outcome.exitCode()).as(prefix).isZero();
    assertThat(outcome.output()).startsWith("Usage: gridcast " + prefix);
    command
        .getSubcommands()
        .forEach((name, subcommand) -> checkHelp(subcommand, prefix + name + " "));
  }

  private Installation.Outcome runCommand(String line) {
    String[] arguments =
        Arrays.stream(line.split(" ", -1))
            .map(word -> word.equals("D") ? directory.toString() : word)
            .toArray(String[]::new);
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        GridcastCommand.createCommandLine(arguments)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments);
    return new Installation.Outcome(exitCode, output.toString(), errors.toString());
  }
}
