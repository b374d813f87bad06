package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static io.gridcast.gateway.ScriptedOutstation.createTimeTag;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A successor's own event queue has acknowledged reports, and the scans between them. */
class GatewayReplayedScanTest extends ScriptedGatewayFixture {
  private static final int REPORT_COUNT = 5;

  @BeforeEach
  void replaceGatewayAfterAcknowledgedReports() throws Exception {
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 500, "00"));
    GatewayProcess active = startActiveGateway();
    sendReportsAndScans();
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 500, "01"));
    waitUntil(() -> readLease().acknowledgedReportCount() == REPORT_COUNT);
    waitUntil(outstation::isAcknowledged);
    active.gateway.close();
    startActiveGateway();
  }

  @Test
  void scanBetweenReplayedReportsRaisesNoAlarm() throws Exception {
    sendReportsAndScans();

    assertThat(listSuccessorAlarms()).isEmpty();
    assertWithinTimeout("point 500 has value 1", () -> hasGoodValue(500, 1));
  }

  @Test
  void scanBeforeFirstReplayedReportRaisesOnlyPossibleRepeats() throws Exception {
    outstation.sendEvents(createScan(0), createScan(0));
    sendReportsAndScans();

    assertThat(listSuccessorAlarms()).containsExactly("500=0.0?", "500=1.0?");
  }

  @Test
  void interrogationThatRevertsReplayedScanRaisesPossibleRepeat() throws Exception {
    outstation.sendEvents(createScan(0), createScan(0), createAsdu(1, 20, 500, "01"));

    assertThat(listSuccessorAlarms()).containsExactly("500=0.0?", "500=1.0?");
  }

  @Test
  void raisesScannedPulseAfterLastReplayedReport() throws Exception {
    sendReportsAndScans();
    outstation.sendEvents(createScan(0), createScan(1));

    assertThat(listSuccessorAlarms()).containsExactly("500=0.0?", "500=1.0?");
  }

  @Test
  @ExpectedFailure("takeover-replayed-scan-false-alarms")
  void scanBeforeFirstReplayedReportRaisesNoAlarm() throws Exception {
    outstation.sendEvents(createScan(0));
    sendReportsAndScans();

    assertThat(listSuccessorAlarms()).isEmpty();
  }

  private List<String> listSuccessorAlarms() throws Exception {
    waitUntilPublished();
    return listAlarms().stream().skip(REPORT_COUNT).toList();
  }

  private void sendReportsAndScans() {
    for (int number = 1; number <= REPORT_COUNT; number++) {
      int value = number % 2;
      outstation.sendEvents(
          createAsdu(30, 3, 500, "0" + value + createTimeTag(number)), createScan(value));
    }
  }

  private static String createScan(int value) {
    return createAsdu(1, 2, 500, "0" + value);
  }
}
