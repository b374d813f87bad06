package io.gridcast.gateway;

import static io.gridcast.gateway.GatewayFixture.waitUntil;
import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each alarm is raised once, wherever a gateway or its connection ends. */
class GatewayRestartTest extends ScriptedGatewayFixture {
  private static final List<String> EXPECTED_ALARMS = List.of("500=1.0", "500=0.0", "501=1.0");

  @ParameterizedTest
  @CsvSource({"1,0", "30,1", "30,2", "30,3"})
  void raisesEachAlarmOnceAfterKillBetweenCommitAndAcknowledgement(int typeId, int committedCount)
      throws Exception {
    killBeforeAcknowledgement(typeId, committedCount);
    assertThat(listAlarms()).isEqualTo(EXPECTED_ALARMS);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "2,2", "1,3"})
  @ExpectedFailure("takeover-replay-without-tag-raised-twice")
  void raisesEachAlarmOnceAfterKillThatFollowsCommitOfFrameWithoutTimeTags(
      int typeId, int committedCount) throws Exception {
    raisesEachAlarmOnceAfterKillBetweenCommitAndAcknowledgement(typeId, committedCount);
  }

  @Test
  @ExpectedFailure("takeover-replay-without-tag-raised-twice")
  void raisesEachAlarmWithoutTimeTagOnceAfterOneCommitFails() throws Exception {
    raisesEachAlarmOnceAndInOrderAfterOneCommitFails(1, String.join(" ", EXPECTED_ALARMS));
  }

  /**
   * The successor sees the same as from an outstation that discards the frame and repeats its
   * changes.
   */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 500=1.0 500=1.0? 500=0.0 501=1.0",
    "2, 2, 500=1.0 500=0.0 500=1.0? 500=0.0? 501=1.0",
    "1, 3, 500=1.0 500=0.0 501=1.0 500=1.0? 500=0.0? 501=1.0?"
  })
  void flagsReplayOfCommittedFrameWithoutTimeTagsAfterKill(
      int typeId, int committedCount, String expected) throws Exception {
    killBeforeAcknowledgement(typeId, committedCount);

    assertThat(listAlarms()).containsExactly(expected.split(" "));
  }

  @ParameterizedTest
  @CsvSource({
    "30, 500=1.0 500=0.0 501=1.0",
    "1, 500=1.0 500=0.0 501=1.0 500=1.0? 500=0.0? 501=1.0?"
  })
  void raisesEachAlarmOnceAndInOrderAfterOneCommitFails(int typeId, String expected)
      throws Exception {
    AtomicInteger alarmCount = new AtomicInteger();
    startActiveGateway().failingUpdates =
        update ->
            update instanceof PointUpdate point
                && point.alarm()
                && alarmCount.incrementAndGet() == 2;
    sendAlarms(typeId);
    waitUntil(() -> outstation.connectionCount.get() == 2);
    waitUntilPublished();

    assertThat(listAlarms()).containsExactly(expected.split(" "));
  }

  @Test
  void rejectedPointDoesNotBlockLaterAlarms() throws Exception {
    startActiveGateway().rejectedUpdates =
        update -> update instanceof PointUpdate point && point.point().number() == 500;
    sendAlarms(1);
    waitUntil(outstation::isAcknowledged);
    assertThat(listAlarms()).containsExactly("501=1.0");
  }

  @Test
  void raisesNewAlarmThatEqualsStartOfUnacknowledgedSequence() throws Exception {
    GatewayProcess first = startActiveGateway();
    first.failingUpdates = update -> update instanceof GatewayLeaseUpdate;
    sendAlarms(1);
    waitUntil(outstation::isAcknowledged);
    first.killProcess();
    group.advanceTime(45_000_000);

    startActiveGateway();
    outstation.sendEvents(createAsdu(1, 3, 500, "01"));
    waitUntil(outstation::isAcknowledged);
    assertThat(listAlarms()).containsExactly("500=1.0", "500=0.0", "501=1.0", "500=1.0?");
  }

  @Test
  void stopAcknowledgesAlarmsAndSuccessorRaisesEqualNewOnes() throws Exception {
    GatewayProcess first = startActiveGateway();
    sendAlarms(1);
    waitUntil(() -> group.getAlarms().size() == 3);
    first.gateway.close();
    assertThat(outstation.isAcknowledged()).isTrue();
    assertThat(readPoint("500").quality().getFlags()).containsExactly(Quality.Flag.NOT_TOPICAL);

    outstation.closeConnection();
    sendAlarms(1);
    startActiveGateway();
    assertThat(listAlarms()).hasSize(6);
  }

  @Test
  void pointsOfKilledGatewayBecomeNotTopical() throws Exception {
    sendAlarms(1);
    startActiveGateway().killProcess();
    group.advanceTime(45_000_000);
    assertThat(readPoint("500").quality().getFlags()).containsExactly(Quality.Flag.NOT_TOPICAL);
  }

  @Test
  void raisesAlarmForPointThatChangedWhileGatewayWasDown() throws Exception {
    outstation.interrogatedAsdus =
        List.of(
            createAsdu(1, 20, 500, "00"), createAsdu(1, 20, 501, "00"), createAsdu(1, 20, 7, "00"));
    startActiveGateway().gateway.close();
    outstation.interrogatedAsdus =
        List.of(
            createAsdu(1, 20, 500, "00"), createAsdu(1, 20, 501, "01"), createAsdu(1, 20, 7, "01"));
    startActiveGateway();
    assertThat(listAlarms()).containsExactly("501=1.0");
  }

  @Test
  void comparesStoredPointsBeyondFirstPage() throws Exception {
    for (int address = 400; address < 1100; address++) {
      group.applyUpdate(GatewayFixture.SUBSTATION, new PointUpdate(PointId.ofNumber(address), 0));
    }
    outstation.interrogatedAsdus =
        List.of(createAsdu(1, 20, 756, "01"), createAsdu(1, 20, 999, "01"));
    startActiveGateway();
    assertThat(listAlarms()).containsExactly("756=1.0", "999=1.0");
  }

  private void killBeforeAcknowledgement(int typeId, int committedCount) throws Exception {
    GatewayProcess first = startActiveGateway();
    first.failingUpdates = update -> group.getAlarms().size() == committedCount;
    outstation.discardInput();
    sendAlarms(typeId);
    waitUntil(() -> group.getAlarms().size() == committedCount);
    first.killProcess();
    group.advanceTime(45_000_000);
    startActiveGateway();
  }

  private void sendAlarms(int typeId) {
    String timeTag = Map.of(1, "", 2, "e8031e", 30, "e8031e0a06011b").get(typeId);
    outstation.sendEvents(
        "%02x0303000100f4010001%2$sf4010000%2$sf5010001%2$s".formatted(typeId, timeTag));
  }
}
