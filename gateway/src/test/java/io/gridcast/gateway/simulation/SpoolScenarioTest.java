package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.GatewayOption.SINGLE_CONFIRMATIONS;
import static io.gridcast.gateway.simulation.SimulatedSubstation.STATUS;
import static io.gridcast.grid.message.Command.Action.CANCEL;
import static io.gridcast.grid.message.Command.Action.SELECT;
import static io.gridcast.grid.message.CommandResult.Status.SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.outstation.Equipment.Decision;
import io.gridcast.gateway.outstation.Equipment.Response;
import io.gridcast.gateway.process.DirectorySpool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Frames outlive a stop in the spool, and a full or damaged spool loses none in silence. */
class SpoolScenarioTest extends ScenarioFixture {
  @TempDir Path spoolDirectory;

  /** bug-stop-drops-late-alarms. */
  @Test
  void restartCommitsAlarmsOfStopDuringOutage() throws IOException {
    spoolPulseInDirectory();
    standby.startProcess();
    expectAlarms(STATUS, "");
    primary.startProcess();
    expectAlarms(STATUS, "1? 0?");
    assertThat(listLogFiles()).isEmpty();
  }

  @Test
  void logThatReturnsFromBackupRaisesNoAlarmAgain() throws IOException {
    Path logFile = spoolPulseInDirectory();
    byte[] content = Files.readAllBytes(logFile);
    startPrimary();
    stopPrimary();
    Files.write(logFile, content);
    startPrimary();
    expectAlarms(STATUS, "1? 0?");
  }

  @Test
  void logOutlivesFormatOfCell() throws IOException {
    spoolPulseInDirectory();
    simulation.group.formatState();
    startPrimary();
    expectAlarms(STATUS, "1? 0?");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedLogIsReportedAndKeptAndPreventsConnection(boolean isTruncated) throws IOException {
    Path logFile = spoolPulseInDirectory();
    byte[] content = Files.readAllBytes(logFile);
    byte[] damaged = content.clone();
    damaged[damaged.length / 2] ^= 1;
    Files.write(logFile, isTruncated ? new byte[0] : damaged);
    primary.startProcess();
    advanceTime(60_000);
    assertThat(primary.logLines).anyMatch(line -> line.contains(logFile + " is damaged"));
    assertThat(substation.startedLinks).hasSize(1);
    assertThat(logFile).exists();

    Files.write(logFile, content);
    waitUntil(primary::isConnected, 10_000);
    expectAlarms(STATUS, "1? 0?");
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "IO_ERROR"})
  void gatewayWithUnusableSpoolLeavesEventsToOtherGateway(SimulatedSpool.Fault fault) {
    createSimulation(BUFFERED);
    primary.spool.fault = fault;
    reportValues(STATUS, 1, 0);
    primary.startProcess();
    advanceTime(30_000);
    assertThat(primary.logLines).anyMatch(line -> line.contains("the spool is unusable"));
    assertThat(substation.startedLinks).isEmpty();
    standby.startProcess();
    expectAlarms(STATUS, "1 0");
  }

  @Test
  void standbyWithUnusableSpoolFailsNoCommand() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
    standby.spool.fault = SimulatedSpool.Fault.IO_ERROR;
    standby.startProcess();
    advanceTime(10_000);
    scriptDecisions(new Decision(Response.POSITIVE, 5000));
    long first = sendCommand(SELECT);
    assertThat(runCommand(CANCEL)).isEqualTo(SUCCEEDED);
    assertThat(awaitResult(first).status()).isEqualTo(SUCCEEDED);
  }

  @Test
  void gatewayThatCannotRecordCommandsLosesLease() {
    startSettledGateway(BUFFERED, SINGLE_CONFIRMATIONS);
    startStandby();
    primary.spool.fault = SimulatedSpool.Fault.IO_ERROR;
    runCommand(SELECT);
    waitUntil(standby::isConnected, 5000);
    assertThat(runCommand(SELECT)).isEqualTo(SUCCEEDED);
  }

  @Test
  void keepsLogInMemoryUntilSpoolOrGroupTakesIt() {
    startSettledGateway(UNBUFFERED);
    primary.spool.fault = SimulatedSpool.Fault.IO_ERROR;
    primary.uplink.setOutage(30_000);
    reportValues(STATUS, 1, 0);
    advanceTime(40_000);
    expectAlarms(STATUS, "1? 0?");
  }

  @Test
  void stopWithoutSpoolAndGroupLogsEachAlarm() {
    startSettledGateway(UNBUFFERED);
    primary.spool.fault = SimulatedSpool.Fault.IO_ERROR;
    stopDuringOutageWithPulse();
    assertThat(primary.logLines)
        .anyMatch(line -> line.contains("point=500 value=1.0, point=500 value=0.0"));
  }

  /** Returns the log's file. */
  private Path spoolPulseInDirectory() throws IOException {
    createSimulation(UNBUFFERED);
    primary.spoolPort = new DirectorySpool(spoolDirectory, primary.logLines::add);
    startPrimary();
    stopDuringOutageWithPulse();
    assertThat(listLogFiles()).hasSize(1);
    return listLogFiles().get(0);
  }

  private void stopDuringOutageWithPulse() {
    primary.uplink.setOutage(25_000);
    reportValues(STATUS, 1, 0);
    advanceTime(1000);
    stopPrimary();
    waitUntil(primary.uplink::isUp, 25_000);
  }

  private List<Path> listLogFiles() throws IOException {
    try (Stream<Path> files = Files.list(spoolDirectory)) {
      return files.filter(file -> file.toString().endsWith(".log")).toList();
    }
  }
}
