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
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** An extension's reads in one call. */
class ExtensionView implements GridView {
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
    return CommandLists.selectRecent(
        scanCommands(substation, CommandLists.computeRecentCutoff(message)), message);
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

  private List<CommandState> scanCommands(int substation, long cutoffMicros) {
    return CommandLists.scanCommands(substation, cutoffMicros, state).stream()
        .map(
            stored ->
                new CommandState(
                    commandView.apply(stored.issued()),
                    stored.claimed(),
                    stored.result(),
                    stored.refusal()))
        .toList();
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
