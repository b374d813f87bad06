package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.SimulatedSubstation.BREAKER;
import static io.gridcast.gateway.simulation.SimulatedSubstation.STATUS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.outstation.OutstationVariant.Deviation;
import io.gridcast.gateway.outstation.OutstationVariant.TimeTags;
import io.gridcast.gateway.simulation.Findings.Oracle;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a point reads as good. */
class QualityScenarioTest extends ScenarioFixture {
  @Test
  void idlePointStaysGoodAndIsInterrogatedPeriodically() {
    startSettledGateway(BUFFERED);
    assertThat(substation.interrogationCount).isEqualTo(2);
    assertThat(simulation.advanceUntil(() -> !isGood(STATUS), 1_000_000)).isFalse();
    assertThat(substation.interrogationCount).isEqualTo(3);
  }

  @Test
  void pointIsNotTopicalOnceItsConnectionHasEnded() {
    startSettledGateway(BUFFERED);
    substation.isReachable = false;
    primary.socket.resetConnection();
    waitUntil(() -> !isGood(STATUS) && isNotTopicalInStream(STATUS), 500);
    substation.isReachable = true;
    waitUntil(() -> isGood(STATUS) && !isNotTopicalInStream(STATUS), 3000);
  }

  @Test
  void pointIsNotTopicalWithin4SecondsOfKill() {
    startSettledGateway(BUFFERED);
    primary.killProcess();
    waitUntil(() -> !isGood(STATUS), 4000);
  }

  @Test
  void groupStreamShowsPointsOfOnlyGatewayAsNotTopicalAfterKill() {
    startSettledGateway(BUFFERED);
    primary.killProcess();
    waitUntil(() -> isNotTopicalInStream(STATUS), 20_000);
  }

  @Test
  void pointIsNotTopicalWithin4SecondsOfSilentCut() {
    startSettledGateway(BUFFERED);
    primary.socket.cutConnection();
    waitUntil(() -> !isGood(STATUS), 4000);
  }

  /** bug-delayed-message-revives-stale-points. */
  @Test
  void delayedHeartbeatDoesNotMakePointGood() {
    startSettledGateway(UNBUFFERED);
    primary.uplink.setOutage(6500);
    advanceTime(1500);
    primary.killProcess();
    reportValues(STATUS, 1);
    advanceTime(4000);
    int updateCount = simulation.group.getGroupStream().size();
    assertThat(simulation.advanceUntil(() -> isGood(STATUS), 10_000)).isFalse();
    assertThat(simulation.group.getGroupStream()).hasSizeGreaterThan(updateCount);
  }

  @Test
  void saturatedLinkMakesPointsNotTopicalAndStillCarriesAlarms() {
    startSettledGateway(UNBUFFERED);
    saturateLink();
    waitUntil(() -> !isGood(BREAKER), 3000);
    reportValues(STATUS, 1);
    advanceTime(30_000);
    expectAlarms(STATUS, "1");
    assertThat(isGood(BREAKER)).isFalse();
    simulation.workload = () -> {};
    waitUntil(() -> isGood(STATUS), 3000);
    assertThat(substation.startedLinks).hasSize(1);
  }

  @Test
  void changeAfterCleanCloseIsGoodAfter5Heartbeats() {
    startSettledGateway(BUFFERED);
    stopPrimary();
    assertThat(measureSettlingMillis()).isBetween(4000L, 6000L);
  }

  @Test
  void changeAfterKillIsGoodAfter40Heartbeats() {
    startSettledGateway(BUFFERED);
    primary.killProcess();
    assertThat(measureSettlingMillis()).isBetween(39_000L, 44_000L);
  }

  @Test
  void closeThatOutstationDidNotSeeIsNotClean() {
    startSettledGateway(BUFFERED);
    primary.socket.cutConnection();
    stopPrimary();
    assertThat(measureSettlingMillis()).isBetween(39_000L, 44_000L);
  }

  @Test
  void closeOfUnsettledConnectionIsNotClean() {
    startSettledGateway(BUFFERED);
    primary.killProcess();
    startPrimary();
    stopPrimary();
    assertThat(measureSettlingMillis()).isBetween(39_000L, 44_000L);
  }

  @Test
  void reportsReplayAfterSettlingAsViolatedAssumption() {
    startSettledGateway(PER_GATEWAY.withDeviation(Deviation.PACED_EVENTS));
    for (int pulse = 0; pulse < 20; pulse++) {
      reportValues(STATUS, 1, 0);
      advanceTime(1000);
    }
    switchToStandby();
    advanceTime(20_000);
    assertThat(standby.logLines).anyMatch(line -> line.contains("violates an assumption"));
    assertThat(listAlarms(STATUS).subList(40, 80)).allMatch(alarm -> alarm.endsWith("?"));
    assertThat(simulation.findings.getFailures().remove(Oracle.STALE_GOOD_VALUE))
        .as("the stale value that the violation causes")
        .isNotNull();
  }

  /** The outstation sends an event every 400 ms, so it replays faster or slower than real time. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 1000, 60_000})
  void valueOfPacedReplayIsNotTopical(int eventIntervalMillis) {
    startSettledGateway(BUFFERED.withDeviation(Deviation.PACED_EVENTS));
    stopPrimary();
    reportChanges(101, eventIntervalMillis + 1);

    primary.startProcess();

    assertThat(simulation.advanceUntil(() -> isGood(STATUS) && hasOldValue(STATUS), 45_000))
        .isFalse();
    waitUntil(() -> isGood(STATUS), 10_000);
    assertThat(primary.logLines).anyMatch(line -> line.contains("sends a backlog"));
  }

  @Test
  void pacedBacklogOnSettledConnectionMakesPointsNotTopical() {
    startSettledGateway(BUFFERED.withDeviation(Deviation.PACED_EVENTS));
    reportChanges(101, 1);

    waitUntil(() -> !isGood(STATUS), 9000);

    assertThat(simulation.advanceUntil(() -> isGood(STATUS) && hasOldValue(STATUS), 40_000))
        .isFalse();
    waitUntil(() -> isGood(STATUS), 10_000);
  }

  @Test
  void coarseTimeTagsKeepPointGood() {
    startSettledGateway(BUFFERED.withTimeTags(TimeTags.COARSE));
    for (int second = 0; second < 200; second++) {
      reportValues(STATUS, (second + 1) % 2);
      assertThat(simulation.advanceUntil(() -> !isGood(STATUS), 1100)).isFalse();
    }
  }

  private void reportChanges(int changeCount, int intervalMillis) {
    for (int index = 1; index <= changeCount; index++) {
      reportValues(STATUS, index % 2);
      advanceTime(intervalMillis);
    }
  }

  private boolean hasOldValue(int address) {
    return readPoint(address).value() != getPoint(address).value();
  }

  /** Starts a gateway, and returns how long after STARTDT a changed point becomes good. */
  private long measureSettlingMillis() {
    primary.startProcess();
    waitUntil(primary::isConnected, 5000);
    advanceTime(1500);
    reportValues(STATUS, 1);
    advanceTime(500);
    assertThat(readPoint(STATUS).value()).isEqualTo(1);
    assertThat(isGood(BREAKER)).as("the unchanged point is good").isTrue();
    return 2000 + waitUntil(() -> isGood(STATUS), UNCLEAN_SETTLING_MILLIS);
  }

  private boolean isNotTopicalInStream(int address) {
    boolean isNotTopical = false;
    for (Object entry : simulation.group.getGroupStream()) {
      if (entry instanceof PointUpdate update && update.point().equals(PointId.ofNumber(address))) {
        isNotTopical = update.quality().hasFlag(Quality.Flag.NOT_TOPICAL);
      }
    }
    return isNotTopical;
  }
}
