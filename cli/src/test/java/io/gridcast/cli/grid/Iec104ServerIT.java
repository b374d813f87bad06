package io.gridcast.cli.grid;

import static io.gridcast.cli.grid.FleetIT.waitUntil;
import static io.gridcast.cli.grid.RecordingOutstation.BREAKER;
import static io.gridcast.cli.grid.RecordingOutstation.BREAKER_COMMAND;
import static io.gridcast.cli.grid.RecordingOutstation.MEASUREMENT;
import static io.gridcast.cli.grid.RecordingOutstation.TRIP;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.cli.grid.J60870Master.Reading;
import io.gridcast.cli.grid.RecordingOutstation.State;
import io.gridcast.client.ClientRuntime;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.PointId;
import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openmuc.j60870.ASduType;
import org.openmuc.j60870.ie.IeDoubleCommand;
import org.openmuc.j60870.ie.IeDoubleCommand.DoubleCommandState;
import org.openmuc.j60870.ie.IeQualifierOfCounterInterrogation;
import org.openmuc.j60870.ie.IeTime56;
import org.openmuc.j60870.ie.InformationObject;

/** A j60870 master, the server, a cell with 2 hostile members, a gateway and an outstation. */
@Timeout(420)
class Iec104ServerIT {
  private static final int STATION = 1;

  /** A program publishes the points of substation 2. */
  private static final int PROGRAM_STATION = 1002;

  private static final int REFUSED_COMMAND = 2002;
  private static final String LIST =
      """
      IOA,Name,Type,Normal state,Feedback IOA,Select required
      100,U,M_ME_TF_1,,,
      501,Q0,M_DP_TB_1,,,
      510,TRIP,M_SP_TB_1,off,,
      2001,Q0.CMD,C_DC_NA_1,,501,yes
      2002,Q1.CMD,C_DC_NA_1,,,no
      """;

  /** By type, which is also the address: the raw value, and the number on the wire. */
  private static final Map<Integer, List<Double>> PROGRAM_VALUES =
      Map.of(
          1, List.of(1.0, 1.0),
          3, List.of(2.0, 2.0),
          5, List.of(-7.0, -7.0),
          7, List.of(16_777_217.0, 16_777_217.0),
          9, List.of(-0.5, -16_384.0),
          11, List.of(-12_500.0, -12_500.0),
          13, List.of(49.75, 49.75),
          15, List.of(-70_000.0, -70_000.0));

  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final List<Reading> readings = new CopyOnWriteArrayList<>();
  private final List<Double> expectedExecutions = new ArrayList<>();
  private LocalCell cell;
  private RecordingOutstation outstation;
  private J60870Master master;

  private record Server(Process process, int port) {}

  @AfterEach
  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.remove(resources.size() - 1).close();
    }
  }

  @Test
  void aMasterSeesAndOperatesASubstationThroughFaults() throws Exception {
    cell = addResource(HostileCell.startCell(directory.resolve("cell"), 3, 2));
    outstation = addResource(new RecordingOutstation());
    importList(1, LIST);
    Process gateway = startGateway();
    Server server = startServer(0);
    master = connectMaster(server);
    HostileCell.waitForLies(cell);
    waitUntil(() -> outstation.listStates(MEASUREMENT).size() > 1 && isReportGood());
    checkNewList();
    checkRefusals(server);
    followAlarmAndOperate();

    long rebuildCount = HostileCell.getReplica(cell, 0).committed().rebuildCount();
    cell.getHosts().get(0).getAdminClient().orderRebuild(0, 0, true);
    do {
      followAlarmAndOperate();
    } while (!HostileCell.getReplica(cell, 0).isRebuiltSince(rebuildCount));

    Host.stopHosts(cell.getHosts().subList(1, 3));
    followAlarmAndOperate();
    InformationObject lastExecute = followAlarmAndOperate();

    server.process().destroyForcibly().waitFor();
    master = connectMaster(startServer(1));
    // Another server of another console knows the copy, and answers like the first.
    assertThat(master.sendRequest(ASduType.C_DC_TA_1, STATION, lastExecute)).isTrue();
    master.takeTermination();
    followAlarmAndOperate();
    HostileCell.waitForLies(cell);

    checkLostGroup(gateway);
    checkNewHistory();
    assertThat(outstation.executions).isEqualTo(expectedExecutions);
    checkReadings();
  }

  /** A list that is imported while the master is connected adds a common address. */
  private void checkNewList() throws Exception {
    StringBuilder list = new StringBuilder("IOA,Name,Type\n");
    try (ClientRuntime runtime = ClientRuntime.start()) {
      GridClient program =
          new GridClient(
              runtime.connect(cell.getDeployment().getClientBundle(ClientId.ofSubstation(2)), 0),
              FleetIT.OPTIONS);
      PROGRAM_VALUES.forEach(
          (type, values) -> {
            list.append("%d,P%d,%d\n".formatted(type, type, type));
            program.publishPoint(PointId.ofNumber(type), values.get(0)).join();
          });
    }
    importList(2, list.toString());
    waitUntil(() -> PROGRAM_VALUES.keySet().stream().allMatch(this::isProgramPointGood));
    master.interrogateStation(PROGRAM_STATION);
    InformationObject counters =
        new InformationObject(0, new IeQualifierOfCounterInterrogation(5, 0));
    assertThat(master.sendRequest(ASduType.C_CI_NA_1, PROGRAM_STATION, counters)).isTrue();
    master.takeTermination();
    PROGRAM_VALUES.forEach(
        (type, values) ->
            assertThat(master.getReading(PROGRAM_STATION, type))
                .extracting(Reading::typeId, Reading::value)
                .containsExactly(type, values.get(1)));
  }

  private void checkRefusals(Server server) throws Exception {
    assertThat(sendCommand(createCommand(BREAKER_COMMAND, 1, false))).as("no select").isFalse();
    assertThat(sendCommand(createCommand(REFUSED_COMMAND, 1, false))).as("outstation").isFalse();
    runCommand("tag set --substation 1 Q0 --reason crew");
    assertThat(sendCommand(createCommand(BREAKER_COMMAND, 1, true))).as("tagged").isFalse();
    runCommand("tag clear --substation 1 Q0 --reason crew");
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket.getOutputStream().write(new byte[] {0x68, 1, 0});
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(outstation.executions).isEmpty();
  }

  /** Returns the execute. */
  private InformationObject followAlarmAndOperate() throws Exception {
    waitUntil(this::isReportGood);
    for (int value : List.of(1, 0)) {
      outstation.setTrip(value);
      waitUntil(() -> master.getReading(STATION, TRIP).value() == value);
      State state = outstation.listStates(TRIP).get(outstation.listStates(TRIP).size() - 1);
      assertThat(readings)
          .anyMatch(
              reading ->
                  reading.address() == TRIP
                      && reading.value() == value
                      && reading.timeMillis() == state.sinceMillis());
    }
    double position = 1 + expectedExecutions.size() % 2;
    assertThat(sendCommand(createCommand(BREAKER_COMMAND, position, true))).as("select").isTrue();
    InformationObject execute = createCommand(BREAKER_COMMAND, position, false);
    assertThat(sendCommand(execute)).as("execute").isTrue();
    expectedExecutions.add(position);
    assertThat(outstation.executions).isEqualTo(expectedExecutions);
    master.takeTermination();
    waitUntil(() -> isGood(BREAKER) && master.getReading(STATION, BREAKER).value() == position);
    return execute;
  }

  /** The breaker moves while nothing can report that, so its old position must not return. */
  private void checkLostGroup(Process gateway) throws Exception {
    Host.stopHosts(cell.getHosts());
    waitUntil(() -> !isGood(BREAKER) && !isProgramPointGood(13));
    gateway.destroyForcibly().waitFor();
    int readingCount = readings.size();
    outstation.setBreaker(3);
    for (Host host : cell.getHosts()) {
      host.start();
    }
    waitUntil(() -> isProgramPointGood(13));
    master.interrogateStation(STATION);
    assertThat(readings.stream().skip(readingCount))
        .filteredOn(reading -> reading.commonAddress() == STATION)
        .isNotEmpty()
        .noneMatch(Reading::isGood);
  }

  /** A format withdraws each value and list, and the same master sees only the new ones as good. */
  private void checkNewHistory() throws Exception {
    resources.remove(cell);
    cell.close();
    waitUntil(() -> !isProgramPointGood(13));
    int readingCount = readings.size();
    for (HostBundle host : cell.getDeployment().getHostBundles()) {
      FileTrees.deleteTree(host.getStateDirectory());
      Host.formatHost(host);
    }
    cell =
        addResource(
            LocalCell.start(cell.getDeployment(), LaunchOptions.DEFAULT, Isolation.createLocal()));
    importList(2, "IOA,Name,Type\n1,P1,1\n13,P13,13\n");
    runCommand("publish --substation 2 P1 1");
    waitUntil(() -> isProgramPointGood(1));
    master.interrogateStation(PROGRAM_STATION);
    assertThat(readings.stream().skip(readingCount).filter(Reading::isGood).map(Reading::address))
        .containsOnly(1);
  }

  /** Each good value is one that the point has had, and none follows a later one. */
  private void checkReadings() {
    Map<Integer, Integer> stateIndexes = new HashMap<>();
    for (Reading reading : readings.stream().filter(Reading::isGood).toList()) {
      if (reading.commonAddress() == PROGRAM_STATION) {
        assertThat(reading.value()).isEqualTo(PROGRAM_VALUES.get(reading.address()).get(1));
        continue;
      }
      List<State> states = outstation.listStates(reading.address());
      int index = stateIndexes.getOrDefault(reading.address(), 0);
      while (index < states.size() && states.get(index).value() != reading.value()) {
        index++;
      }
      assertThat(index).as("%s in %s", reading, states).isLessThan(states.size());
      stateIndexes.put(reading.address(), index);
    }
    assertThat(stateIndexes).containsOnlyKeys(MEASUREMENT, BREAKER, TRIP);
  }

  /** A spontaneous value is good once the gateway's connection has settled. */
  private boolean isReportGood() {
    Reading reading = master.getReading(STATION, MEASUREMENT);
    int sampleCount = outstation.listStates(MEASUREMENT).size();
    return reading.isGood() && reading.timeMillis() != 0 && reading.value() >= sampleCount - 1;
  }

  private boolean isGood(int address) {
    return master.getReading(STATION, address).isGood();
  }

  private boolean isProgramPointGood(int address) {
    return master.getReading(PROGRAM_STATION, address).isGood();
  }

  private boolean sendCommand(InformationObject command) throws Exception {
    return master.sendRequest(ASduType.C_DC_TA_1, STATION, command);
  }

  private static InformationObject createCommand(int address, double position, boolean isSelect) {
    return new InformationObject(
        address,
        new IeDoubleCommand(DoubleCommandState.getInstance((int) position), 0, isSelect),
        new IeTime56(System.currentTimeMillis(), J60870Master.UTC, false));
  }

  private J60870Master connectMaster(Server server) throws Exception {
    J60870Master connected = addResource(new J60870Master(server.port(), readings::add));
    connected.interrogateStation(STATION);
    return connected;
  }

  private Server startServer(int console) throws Exception {
    Path log = directory.resolve("server-" + console + ".log");
    Process process =
        startProcess(
            "iec104-server --listen 127.0.0.1:0 --enable-commands --common-address 2=1002 --expiry 60 --select-timeout 120 --t1 60 --console "
                + console,
            log);
    assertThat(process.inputReader().readLine()).as(Files.readString(log)).isEqualTo("ready");
    Pattern address = Pattern.compile("at 127.0.0.1:([0-9]+)");
    waitUntil(() -> address.matcher(Files.readString(log)).find());
    Matcher matcher = address.matcher(Files.readString(log));
    assertThat(matcher.find()).isTrue();
    return new Server(process, Integer.parseInt(matcher.group(1)));
  }

  private Process startGateway() throws IOException {
    return startProcess(
        "gateway --substation 1 --time-tagged-commands --time-tag-window 60 --confirmation-timeout 60 --outstation 127.0.0.1:"
            + outstation.getPort(),
        directory.resolve("gateway.log"));
  }

  private Process startProcess(String commandLine, Path log) throws IOException {
    String[] arguments =
        (commandLine + " --timeout 60 --dir " + directory.resolve("cell")).split(" ");
    Process process = ServeProcess.createCommand(arguments).redirectError(log.toFile()).start();
    resources.add(
        () -> {
          process.destroyForcibly().waitFor();
          System.out.print(Files.readString(log));
        });
    return process;
  }

  private void importList(int substation, String text) throws Exception {
    Path file = Files.writeString(directory.resolve("points.csv"), text);
    runCommand("point import --substation " + substation + " " + file);
  }

  private void runCommand(String commandLine) throws Exception {
    new CommandRun(commandLine + " --timeout 60 --dir " + directory.resolve("cell"))
        .expectExitCode(0);
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }
}
