package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static io.gridcast.gateway.ScriptedOutstation.createTimeTag;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.testing.ExpectedFailure;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A point changes several times with one time tag, and the connection ends between two changes. */
class GatewayChatterTest extends ScriptedGatewayFixture {
  private static final String TRIP = createAsdu(30, 3, 500, "01" + createTimeTag(1000));
  private static final String RESET = createAsdu(30, 3, 500, "00" + createTimeTag(1000));

  private GatewayProcess active;

  @BeforeEach
  void startGatewayWithPosition() throws Exception {
    setPosition(0);
    active = startActiveGateway();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void raisesEachChangeAcrossRestart(int committedCount) throws Exception {
    List<String> reports = List.of(TRIP, RESET, TRIP, RESET, TRIP, RESET);
    stopAfterEvents(reports.subList(0, committedCount).toArray(String[]::new));
    outstation.sendEvents(reports.subList(committedCount, 6).toArray(String[]::new));
    startActiveGateway();

    assertThat(String.join(" ", listAlarms()).replace("?", ""))
        .isEqualTo(String.join(" ", Collections.nCopies(3, "500=1.0 500=0.0")));
    assertThat(hasGoodValue(500, 0)).isTrue();
  }

  @Test
  void flagsChangesThatEqualAcknowledgedOnesOfTwoPoints() throws Exception {
    String[] pulses = {
      TRIP,
      createAsdu(30, 3, 501, "01" + createTimeTag(1000)),
      RESET,
      createAsdu(30, 3, 501, "00" + createTimeTag(1000))
    };
    stopAfterEvents(pulses);
    outstation.sendEvents(pulses);
    startActiveGateway();

    assertThat(listAlarms().stream().skip(4))
        .containsExactly("500=1.0?", "501=1.0?", "500=0.0?", "501=0.0?");
  }

  @Test
  void raisesChangesThatInterrogationOvertakes() throws Exception {
    stopAfterEvents(TRIP, RESET);
    setPosition(1);
    startActiveGateway();
    outstation.sendEvents(TRIP, RESET, TRIP);
    waitUntilPublished();

    assertThat(listAlarms())
        .containsExactly("500=1.0", "500=0.0", "500=1.0", "500=0.0?", "500=1.0?");
  }

  @Test
  void dropsReplayThatDiffersOnlyFromInterrogatedValue() throws Exception {
    stopAfterEvents(TRIP);
    startActiveGateway();
    outstation.sendEvents(TRIP, createAsdu(30, 3, 500, "00" + createTimeTag(2000)));
    waitUntilPublished();

    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0");
  }

  /** The older report shows that the outstation has an event queue for each gateway. */
  @Test
  void dropsPulseThatFollowsReplayOfOlderAcknowledgedReport() throws Exception {
    String[] reports = {createAsdu(30, 3, 500, "00" + createTimeTag(0)), TRIP, RESET};
    stopAfterEvents(reports);
    outstation.sendEvents(reports);
    startActiveGateway();

    assertThat(listAlarms()).containsExactly("500=0.0", "500=1.0", "500=0.0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsPulseThatFollowsReplayOfOlderReportOfAnotherPoint(boolean isScanned) throws Exception {
    String[] asdus = {
      createAsdu(30, 3, 501, "01" + createTimeTag(0)),
      createAsdu(1, 2, isScanned ? 501 : 7, "01"),
      TRIP,
      RESET
    };
    stopAfterEvents(asdus);
    outstation.sendEvents(asdus);
    startActiveGateway();

    assertThat(listAlarms()).containsExactly("501=1.0", "500=1.0", "500=0.0");
  }

  @Test
  void raisesPulseThatFollowsPulseOfScannedPointWithSameTimeTag() throws Exception {
    assertPulseIsRaisedAfterPulseOfScannedPoint(1000);
  }

  /** With two stopped clocks, the frames are those of a replayed event queue. */
  @Test
  @ExpectedFailure("chatter-taken-for-replay")
  void raisesPulseThatFollowsPulseOfScannedPointWithEarlierTimeTag() throws Exception {
    assertPulseIsRaisedAfterPulseOfScannedPoint(0);
  }

  private void assertPulseIsRaisedAfterPulseOfScannedPoint(long scannedTagMillis) throws Exception {
    String[] pulses = {
      createAsdu(30, 3, 501, "01" + createTimeTag(scannedTagMillis)),
      createAsdu(30, 3, 501, "00" + createTimeTag(scannedTagMillis)),
      TRIP,
      RESET
    };
    outstation.sendEvents(pulses);
    stopAfterEvents(createAsdu(1, 2, 501, "00"));
    outstation.sendEvents(pulses);
    startActiveGateway();

    assertThat(listAlarms())
        .filteredOn(alarm -> alarm.startsWith("500="))
        .containsExactly("500=1.0", "500=0.0", "500=1.0?", "500=0.0?");
  }

  /** The frames are those of an outstation that lacks the acknowledgement and replays the pulse. */
  @Test
  @ExpectedFailure("chatter-taken-for-replay")
  void raisesPulseThatEqualsOneWhoseAcknowledgementIsUnverified() throws Exception {
    outstation.buffersEvents = false;
    outstation.discardInput();
    outstation.sendEvents(TRIP, RESET);
    waitUntilPublished();
    reconnectGateway();
    outstation.sendEvents(TRIP, RESET);
    waitUntilPublished();

    assertThat(listAlarms()).hasSize(4);
  }

  private void stopAfterEvents(String... asdus) throws Exception {
    outstation.sendEvents(asdus);
    waitUntil(outstation::isAcknowledged);
    active.gateway.close();
  }

  private void setPosition(int value) {
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 500, "0" + value));
  }
}
