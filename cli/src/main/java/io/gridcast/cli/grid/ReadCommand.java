package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.api.ClientId;
import io.gridcast.client.ClientBundle;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.SubstationPoint;
import io.gridcast.json.GridJson;
import io.gridcast.json.JsonText;
import io.gridcast.json.SelectionParser;
import io.gridcast.json.Values;
import java.io.IOException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

  @Option(
      names = "--groups",
      paramLabel = "GROUPS",
      description = "As a console, list the points of these groups: all, or numbers such as 0,3.")
  private @Nullable String groups;

  @Override
  public Integer call() throws IOException {
    if (groups != null) {
      listFleetPoints(groups);
      return 0;
    }
    if (history && point != null) {
      throw new IllegalArgumentException("--history cannot be combined with POINT");
    }
    List<PointId> spellings = point == null ? List.of() : listSpellings(point);
    try (Connection connection = client.connectAsNamedClient()) {
      GridClient grid = connection.getGridClient();
      int substation = client.getSubstation(connection);
      if (history) {
        printJson(
            connection.awaitResult(grid.readHistory(substation)),
            entry -> GridJson.putHistoryEntry(JsonOutput.createObject(), entry));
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

  private void listFleetPoints(String groupNames) throws IOException {
    if (history) {
      throw new IllegalArgumentException("--history cannot be combined with --groups");
    }
    PointFilter filter =
        new PointFilter(List.of(), point == null ? List.of() : listSpellings(point));
    Set<Integer> groups = SelectionParser.parseGroups(groupNames);
    ClientBundle bundle = client.loadListBundle(groups);
    GridQuery.ScanPoints query = new GridQuery.ScanPoints(client.getListRange(bundle), filter);
    if (groups.isEmpty()) {
      new ListPrinter(this).printAllLists(bundle, query, this::formatFleetPoint);
    } else {
      new ListPrinter(this).printLists(bundle, query, this::formatFleetPoint);
    }
  }

  private String formatFleetPoint(int group, SubstationPoint entry) {
    return json
        ? JsonText.formatJson(
            GridJson.putSubstationPoint(JsonText.createObject().put("group", group), entry))
        : Values.formatColumns(
            List.of(ClientId.ofSubstation(entry.substation()), formatRow(entry.state())));
  }

  private static String formatRow(PointState state) {
    String flags = formatFlags(state);
    return state.point()
        + "\t"
        + formatValue(state)
        + "\t"
        + (flags.isEmpty() ? "good" : flags)
        + (state.label() == null ? "" : "\t" + Values.formatText(state.label().name()));
  }

  private static String formatValue(PointState state) {
    return Values.formatText(Values.formatValue(state.value(), state.type(), state.label()));
  }

  private static String formatFlags(PointState state) {
    return String.join(",", state.quality().getFlags().stream().map(Values::formatEnum).toList());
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
      if (point == null) {
        getOutput().print(formatRow(state) + "\n");
      } else {
        String flags = formatFlags(state);
        getOutput().println(formatValue(state));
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
}
