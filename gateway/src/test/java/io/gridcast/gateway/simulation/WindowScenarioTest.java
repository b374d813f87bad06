package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.SimulatedSubstation.STATUS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.iec104.LinkParameters;
import io.gridcast.gateway.outstation.OutstationVariant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway has the default w, and does not know the outstation's k. */
class WindowScenarioTest extends ScenarioFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 7, 8})
  void changeBehindBacklogOfSmallWindowLeavesNoGoodValue(int sendWindow) {
    startGateway(sendWindow);
    for (int index = 0; index < 200 * sendWindow; index++) {
      queueScan(SimulatedSubstation.MEASUREMENT);
    }
    reportValues(STATUS, 1);
    waitUntil(() -> !isGood(STATUS), 4000);
    assertThat(readPoint(STATUS).value()).isZero();

    waitUntil(() -> isGood(STATUS), 120_000);
    assertThat(readPoint(STATUS).value()).isEqualTo(1);
  }

  /** Each burst is as large as any that the outstation has sent, as if its window were full. */
  @Test
  void regularBurstsWithinWindowLeavePointsGood() {
    createSimulation(BUFFERED);
    simulation.workload =
        () -> substation.queueTelemetry(simulation.clock.getMillis() % 200 == 0 ? 6 : 0);
    startPrimary();
    assertThat(simulation.advanceUntil(() -> !isGood(STATUS), 60_000)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"12, false", "48, true"})
  void steadyTelemetryLeavesPointsGoodIfWindowCoversRoundTrip(int sendWindow, boolean expectsGood) {
    createSimulation(createVariant(sendWindow));
    primary.uplink.delayMillis = 150;
    startPrimary();
    simulation.workload =
        () -> substation.queueTelemetry(simulation.clock.getMillis() % 50 == 0 ? 2 : 0);
    advanceTime(30_000);
    assertThat(simulation.advanceUntil(() -> isGood(STATUS) != expectsGood, 30_000)).isFalse();
  }

  @Test
  void backlogPostponesFirstInterrogationFor10Seconds() {
    createSimulation(BUFFERED);
    simulation.workload = () -> substation.queueTelemetry(12);
    primary.startProcess();
    assertThat(waitUntil(() -> substation.interrogationCount == 1, 11_000)).isGreaterThan(10_000);
  }

  @Test
  void reportsOldInterrogatedValueBehindWindowAndInterrogatesAgain() {
    startSettledGateway(BUFFERED.withDeviation(OutstationVariant.Deviation.EVENTS_FIRST));
    advanceTime(880_000);
    saturateLink();
    waitUntil(() -> substation.interrogationCount == 3, 30_000);
    reportValues(STATUS, 1);
    simulation.workload = () -> {};
    advanceTime(10_000);

    assertThat(primary.logLines)
        .anyMatch(line -> line.contains("older value than its last report"));
    assertThat(readPoint(STATUS).value()).isEqualTo(1);
    assertThat(isGood(STATUS)).isTrue();
  }

  private static OutstationVariant createVariant(int sendWindow) {
    return new OutstationVariant(
        BUFFERED.eventBuffer(),
        BUFFERED.timeTags(),
        BUFFERED.confirmations(),
        sendWindow,
        BUFFERED.deviations());
  }

  private void startGateway(int sendWindow) {
    createSimulation(createVariant(sendWindow));
    simulation.receiveWindow = LinkParameters.DEFAULT.receiveWindow();
    startPrimary();
  }
}
