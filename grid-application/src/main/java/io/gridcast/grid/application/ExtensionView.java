package io.gridcast.grid.application;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridcast.api.Message;
import io.gridcast.api.StateReader;
import io.gridcast.base.Encoder;
import io.gridcast.grid.extension.GridContext;
import io.gridcast.grid.extension.GridView;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridFormat;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** An extension's reads in one call. */
class ExtensionView implements GridView {
  private static final int COMMANDS_PER_SCAN = 32;
  private static final long MAX_LIFETIME_MICROS = Command.MAX_LIFETIME_MILLIS * 1000L;

  private final Message message;
  private final StateReader state;

  private final UnaryOperator<GridEvent.CommandIssued> commandView;

  ExtensionView(Message message, StateReader state) {
    this(message, state, UnaryOperator.identity());
  }

  /** {@code commandView} gives a stored command the point by which the extension knows it. */
  ExtensionView(
      Message message, StateReader state, UnaryOperator<GridEvent.CommandIssued> commandView) {
    this.commandView = commandView;
    this.message = message;
    this.state = state;
  }

  @Override
  public long getTimeMicros() {
    return message.timestampMicros();
  }

  @Override
  public void requireSubstation(int substation) {
    SubstationMarkers.requireSubstation(state, substation);
  }

  @Override
  public Optional<PointState> readPoint(int substation, PointId point) {
    List<byte[]> rows =
        Telemetry.readPoint(new GridQuery.ReadPoint(substation, point), message, state);
    return Optional.ofNullable(
        rows.isEmpty() ? null : GridFormat.decode(rows.get(0), PointState::readFrom));
  }

  @Override
  public List<CommandState> listRecentCommands(int substation) {
    List<CommandState> commands = new ArrayList<>();
    // The commands before one that expired this long ago are not recent.
    for (CommandState command :
        scanCommands(substation, getTimeMicros() - 2 * MAX_LIFETIME_MICROS)) {
      boolean isClaimed = command.mayBeClaimed(message.epochMicros());
      long marginMicros = isClaimed && command.result() == null ? MAX_LIFETIME_MICROS : 0;
      if (getTimeMicros() < command.issued().expiryMicros() + marginMicros) {
        commands.add(
            new CommandState(command.issued(), isClaimed, command.result(), command.refusal()));
      }
    }
    return commands;
  }

  @Override
  public List<CommandState> listStoppedCommands(int substation, long afterMicros) {
    return scanCommands(substation, Math.max(0, afterMicros) - MAX_LIFETIME_MICROS).stream()
        .filter(command -> !command.refusal().isEmpty())
        .filter(command -> command.issued().expiryMicros() > afterMicros)
        .toList();
  }

  @Override
  public Optional<byte[]> readValue(String key) {
    return Optional.ofNullable(state.get(createValueKey(key)));
  }

  /**
   * Returns, oldest first, at least the commands after the last that expired by {@code
   * cutoffMicros}.
   */
  private List<CommandState> scanCommands(int substation, long cutoffMicros) {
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
              .map(
                  stored ->
                      new CommandState(
                          commandView.apply(stored.issued()),
                          stored.claimed(),
                          stored.result(),
                          stored.refusal()))
              .toList();
      hasEarlier =
          page.size() == COMMANDS_PER_SCAN
              && page.stream().allMatch(command -> command.issued().expiryMicros() > cutoffMicros);
      commands.addAll(0, page);
    }
    return commands;
  }

  static byte[] createValueKey(String key) {
    return new Encoder(32).putEnum(Table.EXTENSION_VALUES).putFixedBytes(encodeKey(key)).toBytes();
  }

  static byte[] encodeKey(String key) {
    byte[] bytes = key.getBytes(UTF_8);
    if (bytes.length == 0
        || bytes.length > GridContext.MAX_KEY_BYTES
        || !new String(bytes, UTF_8).equals(key)) {
      throw new IllegalArgumentException(
          "key='" + key + "': expected 1 to " + GridContext.MAX_KEY_BYTES + " bytes of UTF-8");
    }
    return bytes;
  }
}
