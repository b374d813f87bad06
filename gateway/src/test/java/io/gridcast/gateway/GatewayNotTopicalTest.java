package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static io.gridcast.gateway.ScriptedOutstation.createTimeTag;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The outstation changes only the NT bit, 0x40, of a point at an alarm address. */
class GatewayNotTopicalTest extends ScriptedGatewayFixture {
  @ParameterizedTest
  @CsvSource({"01, 41", "41, 01"})
  void publishesReportAfterReconnection(String oldOctet, String newOctet) throws Exception {
    repeatReportAfterReconnection(
        oldOctet, createAsdu(1, 3, 500, newOctet), createAsdu(1, 3, 500, oldOctet), newOctet);

    assertThat(listAlarms()).containsExactly("500=1.0", "500=1.0", "500=1.0?");
    assertThat(hasGoodValue(500, 1)).isEqualTo(newOctet.equals("01"));
  }

  @Test
  void interrogatesAfterDroppedReportThatKeepsItsTimeTag() throws Exception {
    repeatReportAfterReconnection(
        "41",
        createAsdu(30, 3, 500, "01" + createTimeTag(0)),
        createAsdu(30, 3, 500, "41" + createTimeTag(0)),
        "01");

    assertWithinTimeout("point 500 has good quality", () -> hasGoodValue(500, 1));
    assertThat(listAlarms()).hasSize(3);
  }

  @Test
  void raisesPolledChange() throws Exception {
    setInterrogatedOctet("01");
    startActiveGateway();
    outstation.sendEvents(createAsdu(1, 2, 500, "41"));
    waitUntilPublished();

    assertThat(listAlarms()).containsExactly("500=1.0");
  }

  /** The invalidation has set the same bit in the stored value. */
  @Test
  @ExpectedFailure("outstation-not-topical-bit-dropped")
  void raisesUnreportedChangeBetweenConnections() throws Exception {
    setInterrogatedOctet("01");
    startActiveGateway().gateway.close();
    setInterrogatedOctet("41");
    startActiveGateway();

    assertThat(listAlarms()).hasSize(1);
  }

  private void repeatReportAfterReconnection(
      String oldOctet, String report, String inverseReport, String newOctet) throws Exception {
    setInterrogatedOctet(oldOctet);
    startActiveGateway();
    outstation.sendEvents(report, inverseReport);
    waitUntil(() -> readLease().acknowledgedReportCount() == 2);
    reconnectGateway();
    setInterrogatedOctet(newOctet);
    outstation.sendEvents(report);
    waitUntilPublished();
  }

  private void setInterrogatedOctet(String octet) {
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 500, octet));
  }
}
