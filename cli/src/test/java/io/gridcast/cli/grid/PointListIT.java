package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.gateway.J60870Outstation;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.client.PointListClient;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.ASduType;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.ie.IeBinaryCounterReading;
import org.openmuc.j60870.ie.IeDoubleCommand;
import org.openmuc.j60870.ie.IeDoublePointWithQuality;
import org.openmuc.j60870.ie.IeNormalizedValue;
import org.openmuc.j60870.ie.IeQualifierOfCounterInterrogation;
import org.openmuc.j60870.ie.IeQuality;
import org.openmuc.j60870.ie.IeRegulatingStepCommand;
import org.openmuc.j60870.ie.IeScaledValue;
import org.openmuc.j60870.ie.IeShortFloat;
import org.openmuc.j60870.ie.IeSinglePointWithQuality;
import org.openmuc.j60870.ie.InformationElement;

/** Commissions a substation from {@code examples/points.csv}, against an outstation on j60870. */
@Timeout(240)
class PointListIT {
  private static final String EXAMPLE = "../examples/points.csv";
  private static final IeQuality GOOD = new IeQuality(false, false, false, false, false);

  @TempDir Path directory;
  private J60870Outstation outstation;

  @Test
  void commissionsASubstationFromItsList() throws Exception {
    try (LocalCell cell = LocalCell.startNew(directory.resolve("cell"), 2, Duration.ofMinutes(2));
        J60870Outstation device = new J60870Outstation()) {
      outstation = device;
      checkImport(cell);
      int metricsPort = Ports.findFreeRange(1);
      try (CommandRun gateway =
          new CommandRun(
              "gateways " + writeConfiguration() + " --metrics 127.0.0.1:" + metricsPort)) {
        confirmCommand(ASduType.C_CS_NA_1, 0);
        answerInterrogation();
        gateway.waitForNotice("interrogation complete");
        checkCounters();
        checkMetrics(metricsPort);
        checkAlarms();
        checkCommands();
        checkTags();
      }
      new CommandRun("group move --group 1 --shard 0 --dir " + directory.resolve("cell"))
          .expectExitCode(0);
      checkHttp();
      assertThat(runCommand(0, "read --history").getLines().get(0))
          .contains("\"type\":\"point_list\"", "\"operator\":\"ana\"", "administrator-0");
    }
  }

  private void checkImport(LocalCell cell) throws Exception {
    assertThat(runCommand(0, "point import --dry-run " + EXAMPLE).getLines())
        .contains("add 101 BB1.U");
    assertThat(runCommand(0, "point list").getLines()).isEmpty();
    assertThat(runCommand(2, "point import --console 0 " + EXAMPLE).getErrors())
        .contains("may not change");
    BlockingQueue<PointListClient.Snapshot> lists = new LinkedBlockingQueue<>();
    try (ClientRuntime runtime = ClientRuntime.start()) {
      ClientBundle bundle = cell.getDeployment().getClientBundle(ClientId.ofConsole(0));
      new PointListClient(new GridClient(runtime.connect(bundle, 1)))
          .followPointLists(Set.of(1), lists::add);
      assertThat(lists.take().revision()).isZero();
      runCommand(0, "point import --operator ana " + EXAMPLE);
      assertThat(lists.take().list().getPointCount()).isEqualTo(14);
    }
    assertThat(runCommand(0, "point list --json").getLines().get(0))
        .contains("\"point\":101,\"name\":\"BB1.U\"");
    Path export = directory.resolve("export.csv");
    runCommand(0, "point export " + export);
    new CommandRun("point permit --console 0 --dir " + directory.resolve("cell")).expectExitCode(0);
    assertThat(runCommand(0, "point import --console 0 " + export).getLines())
        .containsExactly(
            "revision 2 is in force: substation-1 has 14 points (0 added, 0 changed, 0 removed)");
  }

  /** Nothing listens for the second gateway. */
  private Path writeConfiguration() throws IOException {
    String text =
        """
    dir = "cell"
    timeout = 60
    confirmations = "single"
    confirmation_timeout = 60
    allow_late_commands = true
    [[gateway]]
    substation = 1
    outstation = "127.0.0.1:%s"
    common_address = %s
    counter_interval = 3600
    clock_interval = 3600
    [[gateway]]
    substation = 2
    outstation = "127.0.0.1:1"
    """;
    return Files.writeString(
        directory.resolve("gateways.toml"),
        text.formatted(outstation.getPort(), J60870Outstation.COMMON_ADDRESS));
  }

  private void checkCounters() throws Exception {
    IeQualifierOfCounterInterrogation qualifier =
        (IeQualifierOfCounterInterrogation) confirmCommand(ASduType.C_CI_NA_1, 0);
    assertThat(List.of(qualifier.getRequest(), qualifier.getFreeze())).containsExactly(5, 0);
    outstation.sendPoint(
        ASduType.M_IT_NA_1,
        CauseOfTransmission.REQUESTED_BY_GENERAL_COUNTER,
        141,
        new IeBinaryCounterReading(1234, 0));
    waitForLine("read", "141\t12340 kWh\tgood");
  }

  private static void checkMetrics(int port) throws IOException {
    try (InputStream body =
        URI.create("http://127.0.0.1:" + port + "/metrics")
            .toURL()
            .openConnection(Proxy.NO_PROXY)
            .getInputStream()) {
      assertThat(new String(body.readAllBytes(), StandardCharsets.UTF_8))
          .contains(
              "gridcast_gateway_outstation_connected{substation=\"1\"} 1",
              "gridcast_gateway_outstation_connected{substation=\"2\"} 0");
    }
  }

  private void answerInterrogation() throws Exception {
    ASdu request = outstation.takeInterrogation();
    CauseOfTransmission cause = CauseOfTransmission.INTERROGATED_BY_STATION;
    outstation.sendResponse(request, CauseOfTransmission.ACTIVATION_CON, false);
    outstation.sendPoint(ASduType.M_ME_NB_1, cause, 101, new IeScaledValue(11_520), GOOD);
    outstation.sendPoint(ASduType.M_ME_NA_1, cause, 111, new IeNormalizedValue(0.5), GOOD);
    outstation.sendPoint(ASduType.M_ME_NB_1, cause, 121, new IeScaledValue(1020), GOOD);
    outstation.sendPoint(ASduType.M_DP_NA_1, cause, 501, createPosition(true));
    outstation.sendPoint(ASduType.M_SP_NA_1, cause, 511, createContact(true));
    outstation.sendResponse(request, CauseOfTransmission.ACTIVATION_TERMINATION, false);
    waitForLine("read", "511\ton\tgood\tDC.OK");
    for (String line :
        List.of(
            "101\t115.2 kV\tgood\tBB1.U", "111\t300 A\tgood\tF01.I", "121\t62 °C\tgood\tT1.OIL")) {
      waitForLine("read", line);
    }
    assertThat(runCommand(0, "read BB1.U --json").getLines().get(0))
        .contains("\"value\":115.2,", "\"unit\":\"kV\"", "\"raw_value\":11520");
    // Until the connection has settled, a report may be a replay, and ends no alarm.
    GridQuery.ReadGatewayLease query = new GridQuery.ReadGatewayLease(1);
    try (ClientRuntime runtime = ClientRuntime.start()) {
      GridClient grid =
          new GridClient(
              runtime.connect(
                  Deployment.openClientBundle(directory.resolve("cell"), ClientId.ofConsole(0)),
                  1));
      FleetIT.waitUntil(() -> grid.submitQuery(query).join().value().missingHeartbeatCount() == 0);
    }
  }

  private void checkAlarms() throws Exception {
    reportPoint(ASduType.M_ME_NB_1, 101, new IeScaledValue(11_530), GOOD);
    reportPoint(ASduType.M_ME_NB_1, 101, new IeScaledValue(12_500), GOOD);
    reportPoint(ASduType.M_ME_NC_1, 102, new IeShortFloat(48.7f), GOOD);
    reportPoint(ASduType.M_SP_NA_1, 511, createContact(false));
    waitForLine("alarm list", "\toff\tactive,unacknowledged");
    assertThat(String.join("\n", runCommand(0, "alarm list").getLines()))
        .contains(
            "125 kV\tactive,unacknowledged,high_high,priority=2\tBB1.U",
            "48.7 Hz\tactive,unacknowledged,low_low");
    reportPoint(ASduType.M_ME_NB_1, 101, new IeScaledValue(11_500), GOOD);
    reportPoint(ASduType.M_SP_NA_1, 511, createContact(true));
    waitForLine("alarm list", "\toff\tinactive");
    assertThat(runCommand(0, "alarm acknowledge BB1.U").getLines().get(0))
        .contains("occurrence 1", "\tinactive,acknowledged");
    assertThat(
            runCommand(0, "watch --console 0 --stream alarms --from oldest --point DC.OK --count 2")
                .getLines())
        .satisfiesExactly(
            line -> assertThat(line).contains("\"point\":511", "\"active\":true"),
            line -> assertThat(line).contains("\"point\":511", "\"active\":false"));
  }

  private void checkCommands() throws Exception {
    try (CommandRun command = startCommand("command F01.Q0.CMD off --expiry 60")) {
      for (boolean isSelect : List.of(true, false)) {
        IeDoubleCommand element = (IeDoubleCommand) confirmCommand(ASduType.C_DC_NA_1, 2001);
        assertThat(List.of(element.isSelect(), element.getQualifier(), element.getCommandState()))
            .containsExactly(isSelect, 1, IeDoubleCommand.DoubleCommandState.OFF);
      }
      reportPoint(ASduType.M_DP_NA_1, 501, createPosition(false));
      command.expectExitCode(0);
    }
    try (CommandRun command = startCommand("command T1.TAP.CMD raise --wait --expiry 60")) {
      IeRegulatingStepCommand element =
          (IeRegulatingStepCommand) confirmCommand(ASduType.C_RC_NA_1, 2101);
      assertThat(List.of(element.getQualifier(), element.getCommandState()))
          .containsExactly(2, IeRegulatingStepCommand.StepCommandState.NEXT_STEP_HIGHER);
      command.expectExitCode(0);
    }
    assertThat(runCommand(2, "command SVC.QSET 9999").getErrors()).contains("at most 25 Mvar");
    try (CommandRun command = startCommand("command T1.USET 115.5 --wait --expiry 60")) {
      assertThat(((IeScaledValue) confirmCommand(ASduType.C_SE_NB_1, 2201)).getUnnormalizedValue())
          .isEqualTo(11_550);
      command.expectExitCode(0);
    }
  }

  private void checkTags() throws Exception {
    assertThat(runCommand(2, "tag set 20001 --reason crew").getErrors())
        .contains("not in the point list");
    assertThat(runCommand(0, "tag set F01.Q0 --reason crew").getLines())
        .contains("it blocks commands=[2001]");
    assertThat(runCommand(2, "command 2001 on --type double").getErrors()).contains("tagged: crew");
    for (String change : List.of("point remove --dry-run", "point remove")) {
      assertThat(runCommand(2, change).getErrors()).contains("point=501 is tagged");
    }
  }

  private void checkHttp() throws Exception {
    try (ServeProcess serve = new ServeProcess(directory, "--console=0")) {
      assertThat(
              serve
                  .sendRequest(200, "GET /substations/1/points/T1.OIL", "")
                  .get("value")
                  .asDouble())
          .isEqualTo(62);
      assertThat(serve.sendRequest(200, "GET /substations/1/point-list", "").get("entries"))
          .hasSize(14);
      String body = "{\"point\": \"F01.Q0.CMD\", \"value\": \"on\", \"action\": \"select\"}";
      assertThat(serve.sendRequest(409, "POST /substations/1/commands", body).toString())
          .contains("tagged: crew");
    }
  }

  private InformationElement confirmCommand(ASduType expectedType, int expectedAddress)
      throws Exception {
    ASdu request = outstation.takeCommand();
    assertThat(request.getTypeIdentification()).isEqualTo(expectedType);
    assertThat(request.getInformationObjects()[0].getInformationObjectAddress())
        .isEqualTo(expectedAddress);
    outstation.sendResponse(request, CauseOfTransmission.ACTIVATION_CON, false);
    return request.getInformationObjects()[0].getInformationElements()[0][0];
  }

  private void reportPoint(ASduType type, int address, InformationElement... elements)
      throws IOException {
    outstation.sendPoint(type, CauseOfTransmission.SPONTANEOUS, address, elements);
  }

  private static InformationElement createContact(boolean isOn) {
    return new IeSinglePointWithQuality(isOn, false, false, false, false);
  }

  private static InformationElement createPosition(boolean isOn) {
    return new IeDoublePointWithQuality(
        isOn
            ? IeDoublePointWithQuality.DoublePointInformation.ON
            : IeDoublePointWithQuality.DoublePointInformation.OFF,
        false,
        false,
        false,
        false);
  }

  private void waitForLine(String commandLine, String expectedText) throws Exception {
    while (runCommand(0, commandLine).getLines().stream()
        .noneMatch(line -> line.contains(expectedText))) {
      Thread.sleep(100);
    }
  }

  private CommandRun runCommand(int expectedCode, String commandLine) throws Exception {
    return startCommand(commandLine).expectExitCode(expectedCode);
  }

  private CommandRun startCommand(String commandLine) {
    return new CommandRun(
        commandLine + " --substation 1 --timeout 60",
        "--dir",
        directory.resolve("cell").toString());
  }
}
