package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.base.Encodable;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;

/** The part of {@link FleetIT} that uses {@code gridcast serve}. */
final class ServeChecks {
  private static final String COMMANDS = "POST /substations/1/commands";
  private static final String COMMAND =
      "{'point': 2001, 'value': 'on', 'expiry_s': 600, 'operator': 'ana'}";
  private static final String KEY = "Idempotency-Key";
  private static final String DUMP_SCRIPT =
      "import sqlite3, sys\nfor row in sqlite3.connect(sys.argv[1]).execute('SELECT event FROM events ORDER BY rowid'): print(row[0])";

  private final Path directory;
  private final CountingLoad load;
  private final PythonEnvironment python;

  ServeChecks(Path directory, CountingLoad load) {
    this.directory = directory;
    this.load = load;
    python = new PythonEnvironment(directory);
  }

  /**
   * First {@code serve} is killed under the historian, and then the historian under {@code serve}.
   */
  void checkHistorianAndCommandAcrossKills() throws Exception {
    python.installClient();
    load.startWriting();
    List<Process> historians = new ArrayList<>();
    try {
      ObjectNode receipt;
      try (ServeProcess serve = new ServeProcess(directory, "--console=0")) {
        receipt = (ObjectNode) serve.sendRequest(200, COMMANDS, COMMAND, KEY, "a");
        assertThat(receipt.get("duplicate").asBoolean()).isFalse();
        restartHistorian(serve, historians);
      }
      try (ServeProcess serve = new ServeProcess(directory, "--console=0")) {
        assertThat(serve.sendRequest(200, COMMANDS, COMMAND, KEY, "a"))
            .isEqualTo(receipt.put("duplicate", true));
        serve.sendRequest(409, COMMANDS, COMMAND.replace("'on'", "'off'"), KEY, "a");
        serve.sendRequest(404, "GET /substations/1/commands/2", "");
        restartHistorian(serve, historians);
        restartHistorian(serve, historians);
        load.stopWriting();
        FleetIT.waitUntil(() -> load.checkLines(readStoredEvents(), PointFilter.ALL));
      }
    } finally {
      historians.forEach(historian -> historian.destroyForcibly().onExit().join());
    }
  }

  void checkOperations() throws Exception {
    try (ServeProcess console = new ServeProcess(directory, "--console=0");
        ServeProcess substation = new ServeProcess(directory, "--substation=1")) {
      checkCommandsAndTags(console, substation);
      checkPointsAndAlarms(console, substation);
      checkRefusals(console);
      checkPythonClient(console, substation);
      checkPendingListsAndAcknowledgements(console);
      checkStreamLimit(console);
    }
  }

  private static void checkCommandsAndTags(ServeProcess console, ServeProcess substation)
      throws Exception {
    JsonNode command = substation.readFirstEvent("/events");
    String identity =
        "1, 'expiry': " + command.get("expiry") + ", 'checksum': " + command.get("checksum");
    String publish = "POST /substations/1/publications";
    assertThat(
            substation
                .sendRequest(200, publish, "{'claim': " + identity + "}")
                .get("claim")
                .asText())
        .isEqualTo("granted");
    JsonNode tag =
        console.sendRequest(200, "POST /substations/1/points/2001/tags", "{'reason': 'crew'}");
    assertThat(tag.get("claimed_commands")).hasToString("[1]");
    substation.sendRequest(200, publish, "{'status': 'succeeded', 'command': " + identity + "}");
    assertThat(console.sendRequest(200, "GET /substations/1/commands/1", "").get("status").asText())
        .isEqualTo("succeeded");
    assertThat(console.sendRequest(409, COMMANDS, COMMAND, KEY, "b").get("error").asText())
        .contains("crew");
    assertThat(console.sendRequest(200, "GET /tags", "").get("entries")).hasSize(1);
    console.sendRequest(200, "DELETE /substations/1/points/2001/tags/" + tag.get("tag"), "");
    console.sendRequest(200, COMMANDS, COMMAND);
    console.sendRequest(200, "DELETE /substations/1/commands/2?operator=ben", "");
    assertThat(
            console.sendRequest(200, "GET /substations/1/history", "").findValuesAsText("operator"))
        .contains("ana", "ben");
  }

  private static void checkPointsAndAlarms(ServeProcess console, ServeProcess substation)
      throws Exception {
    String point = "bay%2F1+5%25%20%C3%A4";
    String alarm = "{'point': 'bay/1+5% \u00e4', 'value': 1.5, 'alarm': true}";
    substation.sendRequest(403, "POST /substations/3/publications", alarm);
    substation.sendRequest(
        400, "POST /substations/1/publications", "[" + alarm + ", {'point': 1}]");
    console.sendRequest(404, "GET /substations/1/points/" + point, "");
    assertThat(
            substation
                .sendRequest(
                    200, "POST /substations/1/publications", "[" + alarm + "," + alarm + "]")
                .findValuesAsText("version"))
        .containsExactly("1", "2");
    JsonNode state = console.sendRequest(200, "GET /substations/1/points/" + point, "");
    assertThat(state.get("value").asDouble()).isEqualTo(1.5);
    assertThat(
            console
                .sendRequest(200, "GET /points?point=" + point.replace("+", "%2B"), "")
                .get("entries"))
        .containsExactly(state);

    String entry = " /substations/1/alarms/" + point;
    assertThat(
            console
                .sendRequest(200, "POST" + entry + "/acknowledgement", "{'occurrence': 1}")
                .get("acknowledged")
                .asBoolean())
        .isFalse();
    console.sendRequest(200, "POST" + entry + "/shelving", "");
    assertThat(console.sendRequest(200, "GET /alarms?unacknowledged", "").toString())
        .doesNotContain("bay/1");
    console.sendRequest(200, "DELETE" + entry + "/shelving", "");
    assertThat(
            console
                .sendRequest(200, "GET /substations/1/alarms?unacknowledged=true", "")
                .toString())
        .contains("bay/1");

    PointId raw = PointId.parse("raw");
    GridQuery.ReadPoint query = new GridQuery.ReadPoint(1, raw);
    substation.sendRequest(200, "POST /groups/1/updates", formatPayload(new PointUpdate(raw, 4)));
    byte[] result =
        console
            .sendRequest(200, "POST /groups/1/queries", formatPayload(query))
            .get("message_base64")
            .binaryValue();
    assertThat(query.decodeResult(result).orElseThrow().value()).isEqualTo(4);
  }

  private static void checkRefusals(ServeProcess serve) throws Exception {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(serve.tokenFile)))
        .isEqualTo("rw-------");
    serve.sendRequest(401, "GET /openapi.json", "", "Authorization", "Bearer other");
    serve.sendRequest(401, COMMANDS, COMMAND, "Authorization", "");
    for (String body :
        List.of(
            "",
            "{",
            "[]",
            "{'point': 1, 'value': 'closed'}",
            "{'point': 1, 'value': 1, 'expiry': 5}",
            "{'point': 1, 'value': 1, 'expiry_s': 601}")) {
      serve.sendRequest(400, COMMANDS, body);
    }
    serve.sendRequest(400, COMMANDS, COMMAND, KEY, "k".repeat(129));
    serve.sendRequest(413, COMMANDS, " ".repeat(512 * 1024 + 1));
    for (String path :
        List.of(
            "/substations/-1/points/1",
            "/events?groups=2",
            "/events?stream=alarms&snapshot",
            "/events?substations=1")) {
      serve.sendRequest(400, "GET " + path, "");
    }
    serve.sendRequest(400, "GET /events", "", "Last-Event-ID", "f1." + "A".repeat(100_000));
    serve.sendRequest(405, "PUT /tags", "");
    serve.sendRequest(404, "GET /substations/1/commands/3", "");
    assertThat(serve.sendRequest(200, "GET /openapi.json", "").has("paths")).isTrue();
  }

  private void checkPythonClient(ServeProcess console, ServeProcess substation) throws Exception {
    ProcessBuilder tests = python.createCommand("-m", "unittest", "discover", "../python/tests");
    tests.environment().put("GRIDCAST_TOKEN_FILE", console.tokenFile.toString());
    tests.environment().put("GRIDCAST_CONSOLE_URL", console.url);
    tests.environment().put("GRIDCAST_SUBSTATION_URL", substation.url);
    assertThat(PythonEnvironment.runProcess(tests)).containsPattern("Ran [1-9]");
  }

  private void checkPendingListsAndAcknowledgements(ServeProcess serve) throws Exception {
    String options = " --timeout 60 --dir " + directory.resolve("cell");
    serve.sendRequest(200, COMMANDS, COMMAND.replace("2001,", "2002, 'action': 'select',"));
    for (String list : List.of("commands", "selections")) {
      assertThat(new CommandRun("pending " + list + options).expectExitCode(0).getLines())
          .last()
          .asString()
          .matches(
              "substation-1\t2002\tcommand \\d+\tselect\ton\tconsole-0\t\\S+"
                  + (list.equals("commands") ? "\twaiting" : ""));
    }

    String listAlarms = "alarm list --unacknowledged --json" + options;
    List<String> alarms = new CommandRun(listAlarms).expectExitCode(0).getLines();
    Supplier<CommandRun> acknowledger = () -> new CommandRun("alarm acknowledge-list" + options);
    String input = String.join("\r\n", alarms) + "\r\n\r\n";
    CommandRun.runWithInput(input + "{}", acknowledger)
        .expectExitCode(2)
        .waitForNotice("nothing was sent");
    assertThat(new CommandRun(listAlarms).expectExitCode(0).getLines()).isEqualTo(alarms);
    String absent = "{\"substation\": 1, \"point\": \"absent\", \"occurrence\": 1}";
    CommandRun run = CommandRun.runWithInput(input + absent, acknowledger).expectExitCode(2);
    assertThat(run.waitForNotice("point=absent").getLines())
        .hasSize(alarms.size())
        .hasSizeGreaterThan(1);
    assertThat(new CommandRun(listAlarms).expectExitCode(0).getLines()).isEmpty();
  }

  private static void checkStreamLimit(ServeProcess serve) throws Exception {
    List<InputStream> bodies = new ArrayList<>();
    for (int count = 1; count <= 17; count++) {
      HttpResponse<InputStream> response = serve.openStream("/events?stream=alarms");
      bodies.add(response.body());
      assertThat(response.statusCode()).isEqualTo(count <= 16 ? 200 : 429);
    }
    serve.sendRequest(200, "GET /substations/1/points/7", "");
    for (InputStream body : bodies) {
      body.close();
    }
    FleetIT.waitUntil(() -> serve.openStream("/events?stream=alarms").statusCode() == 200);
  }

  /** Returns once the new historian has stored further events. */
  private void restartHistorian(ServeProcess serve, List<Process> historians) throws Exception {
    historians.forEach(historian -> historian.destroyForcibly().onExit().join());
    int storedCount = readStoredEvents().size();
    Path log = directory.resolve("historian.log");
    Process historian =
        python
            .createCommand(
                "../examples/historian.py",
                serve.url,
                serve.tokenFile.toString(),
                directory.resolve("history.db").toString())
            .redirectError(log.toFile())
            .start();
    historians.add(historian);
    FleetIT.waitUntil(() -> !historian.isAlive() || readStoredEvents().size() > storedCount);
    assertThat(historian.isAlive()).as(Files.readString(log)).isTrue();
  }

  /** Returns nothing before the historian has created its table. */
  private List<String> readStoredEvents() throws IOException {
    if (!Files.exists(directory.resolve("history.db"))) {
      return List.of();
    }
    Process dump =
        new ProcessBuilder("python3", "-c", DUMP_SCRIPT, directory.resolve("history.db").toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    return new String(dump.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
        .lines()
        .toList();
  }

  private static String formatPayload(Encodable message) {
    return "{'message_base64': '" + Base64.getEncoder().encodeToString(message.encode()) + "'}";
  }
}
