package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointListStatus;
import io.gridcast.grid.message.PointListUpdate;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.Pulse;
import io.gridcast.grid.message.RelayedCommand;
import io.gridcast.grid.message.SwitchState;
import org.junit.jupiter.api.Test;

/** The tests of the IEC 104 server cover the other rules. */
class RelayedCommandsTest extends PointListFixture {
  private static final Command.Action DIRECT = Command.Action.DIRECT_OPERATE;

  @Test
  void needsAConsoleAndAList() {
    assertRejected(CONSOLE, createCommand(DIRECT, 0), "is in no point list");
    importList(DEFINITIONS);
    assertRejected(SUBSTATION, createCommand(DIRECT, 0), "needs role=CONSOLE");
  }

  @Test
  void aCommandThatWasNotCarriedOutMayBeRepeated() {
    importList(DEFINITIONS);
    group.applyUpdate(CONSOLE, createCommand(DIRECT, 0));
    assertThat(group.applyUpdate(CONSOLE, createCommand(DIRECT, 0)).isDuplicate()).isTrue();
    group.applyUpdate(
        SUBSTATION,
        new CommandResult(group.getCommand(SUBSTATION, 1), CommandResult.Status.FAILED, ""));

    assertThat(group.applyUpdate(CONSOLE, createCommand(DIRECT, 0)).isDuplicate()).isFalse();
  }

  @Test
  void aLifetimeCountsFromTheTimeTag() {
    importList(DEFINITIONS);
    long tagMicros = group.advanceTime(0) - 9_000_000;

    assertThat(
            group.applyUpdate(CONSOLE, createCommand(DIRECT, tagMicros)).command().expiryMicros())
        .isEqualTo(tagMicros + 10_000_000);
  }

  @Test
  void refusesWhatMayRepeatACommandThatARollbackHasWithdrawn() {
    importList(DEFINITIONS);
    group.rollbackMicros = group.advanceTime(0);
    group.advanceTime(1_000_000);

    assertRejected(CONSOLE, createCommand(DIRECT, 0), "needs a selection or a time tag");
    assertRejected(CONSOLE, createCommand(DIRECT, group.rollbackMicros - 1000), "time tag");
    group.applyUpdate(CONSOLE, createCommand(Command.Action.SELECT, 0));
    group.applyUpdate(CONSOLE, createCommand(Command.Action.OPERATE, 0));
    group.advanceTime(RelayedCommand.REPEAT_WINDOW_MICROS);
    assertThat(group.applyUpdate(CONSOLE, createCommand(DIRECT, 0)).isDuplicate()).isFalse();
  }

  @Test
  void listsTheRevisionsInPages() {
    for (int substation = 0; substation < 130; substation++) {
      group.applyUpdate(ADMINISTRATOR, new PointListUpdate.Begin(substation, 1));
    }
    importList(DEFINITIONS);

    Page<PointListStatus> first =
        group.answerQuery(CONSOLE, new GridQuery.ListPointLists(PointRange.ALL));
    Page<PointListStatus> last =
        group.answerQuery(CONSOLE, new GridQuery.ListPointLists(first.remainder()));
    assertThat(first.entries().get(INDEX)).isEqualTo(new PointListStatus(INDEX, false, 1, 5, ""));
    assertThat(last.entries()).map(PointListStatus::substation).containsExactly(128, 129);
    assertThat(last.remainder()).isNull();
  }

  private static RelayedCommand createCommand(Command.Action action, long tagMicros) {
    Command command =
        new Command(
            INDEX, BREAKER_COMMAND.getPoint(), action, Command.Type.DOUBLE, SwitchState.OFF);
    return new RelayedCommand(command, IecType.C_DC_TA_1, Pulse.SHORT, tagMicros, 0, false);
  }
}
