package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.HistoryEntry;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointLabel;
import io.gridcast.grid.message.PointListPage;
import io.gridcast.grid.message.PointListPermission;
import io.gridcast.grid.message.PointListStatus;
import io.gridcast.grid.message.PointListUpdate;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Scaling;
import io.gridcast.grid.message.SubstationPoint;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PointListImportTest extends PointListFixture {
  @Test
  void showsNothingBeforeTheActivationAndRecordsThat() {
    importList(List.of(BATTERY));
    PointListUpdate.Activate activation = stageList(DEFINITIONS);
    assertThat(readList()).isEqualTo(new PointListPage(1, 1, List.of(BATTERY)));

    group.applyUpdate(ADMINISTRATOR, activation);

    assertThat(readList()).isEqualTo(new PointListPage(2, 5, DEFINITIONS));
    PointListStatus status = new PointListStatus(INDEX, true, 2, 5, "ana");
    assertThat(group.getGroupStream()).endsWith(status);
    assertThat(group.answerQuery(CONSOLE, new GridQuery.ReadHistory(INDEX, 2)))
        .map(HistoryEntry::event)
        .containsExactly(new GridEvent.PointListChange(ADMINISTRATOR, status));
  }

  @Test
  void refusesAnImportThatIsIncompleteOrSuperseded() {
    PointListUpdate.Activate first = stageList(DEFINITIONS);
    assertRejected(
        ADMINISTRATOR,
        new PointListUpdate.Activate(INDEX, first.importId(), 6, ""),
        "stagedCount=5");
    PointListUpdate.Activate second = stageList(List.of(BATTERY));
    assertRejected(ADMINISTRATOR, first, "no longer in progress");

    group.applyUpdate(ADMINISTRATOR, second);

    assertThat(readList().definitions()).containsExactly(BATTERY);
    assertRejected(ADMINISTRATOR, second, "no longer in progress");
  }

  @Test
  void refusesRepeatedPointsAndUnusableFeedback() {
    Map<List<PointDefinition>, String> cases =
        Map.of(
            List.of(BATTERY, new PointDefinition(ADDRESS, "other", IecType.M_SP_NA_1)),
                "is repeated",
            List.of(BATTERY, new PointDefinition(1, "DC.OK", IecType.M_SP_NA_1)), "is repeated",
            List.of(BREAKER_COMMAND), "has not been staged",
            List.of(new PointDefinition(501, "Q0", IecType.M_ME_NC_1), BREAKER_COMMAND),
                "does not show the effect");
    cases.forEach(
        (list, reason) -> assertThatThrownBy(() -> stageList(list)).hasMessageContaining(reason));
  }

  @Test
  void distinguishesNamesWithEqualHashes() {
    importList(
        List.of(
            new PointDefinition(1, "Aa", IecType.M_ME_NC_1),
            new PointDefinition(2, "BB", IecType.M_ME_NC_1)));
    publishValue("BB", 7);

    assertThat(readPoint(1)).isEmpty();
    assertThat(readPoint(2).orElseThrow().value()).isEqualTo(7);
  }

  @Test
  void deletesTheRowsOfReplacedListsAndAbandonedImports() {
    importList(DEFINITIONS);
    int keyCount = group.getKeyCount();
    List<PointDefinition> longList =
        IntStream.range(0, 2048)
            .mapToObj(index -> new PointDefinition(index * 1000, "P" + index, IecType.M_SP_NA_1))
            .toList();
    importList(longList);
    stageList(longList);
    importList(DEFINITIONS);
    assertThat(group.getKeyCount()).isGreaterThan(longList.size());
    do {
      group.advanceTime(1_000_000);
    } while (group.fireDueTimers() > 0);

    assertThat(group.getKeyCount()).as("with two more history entries").isEqualTo(keyCount + 2);
    assertThat(group.usedBytes.get(ADMINISTRATOR)).isEqualTo(group.countStoredBytes());
  }

  @Test
  void needsTheAdministratorOrAPermittedConsole() {
    PointListUpdate begin = new PointListUpdate.Begin(INDEX, 1);
    assertRejected(SUBSTATION, begin, "may not change a point list");
    assertRejected(CONSOLE, begin, "may not change a point list");
    assertRejected(CONSOLE, new PointListPermission(0, true), "needs role=ADMINISTRATOR");

    group.applyUpdate(ADMINISTRATOR, new PointListPermission(0, true));
    assertThat(group.applyUpdate(CONSOLE, begin).needsSweep()).isFalse();
    assertRejected(ClientId.ofConsole(1), begin, "may not change a point list");
    assertThat(group.applyUpdate(ADMINISTRATOR, new PointListPermission(0, false))).isTrue();
    assertRejected(CONSOLE, begin, "may not change a point list");
  }

  @Test
  void scalesReadsAndEventsWithoutChangingStoredValues() {
    publishValue("101", 11_520);
    PointState raw = readPoint(101).orElseThrow();
    importList(DEFINITIONS);

    PointState scaled =
        raw.withLabel(115.2, PointType.SCALED, new PointLabel("BB1.U", "kV", 11_520, null, 2));
    PointFilter filter = new PointFilter(List.of(), List.of(PointId.parse("BB1.U")));
    assertThat(group.answerQuery(CONSOLE, new GridQuery.ReadPoint(INDEX, PointId.parse("BB1.U"))))
        .contains(scaled);
    assertThat(group.answerQuery(CONSOLE, new GridQuery.ListPoints(INDEX, null)))
        .containsExactly(scaled);
    assertThat(
            group.answerQuery(CONSOLE, new GridQuery.ScanPoints(PointRange.ALL, filter)).entries())
        .containsExactly(new SubstationPoint(INDEX, scaled));
    importList(List.of());
    assertThat(readPoint(101)).contains(raw);

    importList(DEFINITIONS);
    publishValue("BB1.U", 11_530);
    assertThat(listStreamUpdates())
        .last()
        .extracting(PointUpdate::point, PointUpdate::value)
        .containsExactly(VOLTAGE.getPoint(), 115.3);
  }

  @Test
  void roundsADecimalScalingOnce() {
    assertThat(new Scaling(0.1, -40).computeValue(1020)).isEqualTo(62);
    assertThat(new Scaling(0.1, 0).computeValue(3)).isEqualTo(0.3);
    assertThat(new Scaling(10, 0).computeValue(-1e308)).isEqualTo(-Double.MAX_VALUE);
  }
}
