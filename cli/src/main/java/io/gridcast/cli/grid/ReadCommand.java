package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.HistoryEntry;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.json.GridJson;
import io.gridcast.json.Values;
import java.io.IOException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads a substation's points or history. */
@CommandLine.Command(
    name = "read",
    description = "Print the value of a substation's point. Without POINT, list all of its points.")
public final class ReadCommand extends GridSubcommand {
  @Parameters(arity = "0..1", paramLabel = "POINT", description = "A number or a name.")
  private @Nullable String point;

  @Option(names = "--json", description = "Print JSON Lines with the quality, times and version.")
  private boolean json;

  @Option(
      names = "--history",
      description = "Print the recent alarms, commands and results as JSON Lines.")
  private boolean history;

  @Override
  public Integer call() throws IOException {
    if (history && point != null) {
      throw new IllegalArgumentException("--history cannot be combined with POINT");
    }
    List<PointId> spellings = point == null ? List.of() : listSpellings(point);
    try (Connection connection = client.connectAsNamedClient()) {
      GridClient grid = connection.getGridClient();
      int substation = client.getSubstation(connection);
      if (history) {
        printJson(connection.awaitResult(grid.readHistory(substation)), ReadCommand::describeEntry);
      } else if (spellings.isEmpty()) {
        printPoints(connection.awaitResult(grid.listPoints(substation)));
      } else {
        Optional<PointState> state = readNewestPoint(connection, substation, spellings);
        if (state.isEmpty()) {
          printNotice(
              "substation-" + substation + " has never published point=" + spellings.get(0));
          return EXIT_NEGATIVE;
        }
        printPoints(List.of(state.get()));
      }
      return 0;
    }
  }

  /** Also returns the exact name, since a stored one can contain invisible characters. */
  private static List<PointId> listSpellings(String text) {
    PointId normalizedPoint = Values.parsePoint(text);
    try {
      PointId exactPoint = new PointId(-1, Normalizer.normalize(text.strip(), Normalizer.Form.NFC));
      return Stream.of(normalizedPoint, exactPoint).distinct().toList();
    } catch (IllegalArgumentException e) { // The text is a number, or no valid name.
      return List.of(normalizedPoint);
    }
  }

  private static Optional<PointState> readNewestPoint(
      Connection connection, int substation, List<PointId> spellings) throws IOException {
    List<PointState> states = new ArrayList<>();
    for (PointId spelling : spellings) {
      connection
          .awaitResult(connection.getGridClient().readPoint(substation, spelling))
          .ifPresent(states::add);
    }
    return states.stream().max(Comparator.comparingLong(PointState::timestampMicros));
  }

  private void printPoints(List<PointState> states) throws IOException {
    if (json) {
      printJson(states, state -> GridJson.putPointState(JsonOutput.createObject(), state));
      return;
    }
    for (PointState state : states) {
      String value = Values.formatNumber(state.value());
      String flags =
          String.join(",", state.quality().getFlags().stream().map(Values::formatEnum).toList());
      if (point == null) {
        getOutput()
            .println(state.point() + "\t" + value + "\t" + (flags.isEmpty() ? "good" : flags));
      } else {
        getOutput().println(value);
        if (!flags.isEmpty()) {
          printNotice("the value has quality=" + flags);
        }
      }
    }
    new JsonOutput(getOutput()).flushLines();
  }

  private <T> void printJson(List<T> rows, Function<T, ObjectNode> formatter) throws IOException {
    JsonOutput output = new JsonOutput(getOutput());
    for (T row : rows) {
      output.writeLine(formatter.apply(row));
    }
    output.flushLines();
  }

  private static ObjectNode describeEntry(HistoryEntry entry) {
    ObjectNode object = JsonOutput.createObject().put("sequence", entry.sequence());
    return GridJson.putGridEvent(
        object.put("time", Values.formatTime(entry.timestampMicros())), entry.event());
  }
}
