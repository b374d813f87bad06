package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.api.ClientId;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointRange;
import io.gridcast.json.ControlRoomJson;
import io.gridcast.json.GridJson;
import io.gridcast.json.Values;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;

/** Lists unfinished commands and selections. */
@CommandLine.Command(
    name = "pending",
    description = "List the unfinished commands or the selections of all of a console's groups.",
    subcommands = {PendingCommand.ListCommands.class, PendingCommand.ListSelections.class})
public final class PendingCommand {
  private PendingCommand() {}

  @CommandLine.Command(
      name = "commands",
      description =
          "List the commands that wait for their claim or result: substation, point, number, action, value, issuer, expiry and state.")
  static final class ListCommands extends ListCommand<CommandState> {
    @Override
    GridQuery.RangeQuery<CommandState> createQuery(PointRange range) {
      return new GridQuery.ListPendingCommands(range);
    }

    @Override
    ObjectNode putEntry(ObjectNode object, CommandState entry) {
      return ControlRoomJson.putPendingCommand(object, entry);
    }

    @Override
    List<Object> listColumns(CommandState entry) {
      List<Object> columns = new ArrayList<>(describeCommand(entry.issued()));
      columns.add(entry.claimed() ? "claimed" : "waiting");
      return columns;
    }
  }

  @CommandLine.Command(
      name = "selections",
      description =
          "List the commands that hold a selection: substation, point, number, action, value, issuer and expiry.")
  static final class ListSelections extends ListCommand<GridEvent.CommandIssued> {
    @Override
    GridQuery.RangeQuery<GridEvent.CommandIssued> createQuery(PointRange range) {
      return new GridQuery.ListSelections(range);
    }

    @Override
    ObjectNode putEntry(ObjectNode object, GridEvent.CommandIssued entry) {
      return GridJson.putGridEvent(object, entry);
    }

    @Override
    List<Object> listColumns(GridEvent.CommandIssued entry) {
      return describeCommand(entry);
    }
  }

  private static List<Object> describeCommand(GridEvent.CommandIssued issued) {
    Command command = issued.command();
    return List.of(
        ClientId.ofSubstation(command.substation()),
        command.point(),
        "command " + issued.commandNumber(),
        Values.formatEnum(command.action()),
        GridJson.formatCommandValue(command),
        issued.describeIssuer(),
        Values.formatTime(issued.expiryMicros()));
  }
}
