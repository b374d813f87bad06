package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.SimulatedSubstation.MEASUREMENT;
import static io.gridcast.gateway.simulation.SimulatedSubstation.SCANNED_STATUS;
import static io.gridcast.gateway.simulation.SimulatedSubstation.SCAN_ONLY;
import static io.gridcast.gateway.simulation.SimulatedSubstation.STATUS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.outstation.OutstationVariant.Deviation;
import io.gridcast.gateway.outstation.OutstationVariant.EventBuffer;
import io.gridcast.gateway.outstation.OutstationVariant.TimeTags;
import io.gridcast.gateway.outstation.PointValue;
import io.gridcast.grid.message.GridQuery;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Which frames raise alarms, and with which label. A comment names a test's journal entry. */
class AlarmScenarioTest extends ScenarioFixture {
  private static final int NT = PointValue.NOT_TOPICAL_BIT;

  @ParameterizedTest
  @EnumSource(names = {"NONE", "EXACT"})
  void raisesEachReportOfSettledConnectionWithoutLabel(TimeTags timeTags) {
    startSettledGateway(BUFFERED.withTimeTags(timeTags));
    reportValues(STATUS, 1, 1, 0);
    reportValues(MEASUREMENT, 49);
    queueScan(STATUS);
    expectAlarms(STATUS, "1 1 0");
    expectAlarms(MEASUREMENT, "");
  }

  /** bug-chatter-taken-for-replay. */
  @Test
  void raisesEqualPulseWithEqualTimeTagAfterReconnection() {
    startSettledGateway(BUFFERED);
    substation.isClockStopped = true;
    reportValues(STATUS, 1, 0);
    reconnectAfterAcknowledgement();
    reportValues(STATUS, 1, 0);
    expectAlarms(STATUS, "1 0? 1? 0?");
  }

  /** bug-nt-report-drops-other-pulses. */
  @Test
  void raisesQualityPulsesThatKeepTheirTimeTag() {
    startSettledGateway(BUFFERED);
    substation.isClockStopped = true;
    for (int round = 0; round < 2; round++) {
      reconnectAfterAcknowledgement();
      reportQualities(STATUS, NT, 0);
      reportQualities(SCANNED_STATUS, PointValue.INVALID_BIT, 0);
    }
    expectAlarms(STATUS, "0[NOT_TOPICAL] 0? 0[NOT_TOPICAL]? 0?");
    expectAlarms(SCANNED_STATUS, "0[INVALID] 0? 0[INVALID]? 0?");
  }

  /** bug-outstation-not-topical-bit-dropped. */
  @Test
  void raisesUnreportedChangeOfNotTopicalBitBetweenConnections() {
    startSettledGateway(BUFFERED);
    for (int qualityBits : List.of(NT, NT, 0)) {
      reconnectAfterAcknowledgement();
      substation.setPoint(getPoint(STATUS).withQualityBits(qualityBits));
    }
    expectAlarms(STATUS, "0[NOT_TOPICAL]/INTERROGATION? 0/INTERROGATION?");
  }

  /** bug-inferred-nt-alarm-suppresses-report. */
  @Test
  void raisesReportThatClearsPolledNotTopicalBit() {
    startSettledGateway(BUFFERED);
    substation.setPoint(getPoint(STATUS).withQualityBits(NT));
    queueScan(STATUS);
    reconnectAfterAcknowledgement();
    reportQualities(STATUS, 0);
    expectAlarms(STATUS, "0[NOT_TOPICAL]/SCAN? 0");
  }

  /** bug-acknowledged-replay-drops-live-cyclic-trip. */
  @Test
  void raisesTripThatOnlyScansShowDuringReplay() {
    startSettledGateway(PER_GATEWAY);
    for (int pulse = 0; pulse < 300; pulse++) {
      reportValues(STATUS, 1, 0);
      advanceTime(100);
    }
    switchToStandby();
    setValue(SCAN_ONLY, 7);
    for (int scan = 0; scan < 8; scan++) {
      queueScan(SCAN_ONLY);
      advanceTime(500);
    }
    assertThat(substation.outstation.getBacklogCount()).isPositive();
    setValue(SCAN_ONLY, 0);
    queueScan(SCAN_ONLY);
    advanceTime(30_000);
    expectAlarms(SCAN_ONLY, "7/SCAN? 0/SCAN?");
  }

  /** bug-takeover-replayed-scan-false-alarms. */
  @Test
  void labelsScansThatSecondQueueReplays() {
    startSettledGateway(PER_GATEWAY.withDeviation(Deviation.BUFFERED_SCANS));
    queueScan(STATUS);
    reportValues(STATUS, 1);
    queueScan(STATUS);
    switchToStandby();
    expectAlarms(STATUS, "1 0/SCAN? 1?");
  }

  /** bug-replayed-nt-scan-invents-alarm. */
  @Test
  void labelsReplayedScanWithNotTopicalBit() {
    startSettledGateway(PER_GATEWAY.withDeviation(Deviation.BUFFERED_SCANS));
    substation.setPoint(getPoint(STATUS).withQualityBits(NT));
    queueScan(STATUS);
    reconnectAfterAcknowledgement();
    substation.setPoint(getPoint(STATUS).withQualityBits(0));
    switchToStandby();
    String pulse = "0[NOT_TOPICAL]/SCAN? 0/INTERROGATION?";
    expectAlarms(STATUS, pulse + " " + pulse);
  }

  /** bug-takeover-replay-without-tag-raised-twice. */
  @Test
  void labelsUntaggedReplayThatFollowsTimeoutOfOldConnection() {
    startSettledGateway(
        BUFFERED.withEventBuffer(EventBuffer.LATE_REPLAY).withTimeTags(TimeTags.NONE));
    primary.socket.discardWrites();
    reportValues(STATUS, 1);
    expectAlarms(STATUS, "1");
    primary.killProcess();
    standby.startProcess();
    waitUntil(standby::isConnected, 5000);
    reportValues(STATUS, 0);
    advanceTime(UNCLEAN_SETTLING_MILLIS);
    expectAlarms(STATUS, "1 0? 1? 0/INTERROGATION?");
    assertThat(simulation.matchesOutstation(STATUS)).isTrue();
  }

  /** bug-replay-after-interrogation-raised-twice. */
  @ParameterizedTest
  @EnumSource(names = {"NONE", "EXACT"})
  void labelsReplayThatFollowsInterrogation(TimeTags timeTags) {
    startSettledGateway(PER_GATEWAY.withTimeTags(timeTags));
    reportValues(MEASUREMENT, new int[2000]);
    reportValues(STATUS, 1, 0);
    waitUntil(() -> listAlarms(STATUS).size() == 2, 120_000);
    switchToStandby();
    int interrogationCount = substation.interrogationCount;
    waitUntil(() -> substation.interrogationCount > interrogationCount, 10_100);
    expectAlarms(STATUS, "1 0");
    waitUntil(() -> substation.outstation.getBacklogCount() == 0, 120_000);
    expectAlarms(STATUS, "1 0 1? 0?");
  }

  /** bug-tagged-report-repeats-alarm. */
  @Test
  void labelsSecondTransmission() {
    startSettledGateway(BUFFERED.withTimeTags(TimeTags.DOUBLE));
    reportValues(STATUS, 1, 0);
    expectAlarms(STATUS, "1 1? 0 0?");
  }

  @Test
  void labelsTimeTagThatIsOverAnHourAheadWithoutRememberingIt() {
    startSettledGateway(BUFFERED);
    substation.clockStepMillis = 3_700_000;
    reportValues(STATUS, 1);
    substation.clockStepMillis = 0;
    reportValues(STATUS, 0);
    expectAlarms(STATUS, "1? 0");
  }

  @ParameterizedTest
  @CsvSource({"SHARED, EXACT, 1", "SHARED, NONE, 1?", "NONE, EXACT, 1/INTERROGATION?"})
  void raisesChangeWhileNoGatewayRan(EventBuffer buffer, TimeTags timeTags, String expectedAlarm) {
    startSettledGateway(BUFFERED.withEventBuffer(buffer).withTimeTags(timeTags));
    stopPrimary();
    reportValues(STATUS, 1);
    startPrimary();
    expectAlarms(STATUS, expectedAlarm);
  }

  @Test
  void comparesMeasurementOnlyAfterNewConnection() {
    createSimulation(UNBUFFERED);
    simulation.alarmAddresses.set(MEASUREMENT);
    startPrimary();
    setValue(MEASUREMENT, 51);
    queueScan(MEASUREMENT);
    reportValues(MEASUREMENT, 51);
    reconnectAfterAcknowledgement();
    setValue(MEASUREMENT, 140);
    expectAlarms(MEASUREMENT, "51 140/INTERROGATION?");
  }

  /** bug-prefetch-delays-reported-trip. */
  @Test
  void raisesTripAfterReconnectionWithoutReadingStoredPoints() {
    createSimulation(BUFFERED);
    simulation.alarmAddresses.set(10_000, 14_000);
    for (int address = 10_000; address < 14_000; address++) {
      substation.outstation.setPoint(new PointValue(PointValue.Type.SINGLE, address, 0));
    }
    startPrimary();
    Set<Class<?>> queryTypes = new HashSet<>();
    primary.uplink.bitsPerSecond = 64_000;
    primary.uplink.isRefused =
        request -> {
          if (request instanceof GridQuery) {
            queryTypes.add(request.getClass());
          }
          return false;
        };
    reconnectAfterAcknowledgement();
    reportValues(13_999, 1);
    expectAlarms(13_999, "1");
    advanceTime(60_000);
    assertThat(queryTypes).isSubsetOf(Set.of(GridQuery.ReadGatewayLease.class));
  }
}
