package io.gridcast.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.grid.client.FleetEvent;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.LateUpdate;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointLabel;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServedValuesTest extends ServerFixture {
  private static final PointDefinition BREAKER = createPoint(501, IecType.M_DP_TB_1);
  private static final String GOOD_ON = "3 type=31 cause=3 501=2.0";
  private static final String GOOD_OFF = "3 type=31 cause=3 501=1.0";

  private GatewayLeaseState lease;
  private long recordCount;

  @ParameterizedTest
  @CsvSource({
    "M_SP_NA_1, 1, 0, type=1 cause=3 7=1.0",
    "M_SP_TA_1, 1, 0x30, type=30 cause=3 7=1.0 substituted blocked",
    "M_SP_TB_1, 0, 0x01, type=30 cause=3 7=0.0 invalid",
    "M_SP_NA_1, 2, 0, type=1 cause=3 7=0.0 invalid",
    "M_DP_NA_1, 1.5, 0, type=3 cause=3 7=0.0 invalid",
    "M_ST_TB_1, -64, 0, type=32 cause=3 7=-64.0",
    "M_BO_NA_1, 4294967295, 0, type=7 cause=3 7=4.294967295E9",
    "M_ME_NA_1, -1, 0x01, type=9 cause=3 7=-1.0 overflow",
    "M_ME_NA_1, 1.5, 0, type=9 cause=3 7=0.0 invalid",
    "M_ME_ND_1, 0.5, 0, type=21 cause=3 7=0.5",
    "M_ME_ND_1, 0.5, 0x40, type=9 cause=3 7=0.5 not_topical",
    "M_ME_TE_1, 32767, 0, type=35 cause=3 7=32767.0",
    "M_ME_NB_1, 32768, 0, type=11 cause=3 7=0.0 invalid",
    "M_ME_NC_1, 49.98, 0x02, type=13 cause=3 7=49.98",
    "M_ME_NC_1, 1e39, 0, type=13 cause=3 7=0.0 invalid",
    "M_IT_TB_1, -5, 0x40, type=37 cause=3 7=-5.0 invalid",
    "M_EP_TD_1, 2, 0, type=38 cause=3 7=2.0",
    "M_EP_TB_1, 63, 0, type=39 cause=3 7=63.0",
    "M_EP_TF_1, 9, 0, type=40 cause=3 7=9.0",
    "M_PS_NA_1, 65535, 0, type=20 cause=3 7=65535.0"
  })
  void sendsAChangeInItsListedType(IecType type, double value, int qualityBits, String expected)
      throws IOException {
    startServer(List.of(createPoint(7, type)));
    fleet.applyUpdate(
        SUBSTATION,
        new PointUpdate(PointId.ofNumber(7), value).withQuality(new Quality(qualityBits)));
    publishValue(8, 1);

    assertThat(takeLines()).containsExactly("3 " + expected);
  }

  @Test
  void answersAGlobalInterrogationForEachCommonAddress() throws IOException {
    fleet.importList(
        4, List.of(createPoint(1, IecType.M_IT_NA_1), createPoint(2, IecType.M_ME_TF_1)));
    fleet.importList(9, List.of(BREAKER));
    fleet.importList(70_000, List.of(BREAKER));
    fleet.applyUpdate(
        ClientId.ofSubstation(4),
        new PointUpdate(PointId.ofNumber(2), 1).withType(PointType.SINGLE));
    publishValue(501, 2);
    fleet.importList(
        STATION,
        List.of(
            BREAKER, createPoint(502, IecType.M_SP_TB_1), createPoint(1 << 24, IecType.M_SP_TB_1)));
    server = fleet.startServer(0, SimulatedFleet.createSettings(false, Map.of(4, 9)));
    master = new SimulatedMaster(server);

    master.sendRequest(Asdu.createInterrogation(Asdu.GLOBAL_ADDRESS));
    master.sendRequest(Asdu.createInterrogation(4));

    List<String> lines = takeLines();
    assertThat(lines).hasSize(8).contains("4 type=100 cause=46 negative");
    assertThat(lines)
        .containsSubsequence(
            "3 type=100 cause=7",
            "3 type=1 cause=20 502=0.0 invalid not_topical",
            "3 type=3 cause=20 501=2.0",
            "3 type=100 cause=10")
        .containsSubsequence(
            "9 type=100 cause=7", "9 type=13 cause=20 2=0.0 invalid", "9 type=100 cause=10");
    assertThat(server.log).filteredOn(line -> line.contains("not served")).hasSize(3);
  }

  @Test
  void noInterrogatedValueFollowsANewerChange() throws IOException {
    startServer(
        IntStream.range(0, 2000)
            .mapToObj(address -> createPoint(address, IecType.M_ME_NC_1))
            .toList());
    master.values.clear();
    master.sendRequest(Asdu.createInterrogation(STATION));
    for (int value = 1; value <= 8; value++) {
      for (int address = 0; address < 2000; address += 50) {
        publishValue(address, value);
      }
      fleet.advanceTime(1);
      master.receiveWindow();
    }

    assertThat(master.takeLines()).filteredOn(line -> line.contains("cause=20")).hasSize(2000);
    for (int address = 0; address < 2000; address += 50) {
      PointId point = PointId.ofNumber(address);
      assertThat(
              master.values.stream()
                  .filter(value -> value.point().equals(point))
                  .map(PointUpdate::value))
          .isSorted()
          .endsWith(8.0);
    }
  }

  @Test
  void aMasterThatDoesNotInterrogateGetsABackgroundScan() throws IOException {
    startServer(List.of(BREAKER));
    publishValue(501, 1);
    takeLines();
    master = new SimulatedMaster(server);
    advanceTime(6000);

    assertThat(master.takeLines()).containsExactly("3 type=3 cause=2 501=1.0");
  }

  @Test
  void aGatewaysPointIsTopicalOnlyWithItsOwnHeartbeats() throws IOException {
    startServer(List.of(BREAKER));
    acquireLease(1);
    appendValue(Evidence.INTERROGATION, 2, 0);
    assertThat(takeLines()).containsExactly(GOOD_ON + " not_topical");
    for (int count = 0; count < 6; count++) {
      appendHeartbeat();
    }
    appendValue(Evidence.INTERROGATION, 2, 0);
    assertThat(takeLines()).containsExactly(GOOD_ON);
    appendValue(Evidence.REPORT, 1, fleet.getMicros() - 70_000);
    long expectedMicros = fleet.getMicros() - 70_000;
    assertThat(takeLines()).containsExactly(GOOD_OFF);
    assertThat(master.values)
        .last()
        .extracting(PointUpdate::sourceTimeMicros)
        .isEqualTo(expectedMicros);

    advanceTime(3700);
    assertThat(master.takeLines()).isEmpty();
    advanceTime(200);
    assertThat(master.takeLines()).containsExactly(GOOD_OFF + " not_topical");
    appendHeartbeat();
    assertThat(takeLines()).containsExactly(GOOD_OFF);

    fleet.applyUpdate(SUBSTATION, new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.RELEASE, 1));
    acquireLease(2);
    appendHeartbeat();
    assertThat(takeLines()).containsExactly(GOOD_OFF + " not_topical");
  }

  @Test
  void aLateEventIsFollowedByTheCurrentValue() throws IOException {
    publishValue(501, 2);
    startServer(List.of(BREAKER));
    fleet.appendEvent(SUBSTATION, new LateUpdate(createUpdate(501, 1).withSourceTime(1_000_000)));

    assertThat(takeLines()).containsExactly(GOOD_OFF + " not_topical", GOOD_ON);
  }

  @Test
  void aReachableGroupIsNotTopicalUntilItsStreamHasCaughtUp() throws IOException {
    publishValue(501, 2);
    startServer(List.of(BREAKER));
    server.stream.add(new FleetEvent.Unreachable(0, "test"));
    assertThat(takeLines()).containsExactly(GOOD_ON + " not_topical");

    server.isStreamHeld = true;
    server.core.handleEvent(new FleetEvent.Reachable(0));
    publishValue(501, 0);
    publishValue(501, 1);
    assertThat(takeLines()).isEmpty();
    server.deliverEvent();
    assertThat(takeLines()).containsExactly("3 type=31 cause=3 501=0.0 not_topical");
    server.deliverEvent();
    assertThat(takeLines()).containsExactly(GOOD_OFF + " not_topical", GOOD_OFF);
  }

  @Test
  void anOldEventIsNotTopical() throws IOException {
    publishValue(501, 2);
    startServer(List.of(BREAKER));
    server.isStreamHeld = true;
    publishValue(501, 1);
    advanceTime(5000);
    publishValue(501, 2);
    server.deliverEvent();

    assertThat(takeLines()).containsExactly(GOOD_ON + " not_topical", GOOD_OFF + " not_topical");
  }

  @Test
  void aGapOrAFailureNeedsANewSnapshot() throws IOException {
    publishValue(501, 2);
    startServer(List.of(BREAKER));
    publishValue(501, 1);
    server.stream.clear();
    server.stream.add(new FleetEvent.Gap(0, 1, 2));
    advanceTime(10_000);
    assertThat(master.takeLines()).containsExactly(GOOD_ON + " not_topical");
    server.followGroups(Set.of(0));
    assertThat(takeLines()).containsExactly(GOOD_OFF);

    server.stream.add(new FleetEvent.Failure(0, "test"));
    assertThat(takeLines()).containsExactly(GOOD_OFF + " not_topical");
    advanceTime(5000);
    assertThat(takeLines()).containsExactly(GOOD_OFF);
  }

  @Test
  void aNewHistoryWithdrawsValuesAndLists() throws IOException {
    PointDefinition other = createPoint(502, IecType.M_DP_TB_1);
    fleet.importList(4, List.of(BREAKER));
    startServer(List.of(BREAKER, other));
    publishValue(501, 2);
    publishValue(502, 2);
    takeLines();

    fleet.replaceHistory(
        () -> { // The new list has the revision of the old one.
          fleet.importList(STATION, List.of(BREAKER, other, createPoint(503, IecType.M_SP_NA_1)));
          List.of(3, 1).forEach(value -> publishValue(501, value));
          publishValue(503, 1);
        });

    assertThat(takeLines())
        .filteredOn(line -> !line.endsWith("not_topical"))
        .containsExactly("3 type=1 cause=3 503=1.0", GOOD_OFF);
    assertThat(master.values).noneMatch(value -> value.value() == 3);
    master.sendRequest(Asdu.createInterrogation(4));
    master.sendRequest(Asdu.createInterrogation(STATION));
    assertThat(takeLines())
        .contains("4 type=100 cause=46 negative", "3 type=3 cause=20 502=2.0 not_topical");
  }

  @Test
  void theEndOfAShorterHistoryMakesNoValueGood() throws IOException {
    checkFormatBeforeHistoryChange(List.of());
  }

  @Test
  @ExpectedFailure("format-noticed-late")
  void theEndOfAnEquallyLongHistoryMakesNoValueGood() throws IOException {
    checkFormatBeforeHistoryChange(List.of(1));
  }

  /** The subscription reports the group as reachable before it reports the new history. */
  private void checkFormatBeforeHistoryChange(List<Integer> newValues) throws IOException {
    startServer(List.of(BREAKER));
    publishValue(501, 2);
    takeLines();
    server.core.handleEvent(new FleetEvent.Unreachable(0, "test"));
    takeLines();
    server.isStreamHeld = true;
    long oldSequence = server.reachedSequence;
    fleet.replaceHistory(
        () -> {
          fleet.importList(STATION, List.of(BREAKER));
          newValues.forEach(value -> publishValue(501, value));
        });
    server.reachedSequence = oldSequence;
    server.core.handleEvent(new FleetEvent.Reachable(0));
    advanceTime(5000);
    assertThat(master.takeLines()).isEmpty();

    server.isStreamHeld = false;
    publishValue(501, 1);
    assertThat(takeLines()).last().isEqualTo(GOOD_OFF);
  }

  @Test
  void aNewListInvalidatesWhatItRemovesAndReportsWhatItAdds() throws IOException {
    List.of(1, 2, 3, 4).forEach(address -> publishValue(address, 1));
    PointDefinition kept = createPoint(1, IecType.M_SP_NA_1);
    startServer(
        List.of(kept, createPoint(2, IecType.M_SP_NA_1), createPoint(3, IecType.M_SP_NA_1)));

    fleet.importList(
        STATION,
        List.of(kept, createPoint(3, IecType.M_ME_NC_1), createPoint(4, IecType.M_ME_NC_1)));
    List<String> lines = takeLines();
    assertThat(lines)
        .contains(
            "3 type=1 cause=3 2=1.0 invalid not_topical",
            "3 type=1 cause=3 3=1.0 invalid not_topical")
        .filteredOn(line -> !line.endsWith("not_topical") && !line.endsWith("invalid"))
        .containsExactlyInAnyOrder(
            "3 type=1 cause=3 1=1.0", "3 type=13 cause=3 3=1.0", "3 type=13 cause=3 4=1.0");

    fleet.importList(STATION, List.of());
    assertThat(takeLines())
        .allMatch(line -> line.endsWith("not_topical"))
        .filteredOn(line -> line.contains("invalid"))
        .hasSize(3);
    master.sendRequest(Asdu.createInterrogation(STATION));
    assertThat(takeLines()).containsExactly("3 type=100 cause=46 negative");
  }

  @Test
  void theListOfAReassignedSubstationDelaysNoOther() throws IOException {
    fleet.importList(2, List.of(BREAKER));
    fleet.reassignedSubstation = 2;
    startServer(List.of(BREAKER));
    publishValue(501, 2);

    assertThat(takeLines()).containsExactly(GOOD_ON);
  }

  @Test
  void aValueThatAnImportMovesIsNotGoodAtItsOldAddress() throws IOException {
    startServer(List.of(new PointDefinition(1, "Q0", IecType.M_SP_NA_1)));
    fleet.applyUpdate(SUBSTATION, new PointUpdate(PointId.parse("Q0"), 1));
    takeLines();

    fleet.importList(
        STATION,
        List.of(
            new PointDefinition(1, "Q8", IecType.M_SP_NA_1),
            new PointDefinition(2, "Q0", IecType.M_SP_NA_1)));
    takeLines();
    // A snapshot that precedes the move has the value with its former name.
    fleet.appendEvent(
        SUBSTATION,
        createUpdate(1, 1).withLabel(1, PointType.SINGLE, new PointLabel("Q0", "", 1, null, 0)));
    takeLines();
    master.sendRequest(Asdu.createInterrogation(STATION));

    assertThat(takeLines())
        .contains("3 type=1 cause=20 1=1.0 not_topical", "3 type=1 cause=20 2=1.0");
  }

  private void acquireLease(long leaseId) {
    lease =
        fleet.applyUpdate(
            SUBSTATION, new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.ACQUIRE, leaseId));
    recordCount = 0;
  }

  private void appendValue(Evidence evidence, int value, long timeMicros) {
    PointUpdate object =
        new PointUpdate(BREAKER.getPoint(), value)
            .withType(PointType.DOUBLE)
            .withSourceTime(timeMicros);
    appendRecord(new ConnectionRecord.Values(evidence, timeMicros != 0, List.of(object)));
  }

  private void appendHeartbeat() {
    appendRecord(new ConnectionRecord.Heartbeat(fleet.getMicros()));
  }

  private void appendRecord(ConnectionRecord record) {
    fleet.applyUpdate(
        SUBSTATION,
        new ConnectionAppend(
            lease.leaseId(), lease.connectionId(), recordCount, recordCount++, List.of(record)));
  }
}
