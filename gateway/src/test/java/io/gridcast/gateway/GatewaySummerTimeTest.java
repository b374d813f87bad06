package io.gridcast.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Quality;
import java.time.ZoneId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of reports from 02:00 to 03:00 on 26 October 2025, an hour that occurs twice. */
class GatewaySummerTimeTest extends ScriptedGatewayFixture {
  private GatewayProcess active;

  @BeforeEach
  void startGatewayWithSummerTime() throws Exception {
    zone = ZoneId.of("Europe/Vienna");
    active = startActiveGateway();
  }

  /** 02:50 with the summer-time bit is 00:50Z, and 02:10 without it is 01:10Z. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsLaterReportInRepeatedHour(boolean reconnects) throws Exception {
    reportPosition(500, 1, 50, true);
    if (reconnects) {
      reconnectGateway();
    }
    reportPosition(500, 0, 10, false);
    reportPosition(500, 1, 11, false);

    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "500=1.0");
    assertThat(readPoint("500").quality().getFlags()).doesNotContain(Quality.Flag.NOT_TOPICAL);
  }

  @Test
  void acceptsLaterReportInRepeatedHourAfterRestart() throws Exception {
    reportPosition(500, 1, 50, true);
    active.gateway.close();
    startActiveGateway();
    reportPosition(500, 0, 10, false);

    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0");
  }

  @Test
  void flagsEarlierReadingOfPointThatNeverHadSummerTimeBitAfterRestart() throws Exception {
    // 02:50 on 31 October 2060. Standard time is in the future, as for a live report of 00:50Z.
    outstation.sendEvents(ScriptedOutstation.createAsdu(30, 3, 500, "01000032021f0a3c"));
    waitUntilPublished();
    assertThat(readPoint("500").quality().getFlags()).containsExactly(Quality.Flag.AMBIGUOUS_TIME);
    reportPosition(501, 1, 50, false);
    active.gateway.close();
    startActiveGateway();
    reportPosition(501, 0, 10, false);

    assertThat(listAlarms()).containsExactly("500=1.0", "501=1.0", "501=0.0?");
  }

  @Test
  void flagsSummerTimeReportThatFollowsStandardTimeReport() throws Exception {
    reportPosition(500, 1, 50, true);
    reportPosition(500, 0, 10, false);
    reportPosition(500, 1, 55, true);

    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "500=1.0?");
  }

  @Test
  void flagsEarlierReadingOfPointThatNeverHadSummerTimeBit() throws Exception {
    reportPosition(500, 1, 50, true);
    reportPosition(501, 1, 50, false);
    reportPosition(501, 0, 10, false);

    assertThat(listAlarms()).containsExactly("500=1.0", "501=1.0", "501=0.0?");
  }

  private void reportPosition(int address, int value, int minute, boolean hasSummerTimeBit)
      throws Exception {
    String content =
        "%02x0000%02x%02x1a0a19".formatted(value, minute, hasSummerTimeBit ? 0x82 : 0x02);
    outstation.sendEvents(ScriptedOutstation.createAsdu(30, 3, address, content));
    waitUntilPublished();
  }
}
