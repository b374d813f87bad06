package io.gridcast.gateway.simulation;

import static io.gridcast.gateway.simulation.SimulatedSubstation.COMMON_ADDRESS;
import static io.gridcast.gateway.simulation.SimulatedSubstation.UNTRACKED_ALARM;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.grid.message.Quality;
import java.time.ZoneId;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The order of reports from 02:00 to 03:00 on 26 October 2025, an hour that occurs twice. */
class SummerTimeScenarioTest extends ScenarioFixture {
  enum Interruption {
    NONE,
    RECONNECTION,
    RESTART
  }

  @BeforeEach
  void startGatewayWithSummerTime() {
    createSimulation(BUFFERED);
    simulation.timeZone = ZoneId.of("Europe/Vienna");
    startPrimary();
  }

  /** 02:50 with the summer-time bit is 00:50Z, and 02:10 without it is 01:10Z. */
  @ParameterizedTest
  @EnumSource
  void laterReportWithEarlierLocalTimeHasNoLabel(Interruption interruption) {
    reportPosition(1, 50, true);
    interruptConnection(interruption);
    reportPosition(0, 10, false);
    reportPosition(1, 11, false);
    expectAlarms(UNTRACKED_ALARM, "1 0[AMBIGUOUS_TIME] 1[AMBIGUOUS_TIME]");
    assertThat(readPoint(UNTRACKED_ALARM).quality().getFlags())
        .containsExactly(Quality.Flag.AMBIGUOUS_TIME);
  }

  @ParameterizedTest
  @EnumSource
  void earlierLocalTimeOfPointWithoutSummerTimeBitIsLabelled(Interruption interruption) {
    reportPosition(1, 50, false);
    interruptConnection(interruption);
    reportPosition(0, 10, false);
    expectAlarms(UNTRACKED_ALARM, "1[AMBIGUOUS_TIME] 0[AMBIGUOUS_TIME]?");
  }

  @Test
  void summerTimeReportAfterStandardTimeReportIsLabelled() {
    reportPosition(1, 50, true);
    reportPosition(0, 10, false);
    reportPosition(1, 55, true);
    expectAlarms(UNTRACKED_ALARM, "1 0[AMBIGUOUS_TIME] 1?");
  }

  private void interruptConnection(Interruption interruption) {
    if (interruption == Interruption.RECONNECTION) {
      substation.outstation.closeLink(primary.socket.getLink(), "closed");
      waitUntil(primary::isConnected, 10_000);
      advanceTime(CLEAN_SETTLING_MILLIS);
    } else if (interruption == Interruption.RESTART) {
      stopPrimary();
      startPrimary();
    }
  }

  private void reportPosition(int value, int minute, boolean hasSummerTimeBit) {
    String objects =
        "260200%02x0000%02x%02x1a0a19".formatted(value, minute, hasSummerTimeBit ? 0x82 : 0x02);
    substation.outstation.queueEvent(
        new Asdu(30, 1, Asdu.CAUSE_SPONTANEOUS, COMMON_ADDRESS, HexFormat.of().parseHex(objects)));
    advanceTime(1000);
  }
}
