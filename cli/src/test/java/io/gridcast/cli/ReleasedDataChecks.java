package io.gridcast.cli;

import static io.gridcast.cli.UpgradeIT.findBasePort;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.gridcast.base.Digest;
import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.gateway.process.DirectorySpool;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.upgrade.ReleaseFixture;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the data of a release with shards. Its hosts were killed with entries after their last
 * checkpoint, and {@code dev} upgrades them.
 */
abstract class ReleasedDataChecks {
  /** Heartbeats are lines too, so this bounds the wait. */
  private static final int MAX_STREAM_LINES = 200;

  /** What the bytes of the spool's log hold. The values are the last of points 100 and 111. */
  record SpoolContent(int recordCount, List<Double> values) {}

  @TempDir Path scratch;
  private Installation gridcast;
  private final String release;
  private final SpoolContent spoolContent;

  /** Whether the release's backups name the grid application's extension. */
  private final boolean recordsExtension;

  ReleasedDataChecks(String release, boolean recordsExtension, SpoolContent spoolContent) {
    this.spoolContent = spoolContent;
    this.release = release;
    this.recordsExtension = recordsExtension;
  }

  /** Group 1 was frozen for a move to shard 0. */
  @Test
  void cellServesAllDataAndFinishesItsMove() throws Exception {
    unpackFixture("grid", "expected", "alarms.cursor");
    try (Run dev = startCell("grid", 2)) {
      dev.waitUntilReady();
      assertPrints("points-0", "read --dir grid --substation 0 --json");
      assertPrints("tags", "tag list --dir grid --substation 0");
      assertThat(getLines("read --dir grid --substation 0 --history"))
          .containsAll(readExpected("history-0"));
      assertThat(
              getLines(
                  "watch --dir grid --console 0 --group 0 --stream alarms --count 9 --cursor alarms.cursor"))
          .isEqualTo(readExpected("alarms").subList(12, 21));

      getLines("group move --dir grid --group 1 --shard 0");

      assertPrints("points-1", "read --dir grid --substation 1 --json");
      assertEventIdContinues();
      assertSpoolOpens();
      assertListAdoptsValuesAndTags();
    }
  }

  /** The release has stored point 5 as 5.5, the point "last" as 21, and a tag on 2005. */
  private void assertListAdoptsValuesAndTags() throws Exception {
    String rows =
        "IOA,Name,Type,Scale,High,Feedback IOA\n5,U,13,10,50,\n600,last,13,2,,\n501,Q0,3,,,\n";
    String importList = "point import --dir grid --substation 0 points.csv";
    Files.writeString(scratch.resolve("points.csv"), rows);
    assertRefused("point=2005 is tagged", importList);
    Files.writeString(scratch.resolve("points.csv"), rows + "2005,Q0.CMD,46,,,501\n");
    getLines(importList);

    assertThat(getLines("read --dir grid --substation 0 --json"))
        .anyMatch(line -> line.matches(".*\"point\":5,\"value\":55,.*\"name\":\"U\".*"))
        .anyMatch(line -> line.matches(".*\"point\":600,\"value\":42,.*\"name\":\"last\".*"));
    assertThat(getLines("alarm list --dir grid --substation 0"))
        .anyMatch(line -> line.endsWith("active,unacknowledged,high\tU"));
    assertRefused("tagged: work on the line", "command --dir grid --substation 0 Q0.CMD on");
  }

  /** The id is from before the release's last entries, one of which is the point "last". */
  private void assertEventIdContinues() throws Exception {
    String address = "127.0.0.1:" + Ports.findFreeRange(1);
    try (Run serve =
        gridcast.startCommand(
            "serve", "--dir", "grid", "--token-file", "token", "--listen", address)) {
      Installation.waitUntil(
          "serve",
          () ->
              !serve.process().isAlive()
                  || Files.readString(serve.errorFile()).contains("serving"));
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("http://" + address + "/v1/events?snapshot=true"))
              .header("Authorization", "Bearer " + readText("token"))
              .header("Last-Event-ID", readText("expected/event-id"))
              .build();
      try (Stream<String> lines =
          HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
        assertThat(
                lines
                    .limit(MAX_STREAM_LINES)
                    .filter(line -> line.matches(".*\"(last|gap|failure|snapshot_end)\".*"))
                    .findFirst())
            .get(STRING)
            .contains("\"last\"")
            .doesNotContain("\"gap\"", "\"failure\"", "\"snapshot_end\"");
      }
    }
  }

  /** The release's gateway had executed a command, and was stopped while its group was paused. */
  private void assertSpoolOpens() throws Exception {
    Path directory = FileTrees.listDirectory(scratch.resolve("grid/spool")).get(0);
    DirectorySpool spool = new DirectorySpool(directory, line -> {});
    spool.reserveSpace(); // Verifies each entry of the journal of commands.
    assertThat(spool.readLogs())
        .singleElement()
        .matches(log -> log.records().size() == spoolContent.recordCount());

    try (ClientRuntime runtime = ClientRuntime.start()) {
      GridClient console =
          new GridClient(
              runtime.connect(
                  ClientBundle.read(scratch.resolve("grid/clients/console-0.bundle")), 1));
      assertThat(spool.containsCommand(console.readCommand(5, 1).join().orElseThrow().issued()))
          .isTrue();
      assertThat(readSpooledPoints(console)).doesNotContainAnyElementsOf(spoolContent.values());

      submitSpooledLog(spool);

      assertThat(readSpooledPoints(console)).isEqualTo(spoolContent.values());
    }
  }

  private static List<Double> readSpooledPoints(GridClient console) {
    return IntStream.of(100, 111)
        .mapToObj(point -> console.readPoint(5, PointId.ofNumber(point)).join().orElseThrow())
        .map(PointState::value)
        .toList();
  }

  private void submitSpooledLog(DirectorySpool spool) throws Exception {
    String outstation = "127.0.0.1:" + Ports.findFreeRange(1);
    String command = "gateway --dir grid --substation 5 --time-tagged-commands --outstation ";
    try (Run gateway = gridcast.startCommand((Object[]) (command + outstation).split(" ", -1))) {
      Installation.waitUntil(
          "the log's submission", () -> !gateway.process().isAlive() || spool.readLogs().isEmpty());
      assertThat(spool.readLogs()).as(Files.readString(gateway.errorFile())).isEmpty();
    }
  }

  private String readText(String name) throws IOException {
    return Files.readString(scratch.resolve(name)).strip();
  }

  @Test
  void gridBackupRestores() throws Exception {
    unpackFixture("backups/grid", "expected");
    try (Run dev = startCell("new", 2, "--groups", 2)) {
      dev.waitUntilReady();

      assertRefused("may be forged", "restore --dir new --from backups/grid");
      restoreGridBackup("grid");

      assertPrints("backup-points-0", "read --dir new --substation 0 --json");
      assertPrints("points-1", "read --dir new --substation 1 --json");
      assertPrints("tags", "tag list --dir new --substation 0");
    }
  }

  /** Substation 2 had its fault after the backup, and just before the kill. */
  @Test
  void extensionKeepsItsStateAndItsBackupRestores() throws Exception {
    unpackFixture("feeder", "backups/feeder");
    try (Run dev = startCell("feeder", 1)) {
      dev.waitUntilReady();
      assertThat(getFeederStatus("feeder", 1)).startsWith("breaker_failed");
      Installation.waitUntil(
          "the timer", () -> getFeederStatus("feeder", 2).startsWith("breaker_failed"));
    }
    try (Run dev = startCell("new", 1, "--application", "feeder/application.jar")) {
      dev.waitUntilReady();

      getLines("client add --dir new --substation 2");

      restoreGridBackup("feeder");

      assertThat(getFeederStatus("new", 1)).startsWith("breaker_failed");
      assertThat(getFeederStatus("new", 2)).isEqualTo("in_service");
    }
  }

  @Test
  void applicationKeepsItsRowsAndItsBackupRestores() throws Exception {
    unpackFixture("permits", "backups/permits");
    try (Run dev = startCell("permits", 1)) {
      dev.waitUntilReady();
      assertThat(showPermit("permits", 13)).isEqualTo("bay 13 is held by console-0");
    }
    try (Run dev = startCell("new", 1, "--application", "permits/application.jar")) {
      dev.waitUntilReady();
      getLines("client add --dir new --console 0");

      getLines(formatRestoreCommand("permits"));

      assertThat(showPermit("new", 12)).isEqualTo("bay 12 is held by console-0");
    }
  }

  @Test
  void administratorsDirectoryBuildsAnImageAndKeepsItsBundles() throws Exception {
    unpackFixture("fleet");
    List<Path> bundles = FileTrees.listDirectory(scratch.resolve("fleet/clients"));

    getLines("upgrade --dir fleet");
    assertThat(getLines("image build --dir fleet")).singleElement().asString().hasSize(64);

    assertThat(bundles)
        .filteredOn(path -> path.toString().endsWith(".bundle"))
        .isNotEmpty()
        .allSatisfy(path -> assertThat(ClientBundle.read(path).groups()).isNotEmpty());
  }

  private void unpackFixture(String... names) throws Exception {
    ReleaseFixture.unpackRelease(release, scratch, names);
    gridcast = Installation.unpack(scratch);
  }

  private Run startCell(String name, int groupCount, Object... options) throws IOException {
    List<Object> arguments =
        new ArrayList<>(List.of("dev", "--dir", name, "--base-port", findBasePort(groupCount)));
    arguments.addAll(List.of(options));
    return gridcast.startCommand(arguments.toArray());
  }

  private void restoreGridBackup(String name) throws Exception {
    if (recordsExtension) {
      getLines(formatRestoreCommand(name));
    } else {
      assertRefused("--same-extension", formatRestoreCommand(name));
      getLines(formatRestoreCommand(name) + " --same-extension");
    }
  }

  /** The digest that the release printed is the end of its index. */
  private String formatRestoreCommand(String name) throws IOException {
    byte[] index = Files.readAllBytes(scratch.resolve("backups/" + name + "/backup.index"));
    String digest = HexFormat.of().formatHex(index, index.length - Digest.BYTES, index.length);
    return "restore --dir new --from backups/" + name + " --digest " + digest;
  }

  private void assertRefused(String reason, String command) throws Exception {
    Outcome outcome = gridcast.runCommand((Object[]) command.split(" ", -1));
    assertThat(outcome.exitCode()).as(outcome.toString()).isEqualTo(2);
    assertThat(outcome.errors()).contains(reason);
  }

  private String getFeederStatus(String cell, int substation) throws Exception {
    return gridcast.getOutput("call", "--dir", cell, "query", "status " + substation);
  }

  private String showPermit(String cell, int bay) throws IOException {
    try (ClientRuntime runtime = ClientRuntime.start()) {
      GroupClient client =
          runtime.connect(
              ClientBundle.read(scratch.resolve(cell + "/clients/console-0.bundle")), 0);
      return new String(client.query(("show " + bay).getBytes(UTF_8)).join().value(), UTF_8);
    }
  }

  private void assertPrints(String expectedName, String command) throws Exception {
    assertThat(getLines(command)).isNotEmpty().isEqualTo(readExpected(expectedName));
  }

  private List<String> getLines(String command) throws Exception {
    return gridcast.getOutput((Object[]) command.split(" ", -1)).lines().toList();
  }

  private List<String> readExpected(String name) throws IOException {
    return Files.readAllLines(scratch.resolve("expected/" + name + ".jsonl"));
  }
}
