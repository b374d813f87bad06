package io.gridcast.gateway;

import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static io.gridcast.gateway.ScriptedOutstation.createTimeTag;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cyclic values at alarm addresses, while a connection awaits a replay that never arrives. */
class GatewayAwaitedReplayTest extends ScriptedGatewayFixture {
  private GatewayProcess active;

  @BeforeEach
  void reconnectWithUnverifiedReport() throws Exception {
    outstation.buffersEvents = false;
    setMeasurement("3c0000");
    active = startActiveGateway();
    outstation.discardInput();
    outstation.sendEvents(createAsdu(30, 3, 500, "01" + createTimeTag(0)));
    waitUntilPublished();
    reconnectGateway();
  }

  @Test
  void withheldCyclicValueDoesNotMakeDriftAnAlarm() throws Exception {
    setMeasurement("3d0000");
    outstation.sendEvents(createAsdu(11, 1, 501, "3d0000"));

    assertWithinTimeout("the drift is stored", () -> hasGoodValue(501, 61));
    assertThat(listAlarms()).containsExactly("500=1.0");
  }

  /** The 1,600 frames keep the window full for at least 8 s. */
  @Test
  void fullWindowDoesNotWithholdCyclicValuesIndefinitely() throws Exception {
    outstation.sendWindow = 12;
    active.uplink.delayMillis = 30;
    outstation.sendEvents(
        Collections.nCopies(1_600, createAsdu(1, 1, 7, "01")).toArray(String[]::new));
    outstation.sendEvents(createAsdu(1, 2, 502, "01"), createAsdu(1, 2, 502, "00"));
    waitUntilPublished();

    assertThat(listAlarms()).containsExactly("500=1.0", "502=1.0", "502=0.0");
  }

  private void setMeasurement(String content) {
    outstation.interrogatedAsdus =
        List.of(createAsdu(11, 20, 501, content), createAsdu(1, 20, 502, "00"));
  }
}
