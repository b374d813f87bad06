package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.HistoryEntry;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;
import io.gridcast.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A number that a restore has withdrawn names nothing afterwards. */
class RestoredNumbersTest {
  private static final ClientId SUBSTATION = ClientId.ofSubstation(1);
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final PointId POINT = PointId.ofNumber(2001);

  private final InMemoryGroup group = new InMemoryGroup();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void withdrawnOccurrenceHidesNoAlarm(int savedCount) {
    long withdrawn = withdrawNumber(savedCount, RestoredNumbersTest::raiseAlarm);
    long current = raiseAlarm(group);

    assertThat(acknowledgeAlarm(withdrawn).isAcknowledged()).isFalse();
    assertThat(acknowledgeAlarm(current).isAcknowledged()).isTrue();
    assertThat(current % 1_000_000).isEqualTo(savedCount + 1);
    assertThat(raiseAlarm(group)).isEqualTo(current + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void withdrawnTagNumberClearsNoTag(int savedCount) {
    long withdrawn = withdrawNumber(savedCount, RestoredNumbersTest::setTag);
    long current = setTag(group);

    assertThatThrownBy(() -> group.applyUpdate(CONSOLE, new TagClear(1, POINT, withdrawn, "", "")))
        .hasMessageContaining("no tag matches");
    assertThat(group.applyUpdate(CONSOLE, new TagClear(1, POINT, current, "", "")).number())
        .isEqualTo(current);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void withdrawnCommandNumberNamesNoCommand(int savedCount) {
    long withdrawn = withdrawNumber(savedCount, RestoredNumbersTest::sendCommand);
    GridEvent.CommandIssued first = group.getCommand(SUBSTATION, sendCommand(group));
    GridEvent.CommandIssued second = group.getCommand(SUBSTATION, sendCommand(group));

    assertThat(group.answerQuery(CONSOLE, new GridQuery.ReadCommand(1, withdrawn))).isEmpty();
    assertThat(group.applyUpdate(SUBSTATION, new CommandClaim(first)).status())
        .isEqualTo(CommandClaim.Status.GRANTED);
    group.applyUpdate(SUBSTATION, new CommandResult(first, CommandResult.Status.SUCCEEDED, ""));
    group.applyUpdate(CONSOLE, new CommandCancellation(second, ""));
    assertThat(List.of(first, second))
        .allMatch(
            issued ->
                group.applyUpdate(SUBSTATION, new CommandClaim(issued)).status()
                    == CommandClaim.Status.COMPLETED);
  }

  @Test
  void truncationRepeatsNoTagOrOccurrence() {
    InMemoryGroup original = new InMemoryGroup();
    group.rollbackMicros = group.advanceTime(1_234_567);

    long tagNumber = setTag(group);

    assertThat(tagNumber).isGreaterThan(setTag(original));
    assertThat(raiseAlarm(group)).isGreaterThan(raiseAlarm(original));
    assertThat(readSequences(tagNumber)).containsExactly(tagNumber, tagNumber + 1);
  }

  @Test
  void restoredDisksRepeatNoCommandNumber() {
    group.rollbackMicros = group.advanceTime(1_234_567);

    assertThat(sendCommand(group)).isGreaterThan(sendCommand(new InMemoryGroup()));
  }

  @Test
  @ExpectedFailure("second-restore-repeats-numbers")
  void twoEpochsInOneSecondRepeatNoCommandNumber() {
    InMemoryGroup firstRestore = new InMemoryGroup();
    firstRestore.rollbackMicros = firstRestore.advanceTime(1_010_000);
    group.rollbackMicros = group.advanceTime(1_060_000);

    assertThat(sendCommand(group)).isNotEqualTo(sendCommand(firstRestore));
  }

  @Test
  void retainsAndListsCommandsAcrossTwoRestores() {
    List<Long> numbers = new ArrayList<>();
    for (int index = 0; index < Quotas.RETAINED_COMMANDS_PER_SUBSTATION + 15; index++) {
      if (index == 10 || index == 20) {
        markRestored();
      }
      numbers.add(sendCommand(group));
    }

    assertThat(numbers).isSorted().doesNotHaveDuplicates();
    List<Long> retained = numbers.subList(15, numbers.size());
    assertThat(numbers)
        .filteredOn(
            number -> group.answerQuery(CONSOLE, new GridQuery.ReadCommand(1, number)).isPresent())
        .isEqualTo(retained);
    Message message = new Message(CONSOLE, 1, group.advanceTime(0), new byte[0]);
    assertThat(new ExtensionView(message, group).listRecentCommands(1))
        .map(state -> state.issued().commandNumber())
        .isEqualTo(retained);
  }

  @Test
  void extensionSeesCommandAsClaimedIfTheRestoreMayHaveWithdrawnItsClaim() {
    long waitingNumber = sendCommand(group);
    GridEvent.CommandIssued cancelled = group.getCommand(SUBSTATION, sendCommand(group));
    group.applyUpdate(CONSOLE, new CommandCancellation(cancelled, ""));
    markRestored();
    sendCommand(group);

    group.advanceTime(300_000_000);
    assertThat(listRecentCommands())
        .allMatch(CommandState::claimed)
        .map(state -> state.issued().commandNumber())
        .containsExactly(waitingNumber);
    group.advanceTime(400_000_000);
    assertThat(listRecentCommands()).isEmpty();
  }

  @Test
  void historyHasTheTagNumbersAndIsReadFromAnySequence() {
    List<Long> numbers = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      if (index == 2 || index == 4) {
        markRestored();
      }
      numbers.add(setTag(group));
    }

    assertThat(readSequences(0)).isEqualTo(numbers);
    for (int index = 0; index < numbers.size(); index++) {
      assertThat(readSequences(numbers.get(index) + 1))
          .isEqualTo(numbers.subList(index + 1, numbers.size()));
    }
    assertThat(readSequences(1L << 61)).isEmpty();
  }

  @Test
  void historyEvictsAlarmsAndActionsAcrossARestore() {
    List<Long> numbers = new ArrayList<>();
    for (int index = 0; index < Quotas.RETAINED_ACTIONS_PER_KIND / 2 + 2; index++) {
      if (index == 1) {
        markRestored();
      }
      raiseAlarm(group);
      numbers.add(setTag(group));
      group.applyUpdate(CONSOLE, new TagClear(1, POINT, numbers.get(index), "", ""));
    }

    assertThat(readSequences(0)).startsWith(numbers.get(2), numbers.get(2) + 1, numbers.get(3));
  }

  private List<CommandState> listRecentCommands() {
    Message message = new Message(CONSOLE, 1, group.advanceTime(0), group.epochMicros, new byte[0]);
    return new ExtensionView(message, group).listRecentCommands(1);
  }

  private List<Long> readSequences(long fromSequence) {
    return group.answerQuery(CONSOLE, new GridQuery.ReadHistory(1, fromSequence)).stream()
        .map(HistoryEntry::sequence)
        .toList();
  }

  /** Restores the state after {@code savedCount} actions, and returns the next one's old number. */
  private long withdrawNumber(int savedCount, ToLongFunction<InMemoryGroup> action) {
    InMemoryGroup original = new InMemoryGroup();
    for (int index = 0; index < savedCount; index++) {
      assertThat(action.applyAsLong(group)).isEqualTo(action.applyAsLong(original));
    }
    markRestored();
    return action.applyAsLong(original);
  }

  private void markRestored() {
    group.restoreMicros = group.advanceTime(1_234_567);
    group.epochMicros = group.restoreMicros;
  }

  private AlarmEntry acknowledgeAlarm(long occurrence) {
    return group.applyUpdate(CONSOLE, new AlarmAcknowledgement(1, POINT, occurrence, 0, ""));
  }

  private static long raiseAlarm(InMemoryGroup target) {
    target.applyUpdate(SUBSTATION, new PointUpdate(POINT, 1).withAlarm(true));
    return target
        .answerQuery(CONSOLE, new GridQuery.ReadAlarm(1, POINT))
        .orElseThrow()
        .lastOccurrence()
        .number();
  }

  private static long setTag(InMemoryGroup target) {
    return target.applyUpdate(CONSOLE, new TagSet(1, POINT, "crew", "")).tagNumber();
  }

  private static long sendCommand(InMemoryGroup target) {
    return target
        .applyUpdate(
            CONSOLE, new Command(1, POINT, Command.Action.DIRECT_OPERATE, Command.Type.SINGLE, 1))
        .commandNumber();
  }
}
