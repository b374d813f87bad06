package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Encodable;
import io.gridcast.grid.message.Actor;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.AlarmShelving;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.HistoryEntry;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Tag;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Limits, retention, and the alarms of gateways. {@link ControlRoomModelTest} has the rules. */
class ControlRoomTest extends ConnectionFixture {
  private static final int INDEX = SUBSTATION.index();
  private static final PointId POINT = PointId.ofNumber(ADDRESS);
  private static final String LONGEST_OPERATOR = "o".repeat(Actor.MAX_OPERATOR_BYTES);
  private static final String LONGEST_REASON = "r".repeat(Tag.MAX_REASON_BYTES);

  @Test
  void labelledRepeatReopensTheSameEntry() {
    openSettledConnection().appendRecords(createValues(Evidence.REPORT, 1));
    AlarmAcknowledgement acknowledgement = new AlarmAcknowledgement(readEntry(POINT), "ana");
    assertThat(group.applyUpdate(CONSOLE, acknowledgement).isAcknowledged()).isTrue();
    replaceConnection().appendRecords(createValues(Evidence.REPORT, 1));

    assertThat(group.applyUpdate(CONSOLE, acknowledgement).isAcknowledged()).isFalse();
    assertThat(listEntries())
        .map(AlarmEntry::point)
        .containsExactly(POINT, GridEvent.Alarm.CONNECTION_POINT);
    assertThat(readEntry(POINT).lastOccurrence().possibleRepeat()).isTrue();
  }

  @Test
  void lateReturnToNormalLeavesEntryActive() {
    TestConnection old = openSettledConnection();
    replaceConnection().appendRecords(createValues(Evidence.REPORT, 1));
    old.appendRecords(createValues(Evidence.REPORT, 0));
    assertThat(readEntry(POINT).lastOccurrence().number()).isEqualTo(2);
    assertThat(readEntry(POINT).lastOccurrence().value()).isEqualTo(1);
    assertThat(readEntry(POINT).isActive()).isTrue();
  }

  @Test
  void lostGatewayIsActiveUntilItsReturn() {
    openSettledConnection().appendEnd(true);
    assertThat(readEntry(GridEvent.Alarm.CONNECTION_POINT).isActive()).isTrue();
    openSettledConnection();
    group.applyUpdate(CONSOLE, new AlarmAcknowledgement(listEntries().get(0), ""));
    assertThat(listEntries()).isEmpty();
  }

  @Test
  void measurementIsActiveUntilAnotherValueHasNoAlarm() {
    group.applyUpdate(SUBSTATION, new PointUpdate(POINT, 120).withAlarm(true));
    group.applyUpdate(SUBSTATION, new PointUpdate(POINT, 120));
    assertThat(readEntry(POINT).isActive()).isTrue();
    group.applyUpdate(SUBSTATION, new PointUpdate(POINT, 60));
    assertThat(readEntry(POINT).isActive()).isFalse();
  }

  @Test
  void alarmWithoutRoomGoesToOverflowEntry() {
    TestConnection connection = openSettledConnection();
    connection.appendRecords(
        createValues(Evidence.REPORT, 1),
        createFrame(Evidence.INTERROGATION, createObject(501, 0)));
    group.refusesGrowth = true;
    connection.submitAppend(
        connection
            .createAppend(
                connection.nextIndex,
                createFrame(
                    Evidence.REPORT,
                    createObject(ADDRESS, 0),
                    createObject(501, 1),
                    createObject(502, 1)))
            .withoutGrowth());
    assertThat(listEntries())
        .map(entry -> entry.point() + ":" + entry.lastOccurrence().number())
        .containsExactly("500:2", "alarms/overflow:2");
  }

  @Test
  void tagHoldsInFullGroup() {
    GridEvent.CommandIssued issued = sendCommand(POINT);
    setTag(POINT);
    group.refusesGrowth = true;
    assertThatThrownBy(() -> sendCommand(POINT)).hasMessageContaining(LONGEST_REASON);
    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, new CommandClaim(issued)))
        .hasMessageContaining("state quota exceeded");
    group.refusesGrowth = false;
    assertThat(group.applyUpdate(SUBSTATION, new CommandClaim(issued)).refusal())
        .endsWith(LONGEST_REASON);
  }

  /** A rollback that loses a claim leaves the same state as a command that was never claimed. */
  @Test
  void substationsOwnResultPrecedesTheRefusalOfAnUnclaimedCommand() {
    GridEvent.CommandIssued executed = sendCommand(POINT);
    GridEvent.CommandIssued waiting = sendCommand(POINT);
    assertThat(setTag(POINT).refusedCount()).isEqualTo(2);

    group.applyUpdate(SUBSTATION, new CommandResult(executed, CommandResult.Status.UNKNOWN, ""));
    group.applyUpdate(SUBSTATION, new CommandClaim(waiting));

    assertThat(readHistory())
        .map(HistoryEntry::event)
        .filteredOn(GridEvent.CommandCompleted.class::isInstance)
        .map(event -> ((GridEvent.CommandCompleted) event).result().status())
        .containsExactly(CommandResult.Status.UNKNOWN, CommandResult.Status.FAILED);
  }

  @Test
  void outageEndsShelvingAndOtherHistoryIsNotAcknowledged() {
    raiseAlarm(POINT);
    group.applyUpdate(CONSOLE, new AlarmShelving(INDEX, POINT, 60_000, ""));
    group.epochMicros = group.advanceTime(1);
    assertThat(readEntry(POINT).isShelved()).isFalse();
    assertThatThrownBy(
            () -> group.applyUpdate(CONSOLE, new AlarmAcknowledgement(INDEX, POINT, 1, 5, "")))
        .hasMessageContaining("names another alarm");
  }

  @Test
  void substationNeitherActsNorListsOthers() {
    setTag(POINT);
    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, new TagClear(INDEX, POINT, 1, "", "")))
        .hasMessageContaining("role=CONSOLE");
    assertThatThrownBy(
            () ->
                group.answerQuery(
                    SUBSTATION, new GridQuery.ListTags(new PointRange(INDEX, null, 9))))
        .hasMessageContaining("may not read");
    assertThat(
            group
                .answerQuery(SUBSTATION, new GridQuery.ListTags(PointRange.ofSubstation(INDEX)))
                .entries())
        .hasSize(1);
  }

  @Test
  void refusesInvalidText() {
    for (String reason : List.of("", "  ", "a\nb", LONGEST_REASON + "r")) {
      assertThatThrownBy(() -> new TagSet(INDEX, POINT, reason, "")).hasMessageContaining("reason");
    }
    assertThatThrownBy(() -> new TagSet(INDEX, POINT, "crew", LONGEST_OPERATOR + "o"))
        .hasMessageContaining("operatorBytes=65");
  }

  @Test
  void receiptNamesCommandsWhoseClaimsANewEpochMayHaveWithdrawn() {
    GridEvent.CommandIssued waiting = sendCommand(POINT);
    GridEvent.CommandIssued unknown = sendCommand(POINT);
    GridEvent.CommandIssued succeeded = sendCommand(POINT);
    group.applyUpdate(CONSOLE, new CommandCancellation(sendCommand(POINT), ""));
    group.epochMicros = group.advanceTime(1);
    group.applyUpdate(SUBSTATION, new CommandResult(unknown, CommandResult.Status.UNKNOWN, ""));
    group.applyUpdate(SUBSTATION, new CommandResult(succeeded, CommandResult.Status.SUCCEEDED, ""));
    sendCommand(POINT);

    TagSet.Receipt receipt = setTag(POINT);

    assertThat(receipt.claimedCommandNumbers())
        .containsExactly(waiting.commandNumber(), unknown.commandNumber());
    assertThat(receipt.refusedCount()).isEqualTo(1);
    group.advanceTime(unknown.expiryMicros() - group.epochMicros);
    assertThat(setTag(POINT).claimedCommandNumbers()).containsExactly(waiting.commandNumber());
  }

  @Test
  void receiptOmitsUnclaimedCommandThatExpiredLongBeforeANewEpoch() {
    sendCommand(POINT);
    GridEvent.CommandIssued claimed = sendCommand(POINT);
    group.applyUpdate(SUBSTATION, new CommandClaim(claimed));
    group.advanceTime(3_600_000_000L);
    GridEvent.CommandIssued recent = sendCommand(POINT);

    group.epochMicros = group.advanceTime(recent.expiryMicros() - group.advanceTime(0) + 1);

    assertThat(setTag(POINT).claimedCommandNumbers())
        .containsExactly(claimed.commandNumber(), recent.commandNumber());
  }

  @Test
  void receiptCountsClaimedCommandsBeyondItsList() {
    for (int index = 0; index < 150; index++) {
      GridEvent.CommandIssued issued = sendCommand(POINT);
      group.applyUpdate(SUBSTATION, new CommandClaim(issued));
      group.applyUpdate(SUBSTATION, new CommandResult(issued, CommandResult.Status.UNKNOWN, ""));
    }
    TagSet.Receipt receipt = setTag(POINT);
    assertThat(receipt.claimedCount()).isEqualTo(150);
    assertThat(receipt.claimedCommandNumbers()).hasSize(100).endsWith(150L);
  }

  @Test
  void limitsTagsAndPagesThroughTheLargest() {
    for (int index = 0; index < Quotas.MAX_TAGS_PER_SUBSTATION; index++) {
      setTag(createLongestPoint(index / Quotas.MAX_TAGS_PER_POINT));
    }
    assertThatThrownBy(() -> setTag(createLongestPoint(0))).hasMessageContaining("quota of 16");
    assertThatThrownBy(() -> setTag(POINT)).hasMessageContaining("quota of 4096");
    List<Tag> tags = readList(new GridQuery.ListTags(PointRange.ALL));
    assertThat(tags).map(Tag::number).hasSize(4096).isSorted().doesNotHaveDuplicates();
    group.applyUpdate(CONSOLE, new TagClear(tags.get(0), ""));
    assertThat(setTag(POINT).tagNumber()).isEqualTo(4098);
  }

  @Test
  void pagesPastEntriesThatHaveLeftTheList() {
    for (int index = 0; index < 5000; index++) {
      PointId point = PointId.ofNumber(index);
      raiseAlarm(point);
      if (index < 2500) {
        group.applyUpdate(CONSOLE, new AlarmAcknowledgement(readEntry(point), ""));
      }
    }
    assertThat(listEntries())
        .map(entry -> entry.point().number())
        .isEqualTo(IntStream.range(2500, 5000).boxed().toList());
  }

  @Test
  void listReadsActivityOfScatteredPoints() {
    Random random = new Random(1);
    List<Boolean> expected = new ArrayList<>();
    for (int index = 0; index < 5000; index++) {
      PointId point = PointId.ofNumber(index);
      int value = random.nextInt(2);
      if (random.nextInt(40) == 0) {
        raiseAlarm(point);
        expected.add(value == 1);
      }
      group.applyUpdate(SUBSTATION, new PointUpdate(point, value).withType(PointType.SINGLE));
    }
    assertThat(listEntries()).map(AlarmEntry::isActive).isEqualTo(expected);
  }

  @Test
  void onlyActionsOfItsOwnKindEvictAnAction() {
    sendCommand(POINT);
    setTag(POINT);
    for (int index = 0; index < Quotas.RETAINED_ACTIONS_PER_KIND + 100; index++) {
      raiseAlarm(POINT);
      group.applyUpdate(CONSOLE, new AlarmAcknowledgement(readEntry(POINT), ""));
    }
    List<HistoryEntry> history = readHistory();
    assertThat(history).map(HistoryEntry::sequence).startsWith(1L, 2L, 204L);
    assertThat(history)
        .hasSize(2 + Quotas.RETAINED_ACTIONS_PER_KIND + Quotas.RETAINED_HISTORY_PER_SUBSTATION / 2);
  }

  @Test
  void historyPageHoldsTheLargestEntries() {
    List<GridEvent.CommandIssued> commands =
        IntStream.range(0, GridQuery.ReadHistory.PAGE_SIZE)
            .mapToObj(index -> sendCommand(createLongestPoint(index)))
            .toList();
    String detail = "d".repeat(CommandResult.MAX_DETAIL_BYTES);
    commands.forEach(
        issued ->
            group.applyUpdate(
                SUBSTATION, new CommandResult(issued, CommandResult.Status.FAILED, detail)));
    assertThat(readHistory()).hasSize(2 * commands.size());
  }

  private static PointId createLongestPoint(int index) {
    return new PointId(-1, "p".repeat(PointId.MAX_NAME_BYTES - 4) + (1000 + index));
  }

  private void raiseAlarm(PointId point) {
    group.applyUpdate(SUBSTATION, new PointUpdate(point, 0).withAlarm(true));
  }

  private TagSet.Receipt setTag(PointId point) {
    return group.applyUpdate(CONSOLE, new TagSet(INDEX, point, LONGEST_REASON, LONGEST_OPERATOR));
  }

  private GridEvent.CommandIssued sendCommand(PointId point) {
    Command command =
        new Command(INDEX, point, Command.Action.DIRECT_OPERATE, Command.Type.SET_POINT, 1)
            .withDeadline(1L << 60)
            .withOperator(LONGEST_OPERATOR);
    return group.getCommand(SUBSTATION, group.applyUpdate(CONSOLE, command).commandNumber());
  }

  private AlarmEntry readEntry(PointId point) {
    return group.answerQuery(CONSOLE, new GridQuery.ReadAlarm(INDEX, point)).orElseThrow();
  }

  private List<AlarmEntry> listEntries() {
    return readList(new GridQuery.ListAlarms(PointRange.ALL, false));
  }

  private <T extends Encodable> List<T> readList(GridQuery.RangeQuery<T> query) {
    List<T> entries = new ArrayList<>();
    for (PointRange range = query.range(); range != null; ) {
      Page<T> page = group.answerQuery(CONSOLE, query.withRange(range));
      entries.addAll(page.entries());
      range = page.remainder();
    }
    return entries;
  }

  private List<HistoryEntry> readHistory() {
    List<HistoryEntry> entries = new ArrayList<>();
    long sequence = 0;
    while (entries.addAll(group.answerQuery(CONSOLE, new GridQuery.ReadHistory(INDEX, sequence)))) {
      sequence = entries.get(entries.size() - 1).sequence() + 1;
    }
    return entries;
  }
}
