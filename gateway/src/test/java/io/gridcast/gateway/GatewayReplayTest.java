package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static io.gridcast.gateway.ScriptedOutstation.createTimeTag;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change raises one alarm or a flagged repeat, and an old value never stays as a good one. */
class GatewayReplayTest extends ScriptedGatewayFixture {
  private static final String[] PULSE = {createAsdu(1, 3, 500, "01"), createAsdu(1, 3, 500, "00")};

  @Test
  void raisesNewPulseThatEqualsUnverifiedOne() throws Exception {
    GatewayProcess first = startActiveGateway();
    first.failingUpdates = GatewayLeaseUpdate.class::isInstance;
    outstation.sendEvents(PULSE);
    waitUntil(outstation::isAcknowledged);
    first.killProcess();
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
    outstation.closeConnection();
    outstation.sendEvents(PULSE);

    startActiveGateway();
    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "500=1.0?", "500=0.0?");
  }

  @Test
  void flagsReplayThatFollowsLongInterrogation() throws Exception {
    sendPulseAfterLongInterrogation();
    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "500=1.0?", "500=0.0?");
  }

  /** The frames are those of an equal new pulse at an outstation without an event buffer. */
  @Test
  @ExpectedFailure("replay-after-interrogation-raised-twice")
  void dropsReplayThatFollowsLongInterrogation() throws Exception {
    sendPulseAfterLongInterrogation();
    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0");
  }

  private void sendPulseAfterLongInterrogation() throws Exception {
    GatewayProcess process = commitPulseWithoutAcknowledgement();
    waitUntil(() -> outstation.connectionCount.get() == 2);
    process.pointResultGate = new CompletableFuture<>();
    sendPoints(1200);
    Thread.sleep(TimeUnit.NANOSECONDS.toMillis(ReplayFilter.TIMEOUT_NANOS) + 500);
    outstation.sendEvents(PULSE);
    process.pointResultGate.complete(null);
    waitUntilPublished();
  }

  @Test
  void updateInFlightDoesNotExtendWaitForReplay() throws Exception {
    GatewayProcess process = commitPulseWithoutAcknowledgement();
    waitUntil(() -> outstation.connectionCount.get() == 2);
    waitUntilPublished();
    process.pointResultGate = new CompletableFuture<>();
    outstation.sendEvents(createAsdu(1, 1, 8, "00"));
    Thread.sleep(TimeUnit.NANOSECONDS.toMillis(ReplayFilter.TIMEOUT_NANOS) + 500);
    outstation.sendEvents(PULSE);
    process.pointResultGate.complete(null);
    waitUntilPublished();
    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "500=1.0?", "500=0.0?");
  }

  /** The frames are those of an outstation that buffers events and replays the first pulse. */
  @Test
  void raisesEqualNewPulseOfOutstationThatDiscardedUnacknowledgedOne() throws Exception {
    commitPulseWithoutAcknowledgement();
    waitUntil(() -> outstation.connectionCount.get() == 2);
    outstation.sendEvents(PULSE);
    waitUntilPublished();
    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "500=1.0?", "500=0.0?");
  }

  @Test
  void flagsAcknowledgedPulseThatSecondQueueRepeats() throws Exception {
    restartAfterEvents(PULSE);
    outstation.sendEvents(PULSE);
    waitUntilPublished();

    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "500=1.0?", "500=0.0?");
  }

  @Test
  void raisesEachEventOfPointThatIsInterrogatedAsOff() throws Exception {
    setPosition(0);
    GatewayProcess first = startActiveGateway();
    outstation.buffersEvents = false;
    outstation.discardInput();
    outstation.sendEvents(PULSE[0], PULSE[0]);
    waitUntilPublished();
    first.killProcess();
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
    startActiveGateway();
    outstation.sendEvents(PULSE[0], PULSE[0]);
    waitUntilPublished();

    assertThat(listAlarms()).filteredOn(alarm -> alarm.startsWith("500=1")).hasSize(4);
  }

  @Test
  void dropsLateReplayThatEqualsInterrogatedStatus() throws Exception {
    setPosition(1);
    replayLateAfterKill();
    assertThat(listAlarms()).containsExactly("500=1.0", "501=1.0");
  }

  @Test
  void flagsLateReplayOfPointThatIsNotInterrogated() throws Exception {
    replayLateAfterKill();
    assertThat(listAlarms()).containsExactly("500=1.0", "501=1.0", "500=1.0?");
  }

  /** The frames are those of a second event after an acknowledged first one. */
  @Test
  @ExpectedFailure("takeover-replay-without-tag-raised-twice")
  void dropsLateReplayOfPointThatIsNotInterrogated() throws Exception {
    replayLateAfterKill();
    assertThat(listAlarms()).containsExactly("500=1.0", "501=1.0");
  }

  @Test
  void raisesLaterReportWithUnchangedTimeTag() throws Exception {
    reportChangesWithOneTimeTag();
    reconnectGateway();
    Thread.sleep(TimeUnit.NANOSECONDS.toMillis(ReplayFilter.TIMEOUT_NANOS) + 500);
    reportPosition(1, 0);
    assertWithinTimeout(
        "the third change is stored", () -> hasGoodValue(500, 1) && listAlarms().size() == 3);
  }

  @Test
  void interrogatesAfterDroppedReportThatDiffersFromStoredValue() throws Exception {
    reportChangesWithOneTimeTag();
    reconnectGateway();
    reportPosition(1, 0);
    assertWithinTimeout(
        "the third change is stored", () -> hasGoodValue(500, 1) && listAlarms().size() == 3);
  }

  @Test
  void inferredAlarmOfDriftDoesNotSuppressReportOfOtherValue() throws Exception {
    outstation.interrogatedAsdus = List.of(createAsdu(11, 20, 500, "3c0000"));
    startActiveGateway();
    outstation.interrogatedAsdus = List.of(createAsdu(11, 20, 500, "3d0000"));
    reconnectGateway();
    outstation.sendEvents(createAsdu(11, 1, 500, "8c0000"), createAsdu(11, 3, 500, "8c0000"));
    waitUntilPublished();
    assertThat(listAlarms()).containsExactly("500=61.0", "500=140.0");
  }

  @Test
  void inferredAlarmSuppressesItsReportAfterRestart() throws Exception {
    setPosition(0);
    startActiveGateway().gateway.close();
    setPosition(1);
    startActiveGateway().gateway.close();
    reportPosition(1, 0);
    startActiveGateway();
    assertThat(listAlarms()).containsExactly("500=1.0");
  }

  @Test
  void flagsReportOfInferredAlarmAfterEarlierReportAndRestart() throws Exception {
    outstation.interrogatedAsdus = List.of(createAsdu(3, 20, 500, "01"));
    startActiveGateway().gateway.close();
    outstation.interrogatedAsdus = List.of(createAsdu(3, 20, 500, "02"));
    GatewayProcess second = startActiveGateway();
    outstation.sendEvents(createAsdu(31, 3, 500, "00" + createTimeTag(0)));
    waitUntil(outstation::isAcknowledged);
    second.gateway.close();
    outstation.sendEvents(createAsdu(31, 3, 500, "02" + createTimeTag(100)));
    startActiveGateway();

    assertThat(listAlarms()).containsExactly("500=2.0", "500=0.0", "500=2.0?");
  }

  @Test
  void flagsSecondInterrogationThatOvertakesReportOfInferredAlarm() throws Exception {
    outstation.interrogatedAsdus = List.of(createAsdu(5, 20, 500, "0000"));
    startActiveGateway().gateway.close();
    outstation.interrogatedAsdus = List.of(createAsdu(5, 20, 500, "0800"));
    startActiveGateway();
    outstation.sendEvents(
        createAsdu(32, 3, 500, "0100" + createTimeTag(0)), createAsdu(5, 20, 500, "0800"));
    waitUntilPublished();

    assertThat(listAlarms()).containsExactly("500=8.0", "500=1.0", "500=8.0?");
  }

  @Test
  void interrogationDoesNotOvertakeBufferedEvents() throws Exception {
    outstation.sendWindow = 12;
    outstation.interrogatedAsdus = List.of(createAsdu(3, 20, 500, "02"));
    startActiveGateway().gateway.close();
    outstation.interrogatedAsdus = List.of(createAsdu(3, 20, 500, "01"));
    IntStream.range(0, 13).forEach(index -> outstation.sendEvents(createAsdu(1, 3, 7, "01")));
    outstation.sendEvents(
        createAsdu(31, 3, 500, "00" + createTimeTag(0)),
        createAsdu(31, 3, 500, "01" + createTimeTag(60)));
    startActiveGateway();
    assertThat(listAlarms()).containsExactly("500=0.0", "500=1.0");
  }

  @Test
  void replayedScanRaisesNoAlarm() throws Exception {
    setPosition(0);
    startActiveGateway();
    outstation.discardInput();
    outstation.sendEvents(createAsdu(1, 2, 500, "00"));
    reportPosition(1, 0);
    waitUntilPublished();
    reconnectGateway();
    assertThat(listAlarms()).containsExactly("500=1.0");
  }

  @Test
  void doubleTransmissionRaisesOneAlarmForEachChange() throws Exception {
    startActiveGateway();
    outstation.sendEvents(PULSE[0]);
    reportPosition(1, 0);
    outstation.sendEvents(PULSE[1]);
    reportPosition(0, 100);
    reportPosition(1, 200);
    waitUntilPublished();
    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "500=1.0");
  }

  @Test
  void raisesTaggedChangeThatFollowsUntaggedPulse() throws Exception {
    startActiveGateway();
    outstation.sendEvents(PULSE);
    reportPosition(1, 200);
    waitUntilPublished();
    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "500=1.0?");
  }

  @Test
  void flagsSecondTransmissionOfPulse() throws Exception {
    transmitPulseTwiceBeforeThirdChange();
    assertThat(listAlarms())
        .containsExactly("500=1.0", "500=0.0", "500=1.0?", "500=0.0?", "500=1.0");
  }

  /** The frames are those of five changes, of which only the last three have time tags. */
  @Test
  @ExpectedFailure("tagged-report-repeats-alarm")
  void doubleTransmissionOfPulseRaisesOneAlarmForEachChange() throws Exception {
    transmitPulseTwiceBeforeThirdChange();
    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "500=1.0");
  }

  private void transmitPulseTwiceBeforeThirdChange() throws Exception {
    startActiveGateway();
    outstation.sendEvents(PULSE);
    reportPosition(1, 0);
    reportPosition(0, 100);
    reportPosition(1, 200);
    waitUntilPublished();
  }

  @Test
  void flagsSecondTransmissionThatFollowsRestart() throws Exception {
    restartAfterEvents(PULSE[0]);
    reportPosition(1, 0);
    reportPosition(0, 100);
    reportPosition(1, 200);
    waitUntilPublished();
    assertThat(listAlarms()).containsExactly("500=1.0", "500=1.0?", "500=0.0", "500=1.0");
  }

  @ParameterizedTest
  @CsvSource({"30, e8031e0a06011b", "30, e8039e0a06011b", "2, e8031e"})
  void flagsSecondTransmissionOfPulseThatFollowsRestart(int typeId, String timeTag)
      throws Exception {
    restartAfterEvents(PULSE);
    outstation.sendEvents(
        createAsdu(typeId, 3, 500, "01" + timeTag), createAsdu(typeId, 3, 500, "00" + timeTag));
    waitUntilPublished();
    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "500=1.0?", "500=0.0?");
  }

  @Test
  void lateReplayOfInferredAlarmIsFlaggedAndNotStoredAsGood() throws Exception {
    replayInferredAlarmAfterLaterChange();

    assertWithinTimeout("the position is good", () -> hasGoodValue(500, 1));
    assertThat(listAlarms()).containsExactly("500=0.0", "500=1.0", "500=0.0?", "500=1.0?");
    assertThat(group.getGroupStream())
        .filteredOn(PointUpdate.class::isInstance)
        .map(PointUpdate.class::cast)
        .filteredOn(update -> update.value() == 0 && update.sourceTimeMicros() != 0)
        .isNotEmpty()
        .allMatch(update -> update.quality().hasFlag(Quality.Flag.NOT_TOPICAL));
  }

  /** The frames are those of a third change after the outstation's clock was set back. */
  @Test
  @ExpectedFailure("tagged-report-repeats-alarm")
  void lateReplayOfInferredAlarmIsNotRaisedOrStored() throws Exception {
    replayInferredAlarmAfterLaterChange();

    assertThat(listAlarms()).containsExactly("500=0.0", "500=1.0");
    assertThat(readPoint("500").value()).isEqualTo(1);
  }

  private void replayInferredAlarmAfterLaterChange() throws Exception {
    setPosition(1);
    startActiveGateway();
    setPosition(0);
    reconnectGateway();
    reportPosition(1, 4_000);
    outstation.sendEvents(createAsdu(30, 3, 500, "00" + createTimeTag(0)));
    waitUntilPublished();
  }

  @Test
  void raisesReturnToInferredValueAfterClockWasSetBack() throws Exception {
    startActiveGateway();
    reportPosition(1, 3_600_000);
    waitUntil(outstation::isAcknowledged);
    setPosition(0);
    reconnectGateway();
    setPosition(1);
    outstation.sendEvents(
        createAsdu(30, 3, 500, "01" + createTimeTag(0)),
        createAsdu(30, 3, 500, "00" + createTimeTag(300)),
        createAsdu(30, 3, 500, "01" + createTimeTag(600)));
    waitUntilPublished();

    assertThat(listAlarms())
        .containsExactly("500=1.0", "500=0.0", "500=1.0?", "500=0.0?", "500=1.0?");
  }

  @Test
  void doubleTransmissionAfterReplayRaisesOneAlarm() throws Exception {
    GatewayProcess first = startActiveGateway();
    outstation.discardInput();
    outstation.sendEvents(PULSE[0], createAsdu(30, 3, 500, "01" + createTimeTag(0)));
    waitUntilPublished();
    first.killProcess();
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
    startActiveGateway();
    outstation.sendEvents(PULSE[1], createAsdu(30, 3, 500, "00" + createTimeTag(100)));
    waitUntilPublished();

    assertThat(listAlarms()).containsExactly("500=1.0", "500=1.0?", "500=0.0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interrogatesAfterLateReplayOfConnectionThatGatewayHasReset(boolean isStopped)
      throws Exception {
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 7, "01"));
    GatewayProcess first = startActiveGateway();
    waitUntil(outstation::isAcknowledged);
    Thread.sleep(200); // No frame is unverified when the link fails.
    outstation.discardInput();
    if (isStopped) {
      first.gateway.close();
      startActiveGateway();
    } else {
      first.failingUpdates =
          update ->
              update instanceof GatewayLeaseUpdate lease
                  && lease.action() == GatewayLeaseUpdate.Action.RENEW
                  && outstation.connectionCount.get() == 1;
      waitUntil(() -> outstation.interrogationCount.get() == 2);
      waitUntilPublished();
    }
    outstation.sendEvents(createAsdu(1, 3, 7, "00"));
    waitUntilPublished();

    assertWithinTimeout("the position is interrogated", () -> hasGoodValue(7, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 500})
  void reportWithOlderTimeTagIsNotStoredAsGood(int address) throws Exception {
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, address, "01"));
    startActiveGateway();
    outstation.sendEvents(
        createAsdu(30, 3, address, "01" + createTimeTag(4_000)),
        createAsdu(30, 3, address, "00" + createTimeTag(0)));
    waitUntilPublished();

    assertThat(group.getGroupStream())
        .noneMatch(
            update ->
                update instanceof PointUpdate point
                    && point.value() == 0
                    && point.quality().equals(Quality.GOOD));
    assertWithinTimeout("the position is interrogated", () -> hasGoodValue(address, 1));
  }

  @Test
  void interrogationDoesNotMakeSecondOutdatedReportTopical() throws Exception {
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 7, "01"));
    startActiveGateway();
    outstation.sendEvents(
        createAsdu(30, 3, 7, "01" + createTimeTag(900_000)),
        createAsdu(30, 3, 7, "01" + createTimeTag(0)));
    waitUntil(() -> outstation.interrogationCount.get() == 2);
    waitUntilPublished();
    outstation.sendEvents(createAsdu(30, 3, 7, "00" + createTimeTag(600_000)));
    waitUntilPublished();

    assertThat(hasGoodValue(7, 0)).isFalse();
    assertWithinTimeout("the position is interrogated", () -> hasGoodValue(7, 1));
  }

  @Test
  void interrogatesAfterPossibleLateReplayWithoutTimeTag() throws Exception {
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 7, "01"));
    startActiveGateway().killProcess();
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
    startActiveGateway();
    outstation.sendEvents(createAsdu(1, 3, 7, "00"));
    waitUntilPublished();
    assertWithinTimeout("the position is interrogated", () -> hasGoodValue(7, 1));
  }

  @Test
  void flagsPolledChangeThatUndoesLateReplayOfUncommittedReport() throws Exception {
    outstation.interrogatedAsdus = List.of(createAsdu(3, 20, 500, "02"));
    startActiveGateway().killProcess();
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
    outstation.interrogatedAsdus = List.of(createAsdu(3, 20, 500, "01"));
    startActiveGateway();
    outstation.sendEvents(createAsdu(3, 3, 500, "01"), createAsdu(3, 3, 500, "00"));
    assertWithinTimeout("the position is interrogated", () -> listAlarms().size() == 3);

    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "500=1.0?");
  }

  @Test
  void oldEventOfSecondQueueDoesNotOutlastRecognizedNewerOne() throws Exception {
    List<String> events = new ArrayList<>(List.of(createAsdu(30, 3, 500, "00" + createTimeTag(0))));
    IntStream.range(1, 1100)
        .forEach(index -> events.add(createAsdu(30, 3, 501, "01" + createTimeTag(index))));
    events.add(createAsdu(30, 3, 500, "01" + createTimeTag(1100)));
    setPosition(1);
    GatewayProcess first = startActiveGateway();
    outstation.sendEvents(events.toArray(String[]::new));
    waitUntilPublished();
    first.gateway.close();

    startActiveGateway();
    outstation.sendEvents(events.toArray(String[]::new));
    waitUntilPublished();
    assertThat(hasGoodValue(500, 0)).isFalse();
    assertWithinTimeout("the position is interrogated", () -> hasGoodValue(500, 1));
  }

  /**
   * The outstation does not replay the pulse. It closes the connection, with a test frame
   * unanswered.
   */
  private GatewayProcess commitPulseWithoutAcknowledgement() throws Exception {
    outstation.buffersEvents = false;
    GatewayProcess process = startActiveGateway();
    waitUntil(outstation::isAcknowledged);
    outstation.discardInput();
    outstation.sendEvents(PULSE);
    waitUntil(() -> listAlarms().size() == 2 && outstation.discardedTestFrameCount.get() > 0);
    Thread.sleep(250);
    outstation.closeConnection();
    return process;
  }

  private void restartAfterEvents(String... asdus) throws Exception {
    GatewayProcess first = startActiveGateway();
    outstation.sendEvents(asdus);
    waitUntil(outstation::isAcknowledged);
    first.gateway.close();
    startActiveGateway();
  }

  private void replayLateAfterKill() throws Exception {
    outstation.buffersEvents = false;
    GatewayProcess first = startActiveGateway();
    outstation.discardInput();
    outstation.sendEvents(PULSE[0]);
    waitUntilPublished();
    first.killProcess();
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);
    startActiveGateway();
    outstation.sendEvents(createAsdu(1, 3, 501, "01"), PULSE[0]);
    waitUntilPublished();
  }

  private void reportChangesWithOneTimeTag() throws Exception {
    setPosition(0);
    GatewayProcess process = startActiveGateway();
    reportPosition(1, 0);
    reportPosition(0, 0);
    waitUntil(outstation::isAcknowledged);
    process.gateway.close();
    startActiveGateway();
  }

  private void setPosition(int value) {
    outstation.interrogatedAsdus = List.of(createAsdu(1, 20, 500, "0" + value));
  }

  private void reportPosition(int value, long timeMillis) {
    setPosition(value);
    outstation.sendEvents(createAsdu(30, 3, 500, "0" + value + createTimeTag(timeMillis)));
  }
}
