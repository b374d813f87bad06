package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.SimulatedSubstation.ACCEPTANCE;
import static io.gridcast.gateway.simulation.SimulatedSubstation.BREAKER;
import static io.gridcast.gateway.simulation.SimulatedSubstation.BREAKER_COMMAND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.outstation.Equipment.Decision;
import io.gridcast.gateway.outstation.OutstationVariant;
import io.gridcast.gateway.outstation.OutstationVariant.EventBuffer;
import io.gridcast.gateway.outstation.PointValue;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.SwitchState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The steps of a scenario on simulated time. Every scenario must also pass the oracles. */
abstract class ScenarioFixture {
  static final OutstationVariant BUFFERED = OutstationVariant.DEFAULT;
  static final OutstationVariant UNBUFFERED = BUFFERED.withEventBuffer(EventBuffer.NONE);
  static final OutstationVariant PER_GATEWAY = BUFFERED.withEventBuffer(EventBuffer.PER_GATEWAY);
  static final long UNLIMITED_MILLIS = 1_000_000_000;

  /** Enough for a connection that follows a clean close to settle and be interrogated. */
  static final int CLEAN_SETTLING_MILLIS = 8000;

  static final int UNCLEAN_SETTLING_MILLIS = 48_000;

  /** Over t2, after which every committed frame is acknowledged. */
  static final int ACKNOWLEDGEMENT_MILLIS = 11_000;

  Simulation simulation;
  SimulatedSubstation substation;
  SimulatedGateway primary;
  SimulatedGateway standby;

  @RegisterExtension
  final AfterEachCallback traceWriter =
      context -> {
        if (context.getExecutionException().isPresent()) {
          String name = "gateway-" + context.getRequiredTestMethod().getName() + ".txt";
          System.out.println(
              "trace: " + Files.write(Path.of("target", name), simulation.findings.formatTrace()));
        }
      };

  @AfterEach
  void checkOracles() {
    simulation.checkFinalState();
    assertThat(simulation.findings.getFailures()).isEmpty();
  }

  void createSimulation(OutstationVariant variant, GatewayOption... options) {
    simulation = new Simulation(new Random(1), variant, Set.of(options));
    substation = simulation.substation;
    primary = simulation.gateways.get(0);
    standby = simulation.gateways.get(1);
  }

  void startSettledGateway(OutstationVariant variant, GatewayOption... options) {
    createSimulation(variant, options);
    startPrimary();
  }

  void startPrimary() {
    primary.startProcess();
    advanceTime(CLEAN_SETTLING_MILLIS);
    waitUntil(() -> isGood(BREAKER), 30_000);
  }

  void startStandby() {
    standby.startProcess();
    advanceTime(5000);
    assertThat(standby.logLines).anyMatch(line -> line.contains("standing by"));
  }

  /** Stops the primary, and returns once the standby has started data transfer. */
  void switchToStandby() {
    startStandby();
    primary.requestStop();
    waitUntil(standby::isConnected, 2000);
  }

  void stopPrimary() {
    primary.requestStop();
    waitUntil(() -> !primary.isRunning(), 5000);
  }

  /** Resets the primary's connection, and returns once the next has started data transfer. */
  void resetConnection() {
    primary.socket.resetConnection();
    waitUntil(primary::isConnected, 10_000);
  }

  void reconnectAfterAcknowledgement() {
    advanceTime(ACKNOWLEDGEMENT_MILLIS);
    resetConnection();
  }

  void advanceTime(long durationMillis) {
    simulation.advanceTime(durationMillis);
  }

  /** Returns the elapsed milliseconds. */
  long waitUntil(BooleanSupplier condition, long timeoutMillis) {
    long startMillis = simulation.clock.getMillis();
    assertThat(simulation.advanceUntil(condition, timeoutMillis))
        .as("the condition within timeoutMillis=%d from %d ms", timeoutMillis, startMillis)
        .isTrue();
    return simulation.clock.getMillis() - startMillis;
  }

  PointValue getPoint(int address) {
    return substation.outstation.getPoint(address);
  }

  void reportValues(int address, int... values) {
    for (int value : values) {
      substation.reportPoint(getPoint(address).withValue(value));
    }
  }

  void reportQualities(int address, int... qualities) {
    for (int qualityBits : qualities) {
      substation.reportPoint(getPoint(address).withQualityBits(qualityBits));
    }
  }

  void setValue(int address, int value) {
    substation.setPoint(getPoint(address).withValue(value));
  }

  void queueScan(int address) {
    substation.outstation.queueScan(address, address);
  }

  void saturateLink() {
    simulation.workload = () -> substation.queueTelemetry(12);
    advanceTime(1000);
  }

  PointState readPoint(int address) {
    return simulation.group.readPoint(PointId.ofNumber(address)).orElseThrow();
  }

  boolean isGood(int address) {
    return simulation
        .group
        .readPoint(PointId.ofNumber(address))
        .filter(state -> state.quality().equals(Quality.GOOD))
        .isPresent();
  }

  /** Lets a second pass, and expects the point's alarms as {@link #formatAlarm} gives them. */
  void expectAlarms(int address, String expectedAlarms) {
    advanceTime(1000);
    assertThat(String.join(" ", listAlarms(address))).isEqualTo(expectedAlarms);
  }

  List<String> listAlarms(int address) {
    return streamAlarms()
        .filter(alarm -> alarm.update().point().equals(PointId.ofNumber(address)))
        .map(ScenarioFixture::formatAlarm)
        .toList();
  }

  Stream<GridEvent.Alarm> streamAlarms() {
    return simulation.group.getAlarmStream().stream()
        .filter(GridEvent.Alarm.class::isInstance)
        .map(GridEvent.Alarm.class::cast);
  }

  static Command createCommand(Command.Action action) {
    return new Command(
        SimulatedGroup.SUBSTATION_INDEX,
        PointId.ofNumber(BREAKER_COMMAND),
        action,
        Command.Type.DOUBLE,
        SwitchState.ON);
  }

  /** Sends a command that closes the breaker, and returns its number. */
  long sendCommand(Command.Action action) {
    return simulation.group.sendCommand(createCommand(action));
  }

  Status runCommand(Command.Action action) {
    return runCommand(createCommand(action));
  }

  Status runCommand(Command command) {
    return awaitResult(simulation.group.sendCommand(command)).status();
  }

  CommandResult awaitResult(long commandNumber) {
    waitUntil(() -> simulation.group.readCommand(commandNumber).result() != null, 30_000);
    return simulation.group.readCommand(commandNumber).result();
  }

  /** Sets the outstation's next decisions. It accepts all later commands. */
  void scriptDecisions(Decision... decisions) {
    Deque<Decision> script = new ArrayDeque<>(List.of(decisions));
    substation.commandPolicy = request -> script.isEmpty() ? ACCEPTANCE : script.remove();
  }

  /** Returns the value, any quality flags, any evidence but a report, and "?" for the label. */
  private static String formatAlarm(GridEvent.Alarm alarm) {
    PointUpdate update = alarm.update();
    return (long) update.value()
        + (update.quality().equals(Quality.GOOD) ? "" : update.quality().getFlags().toString())
        + (alarm.evidence() == Evidence.REPORT ? "" : "/" + alarm.evidence())
        + (alarm.possibleRepeat() ? "?" : "");
  }
}
