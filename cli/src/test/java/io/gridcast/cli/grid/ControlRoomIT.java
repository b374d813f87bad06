package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandState;
import io.gridcast.host.LocalCell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tags, the alarm list and a read-only console, on a cell with two groups. */
@Timeout(240)
class ControlRoomIT {
  @TempDir Path directory;

  @Test
  void consolesShareTagsAndAlarms() throws Exception {
    try (LocalCell cell = LocalCell.startNew(directory.resolve("cell"), 2, Duration.ofMinutes(2))) {
      checkTagsThroughGateway();
      checkStoppedCommand(cell);
      checkAlarmList();
      checkReadOnlyConsole();
      checkFailedGroup(cell);
    }
  }

  private void checkTagsThroughGateway() throws Exception {
    runCommand(0, "command --substation 1 2020 on --expiry 600 --operator ana");
    runCommand(0, "command --substation 1 2001 off --type double --expiry 600");
    runCommand(0, "cancel --substation 1 2 --operator ben");
    assertThat(runCommand(0, "tag set --substation 1 2020 --reason crew").getLines().get(0))
        .contains("stopped: 1");
    assertThat(runCommand(2, "command --substation 1 2020 on --select-before-operate").getErrors())
        .contains("tagged: crew");
    assertThat(runCommand(0, "tag list --json").getLines())
        .singleElement()
        .asString()
        .contains("\"group\":1", "\"reason\":\"crew\"");
    try (CommandRun outstation = OutstationCommandTest.startOutstation();
        CommandRun gateway =
            startCommand(
                "gateway --substation 1 --confirmations single --allow-late-commands --outstation 127.0.0.1:"
                    + OutstationCommandTest.getPort(outstation))) {
      gateway
          .waitForNotice("not sent: the point is tagged: crew")
          .waitForNotice("not sent: cancelled by ben")
          .waitForNotice("interrogation complete");
      runCommand(0, "tag clear --substation 1 2020 --reason crew");
      runCommand(0, "command --substation 1 2020 on --wait --expiry 60");
      assertThat(outstation.getErrors()).containsOnlyOnce("execute:");
      checkHttpExample();
    }
    assertThat(runCommand(0, "read --substation 1 --history").getLines().get(0))
        .contains("\"operator\":\"ana\"");
  }

  private void checkHttpExample() throws Exception {
    Matcher example =
        Pattern.compile("api '?substations/1/commands.* -d '(.*)'")
            .matcher(Files.readString(Path.of("../docs/reference/http.md")));
    assertThat(example.find()).isTrue();
    try (ServeProcess serve = new ServeProcess(directory, "--console=0")) {
      JsonNode receipt = serve.sendRequest(200, "POST /substations/1/commands", example.group(1));
      String read = "GET /substations/1/commands/" + receipt.get("command");
      FleetIT.waitUntil(() -> serve.sendRequest(200, read, "").has("status"));
      assertThat(serve.sendRequest(200, read, "").get("status").asText()).isEqualTo("succeeded");
    }
  }

  private void checkStoppedCommand(LocalCell cell) throws Exception {
    assertThat(runCommand(2, "tag set --substation 2 2001,2002 --reason crew").getErrors())
        .contains("is a list");
    assertThat(runCommand(2, "tag set --substation 2 2001-2003 --reason crew").getErrors())
        .contains("is a list or range");
    runCommand(2, "tag set --substation 2 2001/2002 --reason crew");
    runCommand(0, "tag set --substation 2 52-1 --reason crew --exact-name");
    runCommand(0, "tag clear --substation 2 52-1 --reason crew");
    try (CommandRun command = startCommand("command --substation 2 9 on --expiry 20 --wait")) {
      FleetIT.waitUntil(() -> !command.getLines().isEmpty());
      runCommand(0, "tag set --substation 2 9 --reason crew");
      command.waitForNotice(
          "is stopped, unless the substation acts without a claim: the point is tagged: crew");
      ClientBundle bundle = cell.getDeployment().getClientBundle(ClientId.ofSubstation(2));
      try (ClientRuntime runtime = ClientRuntime.start()) {
        GridClient substation = new GridClient(runtime.connect(bundle, 0));
        CommandState state = substation.readCommand(2, 1).join().orElseThrow();
        substation.submitUpdate(new CommandClaim(state.issued())).join();
      }
      assertThat(command.expectExitCode(1).getErrors())
          .contains("status=failed: the point is tagged: crew");
    }
  }

  private void checkAlarmList() throws Exception {
    for (int substation : List.of(2, 2, 3)) {
      runCommand(0, "publish trip 1 --alarm --substation " + substation);
    }
    runCommand(1, "alarm acknowledge --substation 2 trip --occurrence 1");
    assertThat(listTrips("--unacknowledged")).hasSize(2);
    runCommand(0, "alarm acknowledge --substation 2 trip");
    runCommand(0, "alarm shelve --substation 3 trip");
    assertThat(listTrips("--unacknowledged")).isEmpty();
    assertThat(listTrips("--json"))
        .satisfiesExactly(
            line -> assertThat(line).contains("\"group\":0", "\"acknowledged\":true"),
            line -> assertThat(line).contains("\"group\":1", "\"shelved\":true"));
    runCommand(0, "alarm unshelve --substation 3 trip");
    assertThat(listTrips("--unacknowledged")).hasSize(1);
  }

  private void checkReadOnlyConsole() throws Exception {
    for (String option : List.of(" --read-only", "")) {
      runCommand(0, "client add --console 5" + option);
      for (String change :
          List.of(
              "command --substation 3 7 on",
              "alarm acknowledge --substation 3 trip",
              "publish --message text")) {
        assertThat(runCommand(2, change + " --console 5").getErrors()).contains("read-only");
      }
      assertThat(listTrips("--console 5")).hasSize(2);
    }
    runCommand(0, "client add --console 5 --no-read-only");
    runCommand(0, "command --substation 3 7 on --console 5");
  }

  private void checkFailedGroup(LocalCell cell) throws Exception {
    ClientBundle administrator =
        cell.getDeployment().getClientBundle(new ClientId(Role.ADMINISTRATOR, 0));
    try (ClientRuntime runtime = ClientRuntime.start()) {
      runtime.connect(administrator, 0).revoke(ClientId.ofConsole(0), 1).join();
    }
    CommandRun list = runCommand(2, "alarm list");
    assertThat(list.getErrors()).contains("lacks groups=[0]");
    assertThat(list.getLines()).anyMatch(line -> line.startsWith("substation-3\ttrip"));
  }

  private List<String> listTrips(String options) throws Exception {
    return runCommand(0, "alarm list " + options).getLines().stream()
        .filter(line -> line.contains("trip"))
        .toList();
  }

  private CommandRun runCommand(int expectedCode, String commandLine) throws Exception {
    return startCommand(commandLine).expectExitCode(expectedCode);
  }

  private CommandRun startCommand(String commandLine) {
    String timeout = commandLine.startsWith("client ") ? "" : " --timeout 60";
    return new CommandRun(commandLine + timeout, "--dir", directory.resolve("cell").toString());
  }
}
