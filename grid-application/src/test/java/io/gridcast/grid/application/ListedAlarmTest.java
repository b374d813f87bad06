package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.Message;
import io.gridcast.grid.extension.ExtensionManifest;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmCondition;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointListUpdate;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListedAlarmTest extends PointListFixture {
  @Test
  void raisesAtALimitAndClearsBeyondTheDeadband() {
    importList(DEFINITIONS);
    for (double rawValue :
        new double[] {11_530, 12_100, 12_101, 12_200, 12_301, 12_251, 12_250, 12_051}) {
      publishValue("101", rawValue);
    }
    assertThat(readEntry("BB1.U").isActive()).isTrue();
    publishValue("101", 12_050);

    assertThat(listConditions())
        .containsExactly(
            AlarmCondition.HIGH,
            AlarmCondition.HIGH_HIGH,
            AlarmCondition.HIGH,
            AlarmCondition.NORMAL);
    AlarmEntry entry = readEntry("BB1.U");
    assertThat(entry.isActive()).isFalse();
    assertThat(entry.lastOccurrence())
        .extracting(AlarmEntry.Occurrence::number, AlarmEntry.Occurrence::value)
        .containsExactly(2L, 123.01);
    assertThat(entry.label().priority()).isEqualTo(2);
  }

  @Test
  void anAcknowledgedEntryLeavesTheListWhenItsValueReturns() {
    importList(DEFINITIONS);
    publishValue("101", 10_000);
    group.applyUpdate(CONSOLE, new AlarmAcknowledgement(INDEX, PointId.parse("BB1.U"), 1, 0, ""));
    GridQuery.ListAlarms query = new GridQuery.ListAlarms(PointRange.ALL, false);
    assertThat(group.answerQuery(CONSOLE, query).entries())
        .map(entry -> entry.label().condition())
        .containsExactly(AlarmCondition.LOW);

    publishValue("101", 11_000);

    assertThat(group.answerQuery(CONSOLE, query).entries()).isEmpty();
  }

  @Test
  void aNewListChecksTheStoredValues() {
    group.applyUpdate(SUBSTATION, new PointUpdate(BATTERY.getPoint(), 1).withAlarm(true));
    publishValue("101", 12_500);
    assertThat(readEntry("500").isActive()).isTrue();

    importList(DEFINITIONS);
    assertThat(List.of(readEntry("DC.OK").isActive(), readEntry("101").isActive()))
        .containsExactly(false, true);

    importList(List.of(BATTERY, new PointDefinition(101, "BB1.U", IecType.M_ME_NB_1)));
    assertThat(readEntry("101").isActive()).isFalse();
    assertThat(listConditions()).containsExactly(AlarmCondition.HIGH_HIGH, AlarmCondition.NORMAL);
  }

  @Test
  void aValueThatWasPublishedByNameContinuesAtItsAddress() {
    publishValue("DC.OK", 0);
    group.applyUpdate(SUBSTATION, new PointUpdate(PointId.parse("TRIP"), 1).withAlarm(true));
    PointListUpdate.Activate activation =
        stageList(List.of(BATTERY, new PointDefinition(510, "TRIP", IecType.M_SP_TB_1)));
    group.applyUpdate(ADMINISTRATOR, activation);
    assertThat(group.answerQuery(CONSOLE, new GridQuery.ReadPoint(INDEX, PointId.parse("TRIP"))))
        .isPresent();

    group.applyUpdate(ADMINISTRATOR, new PointListUpdate.Sweep(INDEX));

    assertThat(group.answerQuery(CONSOLE, new GridQuery.ListPoints(INDEX, null)))
        .map(state -> state.point() + "=" + state.value())
        .containsExactly("500=0.0", "510=1.0");
    assertThat(
            group.answerQuery(CONSOLE, new GridQuery.ListAlarms(PointRange.ALL, false)).entries())
        .filteredOn(AlarmEntry::isActive)
        .map(entry -> entry.point().number())
        .containsExactly(500, 510);
  }

  @Test
  void aProgramsNormalValueEndsTheAlarmOfAGatewayAndOfANewList() {
    importList(DEFINITIONS);
    TestConnection connection = replaceConnection();
    publishValue("DC.OK", 1);
    publishValue("DC.OK", 1);
    connection.appendRecords(createValues(Evidence.REPORT, 0));
    assertThat(readEntry("DC.OK").isActive()).isTrue();
    publishValue("DC.OK", 1);
    assertThat(readEntry("DC.OK").isActive()).isFalse();

    publishValue("101", 11_000);
    importList(List.of(createSwitch(101, "BB1.U", IecType.M_SP_NA_1)));
    assertThat(readEntry("101").isActive()).isTrue();
    publishValue("101", 1);
    assertThat(readEntry("101").isActive()).isFalse();
  }

  @Test
  void aValueOfAnotherTypeIsNotScaledAndIsAnAlarm() {
    importList(DEFINITIONS);
    group.applyUpdate(
        SUBSTATION, new PointUpdate(VOLTAGE.getPoint(), 115).withType(PointType.FLOAT));
    publishValue("DC.OK", 7);

    assertThat(readPoint(101).orElseThrow())
        .extracting(PointState::value, state -> state.label().unit())
        .containsExactly(115.0, "");
    assertThat(listConditions())
        .containsExactly(AlarmCondition.WRONG_TYPE, AlarmCondition.WRONG_TYPE);
  }

  @Test
  void aGatewaysContactIsAnAlarmOutsideItsNormalState() {
    importList(DEFINITIONS);
    TestConnection connection = openSettledConnection();
    assertThat(readEntry("DC.OK").isActive()).isTrue();

    connection.appendRecords(
        createValues(Evidence.SCAN, 0), createValues(Evidence.REPORT, 0, 1, 1));

    assertThat(listConditions())
        .containsExactly(AlarmCondition.ABNORMAL, AlarmCondition.ABNORMAL, AlarmCondition.NORMAL);
    assertThat(readEntry("DC.OK").isActive()).isFalse();
  }

  @Test
  void aPossibleReplayEndsNoAlarm() {
    importList(DEFINITIONS);
    openSettledConnection();
    TestConnection successor = replaceConnection();

    successor.appendRecords(createValues(Evidence.REPORT, 1));
    assertThat(readEntry("DC.OK").isActive()).isTrue();
    successor.appendRecords(createValues(Evidence.INTERROGATION, 1));
    assertThat(readEntry("DC.OK").isActive()).isFalse();
  }

  @Test
  void aLateAlarmCountsAndIsFollowedByThePresentCondition() {
    importList(DEFINITIONS);
    TestConnection ended = openSettledConnection();
    ended.appendRecords(createValues(Evidence.REPORT, 1));
    replaceConnection().appendRecords(createValues(Evidence.INTERROGATION, 1));

    ended.appendRecords(createValues(Evidence.REPORT, 0));

    assertThat(listConditions())
        .endsWith(AlarmCondition.NORMAL, AlarmCondition.ABNORMAL, AlarmCondition.NORMAL);
    assertThat(readEntry("DC.OK"))
        .extracting(AlarmEntry::isActive, entry -> entry.lastOccurrence().number())
        .containsExactly(false, 2L);
  }

  @Test
  void aFullGroupStillDeliversTheAlarm() {
    importList(DEFINITIONS);
    TestConnection connection = replaceConnection();
    connection.appendRecords(createValues(Evidence.INTERROGATION, 1));
    connection.appendHeartbeats(connection.lease.missingHeartbeatCount());
    group.refusesGrowth = true;

    connection.submitAppend(
        connection
            .createAppend(connection.nextIndex, createValues(Evidence.REPORT, 0))
            .withoutGrowth());

    assertThat(listConditions()).containsExactly(AlarmCondition.ABNORMAL);
    assertThat(readEntry("alarms/overflow").isAcknowledged()).isFalse();
  }

  @Test
  void anExtensionRaisesAndClearsItsOwnAlarm() {
    Message message = new Message(SUBSTATION, 1, group.advanceTime(0), new byte[0]);
    group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(1), 0)); // Sets the sender.
    ExtensionContext context =
        new ExtensionContext(
            new ExtensionHooks(ExtensionManifest.parse(MANIFEST), null), message, group);
    context.clearAlarm(INDEX, "underfrequency", 50);
    context.raiseAlarm(INDEX, "underfrequency", 48.6, 1);
    context.raiseAlarm(INDEX, "underfrequency", 48.5, 1);
    assertThat(readEntry("extension/underfrequency"))
        .extracting(
            AlarmEntry::isActive,
            entry -> entry.label().priority(),
            entry -> entry.lastOccurrence().value())
        .containsExactly(true, 1, 48.6);

    context.clearAlarm(INDEX, "underfrequency", 50);

    assertThat(readEntry("extension/underfrequency").isActive()).isFalse();
    assertThat(listConditions()).containsExactly(AlarmCondition.ABNORMAL, AlarmCondition.NORMAL);
  }
}
