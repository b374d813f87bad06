package io.gridcast.gateway.server;

import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.RelayedCommand;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The commands and selections of all masters. A command outlasts its connection. */
final class CommandRelay {
  private static final int MAX_RUN_COUNT = 1024;

  /** A command's point. */
  record Target(Station station, int address) {}

  private final ServerContext context;
  private final Set<CommandRun> runs = new LinkedHashSet<>();

  /** The group knows only the console, so it cannot keep this server's masters apart. */
  private final Map<Target, PointControl> selectors = new HashMap<>();

  /** By common address. Their groups may still have the result of a repeated execute. */
  private final Map<Integer, Station> removedStations = new HashMap<>();

  /** The last time at which a common address that is unknown now may have had a list. */
  private long listsUncertainNanos;

  CommandRelay(ServerContext context) {
    this.context = context;
    markListsUncertain();
  }

  void markListsUncertain() {
    listsUncertainNanos = context.nowNanos;
  }

  void addRemovedStation(Station station) {
    removedStations.put(station.encoder.commonAddress(), station);
    markListsUncertain();
  }

  @Nullable Station findRemovedStation(int commonAddress) {
    return removedStations.get(commonAddress);
  }

  /** Returns whether an execute for an unknown common address may repeat one that had a list. */
  boolean mayHaveLostList(long timeTagMicros) {
    return context.mayRepeatFromBefore(listsUncertainNanos, timeTagMicros);
  }

  boolean isFull() {
    return runs.size() >= MAX_RUN_COUNT;
  }

  void startRun(Station station, RelayedCommand command, Consumer<CommandRun> listener) {
    CommandRun run =
        new CommandRun(
            context,
            station,
            command,
            completed -> {
              runs.remove(completed);
              listener.accept(completed);
            });
    runs.add(run);
    run.submitCommand();
  }

  boolean isSelectedByOther(Target target, PointControl control) {
    PointControl selector = selectors.get(target);
    return selector != null && !selector.equals(control) && selector.isSelecting();
  }

  void setSelector(Target target, PointControl control) {
    selectors.put(target, control);
  }

  void handleStreamResult(int substation, CommandResult result) {
    runs.stream()
        .filter(run -> run.station.substation == substation)
        .toList()
        .forEach(run -> run.handleStreamResult(result));
  }

  void advanceTime() {
    List.copyOf(runs).forEach(CommandRun::advanceTime);
    selectors.values().removeIf(control -> !control.isSelecting());
  }
}
