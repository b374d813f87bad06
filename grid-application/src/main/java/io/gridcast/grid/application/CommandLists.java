package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.StateReader;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.Page;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Lists recent commands and selections. */
final class CommandLists {
  private static final int COMMANDS_PER_SCAN = 32;
  private static final long MAX_LIFETIME_MICROS = Command.MAX_LIFETIME_MILLIS * 1000L;

  /** Gives all positions one length, so that their names sort like their command numbers. */
  private static final long POSITION_OFFSET = 1L << 62;

  /** The entries of one substation by command number, and how many rows were read for them. */
  private record Scan<T>(List<T> entries, int rowCount) {}

  private CommandLists() {}

  static Page<CommandState> listPendingCommands(
      PointRange range, Message message, StateReader state) {
    return readPage(
        Table.COMMANDS,
        range,
        state,
        CommandState::issued,
        substation -> {
          List<CommandState> rows = scanCommands(substation, computeRecentCutoff(message), state);
          return new Scan<>(
              selectRecent(rows, message).stream()
                  .filter(command -> command.result() == null && command.refusal().isEmpty())
                  .filter(
                      command ->
                          command.claimed()
                              || !Commands.hasExpired(command.issued(), message, state))
                  .toList(),
              rows.size());
        });
  }

  static Page<GridEvent.CommandIssued> listSelections(
      PointRange range, Message message, StateReader state) {
    return readPage(
        Table.SELECTIONS,
        range,
        state,
        issued -> issued,
        substation -> {
          byte[] row = state.get(Table.SELECTIONS.createKey(substation));
          List<GridEvent.CommandIssued> stored =
              row == null ? List.of() : GridFormat.decode(row, Selections::readSelections);
          return new Scan<>(
              stored.stream()
                  .filter(issued -> !Commands.hasExpired(issued, message, state))
                  .toList(),
              1 + stored.size());
        });
  }

  /** The commands before one that expired by the returned time are not recent. */
  static long computeRecentCutoff(Message message) {
    return message.timestampMicros() - 2 * MAX_LIFETIME_MICROS;
  }

  /** Keeps the unexpired commands, and for a further 10 minutes the claimed without a result. */
  static List<CommandState> selectRecent(List<CommandState> commands, Message message) {
    List<CommandState> recent = new ArrayList<>();
    for (CommandState command : commands) {
      boolean isClaimed = command.mayBeClaimed(message.epochMicros());
      long marginMicros = isClaimed && command.result() == null ? MAX_LIFETIME_MICROS : 0;
      if (message.timestampMicros() < command.issued().expiryMicros() + marginMicros) {
        recent.add(
            new CommandState(command.issued(), isClaimed, command.result(), command.refusal()));
      }
    }
    return recent;
  }

  /**
   * Returns, oldest first, at least the commands after the last that expired by {@code
   * cutoffMicros}.
   */
  static List<CommandState> scanCommands(int substation, long cutoffMicros, StateReader state) {
    List<CommandState> commands = new ArrayList<>();
    long endNumber = SubstationAccount.readCommandCount(state, substation) + 1;
    for (boolean hasEarlier = true; hasEarlier; endNumber -= COMMANDS_PER_SCAN) {
      List<CommandState> page =
          state
              .scan(
                  Table.COMMANDS.createKey(substation, Math.max(0, endNumber - COMMANDS_PER_SCAN)),
                  Table.COMMANDS.createKey(substation, endNumber),
                  COMMANDS_PER_SCAN)
              .stream()
              .map(row -> GridFormat.decode(row.getValue(), CommandState::readFrom))
              .toList();
      hasEarlier =
          page.size() == COMMANDS_PER_SCAN
              && page.stream().allMatch(command -> command.issued().expiryMicros() > cutoffMicros);
      commands.addAll(0, page);
    }
    return commands;
  }

  /** One point's commands can exceed a page, so a remainder holds a command's number instead. */
  private static <T extends Encodable> Page<T> readPage(
      Table table,
      PointRange range,
      StateReader state,
      Function<T, GridEvent.CommandIssued> commandOf,
      IntFunction<Scan<T>> scanner) {
    List<T> entries = new ArrayList<>();
    int byteCount = 0;
    int rowCount = 0;
    // Keys compare unsigned, so the increments are also correct for Integer.MAX_VALUE.
    byte[] toKey = table.createKey(range.lastSubstation() + 1);
    for (int first = range.firstSubstation(); ; ) {
      List<Map.Entry<byte[], byte[]>> rows = state.scan(table.createKey(first), toKey, 1);
      if (rows.isEmpty()) {
        return new Page<>(entries, null);
      }
      Decoder key = new Decoder(rows.get(0).getKey());
      key.getByte();
      int substation = key.getInt();
      PointId after = substation == range.firstSubstation() ? range.afterPoint() : null;
      if (rowCount >= Pages.MAX_ROWS) {
        return new Page<>(entries, new PointRange(substation, null, range.lastSubstation()));
      }
      Scan<T> scan = scanner.apply(substation);
      rowCount += scan.rowCount();
      for (T entry : scan.entries()) {
        PointId position =
            new PointId(-1, "#" + (POSITION_OFFSET + commandOf.apply(entry).commandNumber()));
        if (after != null && position.name().compareTo(after.name()) <= 0) {
          continue;
        }
        byteCount += entry.encode().length;
        if (byteCount > Pages.MAX_ENTRY_BYTES) {
          return new Page<>(entries, new PointRange(substation, after, range.lastSubstation()));
        }
        entries.add(entry);
        after = position;
      }
      first = substation + 1;
    }
  }
}
