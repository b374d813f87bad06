package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.api.StateMachine;
import io.gridcast.base.Encodable;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandListsTest {
  private static final ClientId CONSOLE = ClientId.ofConsole(0);
  private static final ClientId OTHER_CONSOLE = ClientId.ofConsole(1);
  private static final ClientId SUBSTATION = ClientId.ofSubstation(3);

  private final InMemoryGroup group = new InMemoryGroup();

  @Test
  void listsCommandUntilItsResultRefusalRevocationOrExpiry() {
    for (int point = 1; point <= 4; point++) {
      sendCommand(CONSOLE, 3, "p" + point, Command.Action.DIRECT_OPERATE);
    }
    sendCommand(OTHER_CONSOLE, 3, "p5", Command.Action.DIRECT_OPERATE);
    assertThat(listCommands()).containsExactly("3/1", "3/2", "3/3", "3/4", "3/5");

    group.applyUpdate(SUBSTATION, new CommandClaim(getCommand(1)));
    group.applyUpdate(
        SUBSTATION, new CommandResult(getCommand(2), CommandResult.Status.FAILED, ""));
    group.applyUpdate(CONSOLE, new CommandCancellation(getCommand(3), ""));
    group.revokedClients.add(OTHER_CONSOLE);
    assertThat(listCommands()).containsExactly("3/1 claimed", "3/4");

    group.advanceTime(10_000_000);
    assertThat(listCommands()).containsExactly("3/1 claimed");
    group.advanceTime(600_000_000);
    assertThat(listCommands()).isEmpty();
  }

  @Test
  void listsCommandOfAnEarlierEpochAsClaimed() {
    sendCommand(CONSOLE, 3, "p", Command.Action.DIRECT_OPERATE);
    group.epochMicros = group.advanceTime(1);

    assertThat(listCommands()).containsExactly("3/1 claimed");
  }

  @Test
  void listsSelectionUntilItsOperationFailureOrExpiry() {
    for (int point = 1; point <= 3; point++) {
      sendCommand(CONSOLE, 3, "p" + point, Command.Action.SELECT);
    }
    assertThat(listSelections()).containsExactly("3/1", "3/2", "3/3");

    sendCommand(CONSOLE, 3, "p1", Command.Action.OPERATE);
    group.applyUpdate(
        SUBSTATION, new CommandResult(getCommand(2), CommandResult.Status.FAILED, ""));
    assertThat(listSelections()).containsExactly("3/3");

    group.advanceTime(10_000_000);
    assertThat(listSelections()).isEmpty();
  }

  @Test
  void pagesHoldEachEntryOnce() {
    List<String> commands = new ArrayList<>();
    List<String> selections = new ArrayList<>();
    for (int substation : List.of(0, 3, 4, 5, 6, 7, Integer.MAX_VALUE)) {
      for (int number = 1; number <= 1200; number++) {
        commands.add(substation + "/" + number);
        if (number <= 256) {
          selections.add(substation + "/" + number);
          String point = "p".repeat(120) + number;
          sendCommand(ClientId.ofConsole(number % 16), substation, point, Command.Action.SELECT);
        } else {
          sendCommand(CONSOLE, substation, "q".repeat(128), Command.Action.DIRECT_OPERATE);
        }
      }
    }

    assertThat(listCommands()).isEqualTo(commands);
    assertThat(listSelections()).isEqualTo(selections);
    assertThat(readList(new GridQuery.ListSelections(PointRange.ofSubstation(4)))).hasSize(256);

    group.advanceTime(10_000_000);
    Page<?> page = group.answerQuery(CONSOLE, new GridQuery.ListPendingCommands(PointRange.ALL));
    assertThat(page).isEqualTo(new Page<>(List.of(), new PointRange(3, null, Integer.MAX_VALUE)));
  }

  @Test
  void substationListsOnlyItsOwnCommands() {
    PointRange range = new PointRange(3, null, 4);

    assertThatThrownBy(
            () -> group.answerQuery(SUBSTATION, new GridQuery.ListPendingCommands(range)))
        .hasMessageContaining("may not read other substations");
  }

  private void sendCommand(ClientId console, int substation, String point, Command.Action action) {
    group.applyUpdate(
        console, new Command(substation, PointId.parse(point), action, Command.Type.SINGLE, 1));
  }

  private GridEvent.CommandIssued getCommand(long number) {
    return group.getCommand(SUBSTATION, number);
  }

  private List<String> listCommands() {
    return readList(new GridQuery.ListPendingCommands(PointRange.ALL)).stream()
        .map(state -> formatCommand(state.issued()) + (state.claimed() ? " claimed" : ""))
        .toList();
  }

  private List<String> listSelections() {
    return readList(new GridQuery.ListSelections(PointRange.ALL)).stream()
        .map(CommandListsTest::formatCommand)
        .toList();
  }

  private <T extends Encodable> List<T> readList(GridQuery.RangeQuery<T> query) {
    List<T> entries = new ArrayList<>();
    for (PointRange range = query.range(); range != null; ) {
      Page<T> page = group.answerQuery(CONSOLE, query.withRange(range));
      assertThat(page.encode().length).isLessThanOrEqualTo(StateMachine.MAX_QUERY_RESULT_BYTES);
      entries.addAll(page.entries());
      range = page.remainder();
    }
    return entries;
  }

  private static String formatCommand(GridEvent.CommandIssued issued) {
    return issued.command().substation() + "/" + issued.commandNumber();
  }
}
