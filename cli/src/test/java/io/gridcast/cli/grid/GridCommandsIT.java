package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.api.ClientId;
import io.gridcast.cli.GridcastCommand;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.SendOptions;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.HistoryEntry;
import io.gridcast.grid.message.PointId;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the client commands against a local cell. Each test uses its own substation. */
@Timeout(120)
class GridCommandsIT {
  @TempDir static Path directory;
  private static LocalCell cell;

  @BeforeAll
  static void startCell() throws Exception {
    cell = LocalCell.startNew(directory.resolve("cell"), 1, Duration.ofMinutes(2));
  }

  @AfterAll
  static void stopCell() throws IOException {
    cell.close();
  }

  @Test
  void readsPublishedValues() throws Exception {
    runCommand("publish --substation 1 7 42.0");
    runCommand("publish --substation 1 bus/voltage -1.5e3 --quality invalid");

    assertThat(runCommand("read --substation 1 7").getLines()).containsExactly("42");
    assertThat(runCommand("read --substation 1 --console 0").getLines())
        .containsExactly("7\t42\tgood", "bus/voltage\t-1500\tinvalid");
    assertThat(startCommand("read --substation 1 8").expectExitCode(1).getErrors())
        .contains("never published point=8");
  }

  @Test
  void streamsGoodLinesInOrderAndReportsBadOnes() throws Exception {
    StringBuilder input = new StringBuilder("{\"point\": 0, \"value\": \"1,5\"}\n");
    for (int index = 0; index < 3000; index++) {
      input
          .append("{\"point\": ")
          .append(index % 300)
          .append(", \"value\": ")
          .append(index)
          .append("}\r\n");
    }
    CommandRun run =
        CommandRun.runWithInput(input + "{", () -> startCommand("publish --substation 2"))
            .expectExitCode(1);

    assertThat(run.getErrors())
        .hasLineCount(2)
        .contains("line 1: value='1,5'", "line 3002: invalid JSON");
    assertThat(run.getLines())
        .hasSize(3002)
        .element(3000)
        .asString()
        .contains("\"line\":3001", "\"version\":10");
    assertThat(runCommand("read --substation 2").getLines())
        .hasSize(300)
        .startsWith("0\t2700\tgood")
        .endsWith("299\t2999\tgood");
  }

  @Test
  void byteOrderMarkNamesNoOtherPointAndStoredOneStaysReadable() throws Exception {
    String mark = Character.toString(0xfeff);
    runCommand("publish --substation 61 1001 1");
    ClientBundle bundle = cell.getDeployment().getClientBundle(ClientId.ofSubstation(61));
    try (Connection connection = new Connection(bundle, 0, SendOptions.DEFAULT)) {
      connection.getGridClient().publishPoint(new PointId(-1, mark + "1001"), 2).join();
    }
    assertThat(runCommand("read --substation 61", mark + "1001").getLines()).containsExactly("2");

    runCommand("publish --substation", mark + "61", mark + "1001", "3\r");

    assertThat(runCommand("read --substation 61", mark + "1001").getLines()).containsExactly("3");
    assertThat(runCommand("read --substation 61").getLines())
        .containsExactly("1001\t3\tgood", mark + "1001\t2\tgood");
  }

  @ParameterizedTest
  @CsvSource({"group, 62, 2", "alarms, 64, 1"})
  void consoleWatchesOnlyTheNamedSubstation(String stream, int substation, int expectedCount)
      throws Exception {
    String arguments = "watch --console 0 --stream " + stream + " --substation " + substation;
    try (CommandRun watch = startCommand(arguments).waitForNotice("but substation-" + substation)) {
      for (int sender : List.of(substation + 1, substation)) {
        runCommand("command --substation " + sender + " point-" + sender + " on");
        runCommand("publish --alarm --substation " + sender + " point-" + sender + " 1");
      }
      while (!watch.getLines().toString().contains("\"substation-" + substation)) {
        Thread.sleep(10);
      }

      assertThat(watch.getLines())
          .filteredOn(line -> !line.contains("\"type\":\"view\""))
          .hasSize(expectedCount)
          .allMatch(line -> line.contains("\"point-" + substation));
    }
  }

  @Test
  void watchResumesFromCursor() throws Exception {
    String cursor = directory.resolve("alarms.cursor").toString();
    CommandRun first =
        startCommand("watch --stream alarms --count 1 --cursor", cursor).waitForNotice("following");
    for (int value = 1; value <= 3; value++) {
      runCommand("publish --substation 3 --alarm trip " + value);
    }
    first.expectExitCode(0);
    CommandRun second = runCommand("watch --stream alarms --count 2 --cursor", cursor);

    assertThat(first.getLines())
        .singleElement()
        .asString()
        .contains("\"type\":\"alarm\"", "\"value\":1,");
    assertThat(second.getLines())
        .satisfiesExactly(
            line -> assertThat(line).contains("\"value\":2,"),
            line -> assertThat(line).contains("\"value\":3,"));
    assertThat(startCommand("watch --cursor", cursor).expectExitCode(2).getErrors())
        .contains("has stream=");
    assertThat(
            startCommand("watch --stream alarms --from old --cursor", cursor)
                .expectExitCode(2)
                .getErrors())
        .contains("--from='old'");
  }

  @Test
  void watchFollowsPlainMulticastOnlyAsConsole() throws Exception {
    try (CommandRun watch = startCommand("watch").waitForNotice("following")) {
      runCommand("publish --substation 4 --message", "Grüße \"all\"");
      while (watch.getLines().stream().noneMatch(line -> line.endsWith("\\\"all\\\"\"}"))) {
        Thread.sleep(10);
      }
      assertThat(watch.getLines())
          .anyMatch(
              line ->
                  line.contains(
                      "\"sender\":\"substation-4\",\"type\":\"message\",\"message\":\"Gr\\u00FC"));
    }
    assertThat(startCommand("watch --substation 4 --stream group").expectExitCode(2).getErrors())
        .contains("denies");
  }

  @Test
  void deliversCommandAndItsResult() throws Exception {
    CommandRun command =
        startCommand("command --console 5 --substation 5 tap -2.5 --wait --expiry 100");
    List<String> lines = runCommand("watch --substation 5 --count 1 --acknowledge").getLines();
    assertThat(lines)
        .singleElement()
        .asString()
        .contains("\"command\":1", "\"console\":5", "\"point\":\"tap\"", "\"value\":-2.5");
    String report =
        """
        {"claim": 1, %1$s}
        {"command": 1, %1$s, "status": "failed", "detail": "interlocked"}
        """
            .formatted(copyIdentity(lines.get(0)));
    assertThat(
            CommandRun.runWithInput(report, () -> startCommand("publish --substation 5"))
                .expectExitCode(0)
                .getLines()
                .get(0))
        .contains("\"claim\":\"granted\"");

    assertThat(command.expectExitCode(1).getErrors()).contains("status=failed: interlocked");
    assertThat(runCommand("watch --console 5 --stream outbox --count 1").getLines().get(0))
        .contains("\"status\":\"failed\"");
    assertThat(runCommand("read --substation 5 --history").getLines()).hasSize(2);
    assertThat(
            startCommand("command --substation 5 1 on --action operate")
                .expectExitCode(2)
                .getErrors())
        .contains("not selected");
  }

  @Test
  void commandsThatOutstationPrintsOperateItThroughGateway() throws Exception {
    CommandRun outstation = OutstationCommandTest.startOutstation("--trip-interval=0");
    try (outstation;
        CommandRun gateway = startCommand(findPrintedCommand(outstation, "gateway"))) {
      gateway.waitForNotice("interrogation complete");
      runCommand(findPrintedCommand(outstation, "command") + " --expiry 60");
      runCommand(
          "command --substation 6 2002 off --type double --select-before-operate --expiry 60");
      startCommand("command --substation 6 2100 500 --type set-point --wait --expiry 60")
          .expectExitCode(1);

      assertThat(outstation.getErrors().lines().filter(line -> line.contains("address=")))
          .map(line -> line.substring(line.indexOf(' ') + 1))
          .containsExactly(
              "execute: type=double, address=2001, value=off, response=positive",
              "select: type=double, address=2002, value=off, response=positive",
              "execute: type=double, address=2002, value=off, response=positive",
              "execute: type=set_point, address=2100, value=500.0, response=negative");
      assertThat(runCommand("read --substation 6 501").getLines()).containsExactly("1");

      assertThat(runCommand(findPrintedCommand(outstation, "read")).getLines()).hasSize(10);
      assertThat(runCommand(findPrintedCommand(outstation, "watch") + " --count 1").getLines())
          .singleElement()
          .asString()
          .contains("alarm");

      outstation.close();
      String history = "";
      while (!history.contains("outstation_lost")) {
        history = runCommand("read --substation 6 --history --json").getLines().toString();
      }
      assertThat(history).containsSubsequence("\"point\":501", "\"point\":502", "outstation_lost");
    }
  }

  /** Returns the line for {@code subcommand} that the outstation has printed, for substation 6. */
  private static String findPrintedCommand(CommandRun outstation, String subcommand) {
    String prefix = "  gridcast " + subcommand + " --dir /tmp/grid";
    return outstation.getLines().stream()
        .filter(line -> line.startsWith(prefix))
        .map(
            line ->
                subcommand
                    + line.substring(prefix.length()).replace("--substation 1", "--substation 6"))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void reportsGrantThatArrivesAfterExpiryAsExpired() throws Exception {
    runCommand("command --substation 7 1 on"); // Provisions the substation and the console.
    BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    try (ClientRuntime runtime = ClientRuntime.start();
        ClientRuntime delayedRuntime = ClientRuntime.start(1, callbacks::add)) {
      GridClient console = connectClient(runtime, ClientId.ofConsole(0));
      GridClient substation = connectClient(delayedRuntime, ClientId.ofSubstation(7));
      Command command =
          new Command(7, PointId.ofNumber(1), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1)
              .withLifetime(3000);
      console.readCommand(7, 1).join(); // Connects, which must not consume the lifetime.
      CommandClaim.Receipt receipt;
      do { // Repeats if the claim itself was too late for a grant.
        Command.Receipt issued = console.submitUpdate(command).join().value();
        var claim =
            substation.submitUpdate(
                new CommandClaim(issued.commandNumber(), 0, issued.expiryMicros()));
        GridQuery.ReadCommand query = new GridQuery.ReadCommand(7, issued.commandNumber());
        while (console.submitQuery(query).join().position().timestampMicros()
            <= issued.expiryMicros()) {
          Thread.sleep(100);
        }
        while (!claim.isDone()) {
          callbacks.take().run();
        }
        receipt = claim.join().value();
      } while (receipt.expiryMicros() == 0);
      assertThat(receipt.status()).isEqualTo(CommandClaim.Status.EXPIRED);
    }
  }

  @Test
  void publishRefusesCommandNumberWithoutExpiry() throws Exception {
    runCommand("command --substation 30 1 on --expiry 100");
    CommandRun publish =
        CommandRun.runWithInput(
            "{\"claim\": 1}\n{\"command\": 1, \"status\": \"failed\"}\n",
            () -> startCommand("publish --substation 30"));

    assertThat(publish.expectExitCode(1).getLines())
        .hasSize(2)
        .allMatch(line -> line.contains("needs the key 'expiry'"));
  }

  @Test
  void watchOmitsSecondResult() throws Exception {
    runCommand("command --substation 8 1 on --expiry 100");
    String input =
        """
        {"command": 1, "status": "failed", %1$s}
        {"command": 1, "status": "succeeded", %1$s}
        {"message": "last"}
        """
            .formatted(
                copyIdentity(runCommand("watch --substation 8 --count 1").getLines().get(0)));
    try (CommandRun watch = startCommand("watch").waitForNotice("following")) {
      CommandRun publish =
          CommandRun.runWithInput(input, () -> startCommand("publish --substation 8"));
      assertThat(publish.expectExitCode(0).getLines().get(1)).contains("\"result\":\"duplicate\"");
      while (watch.getLines().stream().noneMatch(line -> line.contains("\"last\""))) {
        Thread.sleep(10);
      }
      assertThat(watch.getLines())
          .filteredOn(line -> line.contains("\"type\":\"result\""))
          .singleElement()
          .asString()
          .contains("failed");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "20, --from 3 --count 1, 1 2",
    "21, --from now --count 1, 1 2 3",
    "22, --topic billing, 1 2 3"
  })
  void watchAcknowledgesOnlyWhatItPrints(int substation, String options, String pendingNumbers)
      throws Exception {
    String send = "command --expiry 600 1 on --substation " + substation;
    for (int count = 0; count < 3; count++) {
      runCommand(send);
    }
    Path cursor = directory.resolve(substation + ".cursor");
    try (CommandRun watch =
        startCommand(
                "watch --acknowledge --substation " + substation + " " + options,
                "--cursor",
                cursor.toString())
            .waitForNotice("following")) {
      runCommand(send);
      while (options.contains("--topic")
          && !Files.readString(cursor).contains("\"next_sequence\":5")) {
        Thread.sleep(10);
      }
      if (options.contains("--count")) {
        watch.expectExitCode(0);
      }
    }
    runCommand(send);
    // The cursor remembers what was skipped.
    runCommand(
        "watch --acknowledge --count 1 --substation " + substation, "--cursor", cursor.toString());

    String[] numbers = pendingNumbers.split(" ", -1);
    List<String> lines =
        runCommand("watch --count " + numbers.length + " --substation " + substation).getLines();
    for (int index = 0; index < numbers.length; index++) {
      assertThat(lines.get(index)).contains("\"command\":" + numbers[index] + ",");
    }
  }

  @Test
  void watchRepeatsAndTruncatesNoLineAfterSigtermWithFullPipe() throws Exception {
    Path cursor = directory.resolve("group.cursor");
    String input = "{\"point\": 1, \"value\": 1}\n".repeat(2000);
    CommandRun.runWithInput(input, () -> startCommand("publish --substation 23")).expectExitCode(0);
    Process watch = createProcess("watch --from oldest --cursor " + cursor).start();
    List<String> lines;
    try {
      for (int byteCount = 0; byteCount < 60_000; byteCount = watch.getInputStream().available()) {
        Thread.sleep(10);
      }
      Thread.sleep(200); // The pipe fills.
      assertThat(watch.toHandle().destroy()).isTrue();
      watch.waitFor();
      String output = new String(watch.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(output).endsWith("}\n");
      lines = output.lines().toList();
    } finally {
      watch.destroyForcibly();
    }

    long lastSequence =
        new ObjectMapper().readTree(lines.get(lines.size() - 1)).get("sequence").asLong();
    assertThat(runCommand("watch --count 1 --cursor " + cursor).getLines().get(0))
        .startsWith("{\"sequence\":" + (lastSequence + 1) + ",");
  }

  @Test
  void readFailsIfItsOutputCannotBeWritten() throws Exception {
    runCommand("publish --substation 24 1 1");
    Process read =
        createProcess("read --substation 24 1").redirectOutput(new File("/dev/full")).start();
    assertThat(read.waitFor()).isEqualTo(2);
    assertThat(read.getErrorStream())
        .asString(StandardCharsets.UTF_8)
        .contains("cannot be written");
  }

  @Test
  void readHistoryHasNoHoleAfterAlarmsDisplacedItsNextPage() throws Exception {
    String alarms = "{\"point\": 1, \"value\": 1, \"alarm\": true}\n";
    CommandRun.runWithInput(alarms.repeat(200), () -> startCommand("publish --substation 25"))
        .expectExitCode(0);
    BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    try (ClientRuntime runtime = ClientRuntime.start(1, callbacks::add)) {
      GridClient grid = connectClient(runtime, ClientId.ofConsole(0));
      callbacks.take().run(); // The client is ready.
      CompletableFuture<List<HistoryEntry>> history = grid.readHistory(25);
      Runnable firstPage = callbacks.take();
      CommandRun.runWithInput(alarms.repeat(1100), () -> startCommand("publish --substation 25"))
          .expectExitCode(0);
      firstPage.run();
      while (!history.isDone()) {
        callbacks.take().run();
      }
      assertThat(history.join())
          .extracting(HistoryEntry::sequence)
          .isEqualTo(LongStream.rangeClosed(277, 1300).boxed().toList());
    }
  }

  @Test
  void sendCommandCopiesAttachmentsAndKeepsOrderWhateverTheOrderOfCallbacks() throws Exception {
    runCommand("publish --substation 26 1 1");
    BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    try (ClientRuntime runtime = ClientRuntime.start(1, callbacks::add)) {
      GridClient grid = connectClient(runtime, ClientId.ofConsole(0));
      callbacks.take().run(); // The client is ready.
      Command command =
          new Command(
                  26, PointId.ofNumber(1), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1)
              .withLifetime(600_000);
      byte[] buffer = {1};
      CompletableFuture<Command.Receipt> first = grid.sendCommand(command.withAttachment(buffer));
      buffer[0] = 2;
      CompletableFuture<Command.Receipt> second = grid.sendCommand(command.withAttachment(buffer));
      Runnable firstRead = callbacks.take();
      callbacks.take().run();
      firstRead.run();
      while (!first.isDone() || !second.isDone()) {
        callbacks.take().run();
      }
      assertThat(first.join().commandNumber()).isLessThan(second.join().commandNumber());
    }
    assertThat(runCommand("watch --substation 26 --count 2").getLines())
        .satisfiesExactly(
            line -> assertThat(line).contains("AQ=="), line -> assertThat(line).contains("Ag=="));
  }

  @Test
  void printsNamesInUtf8WhateverTheDefaultCharset() throws Exception {
    runCommand("publish --substation 27 Süd 1");
    ProcessBuilder read = createProcess("read --substation 27");
    read.command().addAll(1, List.of("-Dfile.encoding=US-ASCII"));
    assertThat(read.start().getInputStream()).asString(StandardCharsets.UTF_8).startsWith("Süd\t");
  }

  @Test
  void refusesSecondsWithSuffix() throws Exception {
    assertThat(
            startCommand("command --substation 28 1 on --expiry 1d").expectExitCode(2).getErrors())
        .contains("'1d' is not a finite decimal number");
  }

  @Test
  void timesOutAndSaysSoWhenGroupIsNotRunning() throws Exception {
    Path idle = directory.resolve("idle");
    Deployment.createDevelopment(
        idle, Inventory.createLocal(1, Ports.findFreeRange(Inventory.getLocalPortCount(1))), null);
    for (String command : List.of("publish 1 1", "read 1", "command 1 on", "watch", "publish")) {
      CommandRun run =
          CommandRun.runWithInput(
              "{\"point\":1,\"value\":1}",
              () ->
                  new CommandRun(command + " --substation 0 --timeout 0.3 --dir", idle.toString()));
      assertThat(run.expectExitCode(2).getErrors()).contains("timed out").hasLineCount(1);
    }
  }

  /** It runs last, since other tests read the group stream and expect short lines. */
  @Nested
  class LongLines {
    @Test
    void watchTruncatesNoLineLongerThanThePipeAfterSigterm() throws Exception {
      runCommand("publish --substation 29 1 1");
      try (ClientRuntime runtime = ClientRuntime.start(1)) {
        Command command =
            new Command(
                29, PointId.ofNumber(1), Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1);
        connectClient(runtime, ClientId.ofConsole(0))
            .sendCommand(command.withLifetime(600_000).withAttachment(new byte[64 * 1024]))
            .join();
      }
      Process watch =
          createProcess("watch --substation 29 --cursor " + directory.resolve("outbox.cursor"))
              .start();
      try {
        while (watch.getInputStream().available() == 0) {
          Thread.sleep(10);
        }
        watch.toHandle().destroy();
        watch.waitFor(5, TimeUnit.SECONDS); // A correct process may wait for its reader.
        byte[] output = watch.getInputStream().readAllBytes();

        assertThat((char) output[output.length - 1])
            .as("the last of byteCount=%d", output.length)
            .isEqualTo('\n');
      } finally {
        watch.destroyForcibly();
      }
    }
  }

  /** Returns the keys of a command's line that a claim or a result repeats. */
  private static String copyIdentity(String line) throws IOException {
    JsonNode json = new ObjectMapper().readTree(line);
    return "\"expiry\": " + json.get("expiry") + ", \"checksum\": " + json.get("checksum");
  }

  private static ProcessBuilder createProcess(String commandLine) {
    List<String> words =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                GridcastCommand.class.getName()));
    words.addAll(List.of(commandLine.split(" ")));
    words.addAll(List.of("--timeout", "60", "--dir", directory.resolve("cell").toString()));
    return new ProcessBuilder(words);
  }

  private static GridClient connectClient(ClientRuntime runtime, ClientId client)
      throws IOException {
    return new GridClient(
        runtime.connect(Deployment.openClientBundle(directory.resolve("cell"), client), 0));
  }

  private static CommandRun runCommand(String commandLine, String... extraArguments)
      throws Exception {
    return startCommand(commandLine, extraArguments).expectExitCode(0);
  }

  private static CommandRun startCommand(String commandLine, String... extraArguments) {
    List<String> arguments = new ArrayList<>(List.of(extraArguments));
    arguments.addAll(List.of("--timeout", "60", "--dir", directory.resolve("cell").toString()));
    return new CommandRun(commandLine, arguments.toArray(String[]::new));
  }
}
