package io.gridcast.cli.grid;

import io.gridcast.cli.csv.PointListReader;
import io.gridcast.cli.csv.PointListWriter;
import io.gridcast.cli.operations.PointPermitCommand;
import io.gridcast.grid.client.PointListClient;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.ListedPoint;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointList;
import io.gridcast.grid.message.PointListUpdate;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.Tag;
import io.gridcast.json.PointListJson;
import io.gridcast.json.Values;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Imports, lists, exports and removes point lists. */
@CommandLine.Command(
    name = "point",
    description =
        "Import, list or export a substation's point list: names, units, limits and commands.",
    subcommands = {
      PointCommand.ImportList.class,
      PointCommand.ListPoints.class,
      PointCommand.ExportList.class,
      PointCommand.RemoveList.class,
      PointPermitCommand.class
    })
public final class PointCommand {
  private PointCommand() {}

  /** Replaces a substation's list, and prints the differences. */
  abstract static class ChangeList extends GridSubcommand {
    private static final int MAX_PRINTED_CHANGE_COUNT = 20;

    @Option(
        names = "--dry-run",
        description = "Check it and print every difference, but change nothing.")
    private boolean isDryRun;

    @Mixin private OperatorOption operator = new OperatorOption();

    abstract PointList createList(int substation) throws IOException;

    @Override
    public Integer call() throws IOException, InterruptedException {
      int substation = client.requireSubstation();
      String operatorName = operator.parseName();
      // A long file takes as long to parse as the group takes to connect and send the present list.
      FutureTask<PointList> parsing = new FutureTask<>(() -> createList(substation));
      ForkJoinPool.commonPool().execute(parsing);
      try (Connection connection = client.connectAsAdministrator()) {
        PointListClient lists = new PointListClient(connection.getGridClient());
        CompletableFuture<PointListClient.Snapshot> reading = lists.readPointList(substation);
        PointList next = awaitList(parsing);
        PointList previous = connection.awaitResult(reading).list();
        CompletableFuture<PointListUpdate.Receipt> importing =
            isDryRun ? null : lists.importPointList(substation, next, operatorName);
        PointListDifference difference = new PointListDifference(previous, next);
        if (importing == null) {
          difference.streamLines().forEach(getOutput()::println);
          checkTags(connection, substation, previous, next);
          getOutput()
              .println(
                  "dry run, so nothing has changed: substation-"
                      + substation
                      + " would have "
                      + difference);
          return 0;
        }
        PointListUpdate.Receipt receipt = connection.awaitResult(importing);
        difference.streamLines().limit(MAX_PRINTED_CHANGE_COUNT).forEach(getOutput()::println);
        getOutput()
            .println(
                "revision "
                    + receipt.revision()
                    + " is in force: substation-"
                    + substation
                    + " has "
                    + difference);
        if (receipt.needsSweep()) {
          printNotice(
              "the group stopped answering before it had checked all stored values for alarms; repeat the command");
        }
        return receipt.needsSweep() ? EXIT_NEGATIVE : 0;
      }
    }

    private static PointList awaitList(FutureTask<PointList> parsing)
        throws IOException, InterruptedException {
      try {
        return parsing.get();
      } catch (ExecutionException e) {
        throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
      }
    }

    /** Predicts the group's check. */
    private static void checkTags(
        Connection connection, int substation, PointList previous, PointList next)
        throws IOException {
      GridQuery.ListTags query = new GridQuery.ListTags(PointRange.ofSubstation(substation));
      for (Tag tag : connection.awaitResult(connection.getGridClient().readList(query))) {
        String conflict =
            ListedPoint.findTagConflict(
                tag.point(), previous.findPoint(tag.point()), next.findPoint(tag.point()));
        if (!conflict.isEmpty()) {
          throw new IOException("the group would refuse it: " + Values.formatText(conflict));
        }
      }
    }
  }

  @CommandLine.Command(
      name = "import",
      description = {
        "Replace a substation's point list with that of a CSV file, all or nothing.",
        "With --dir it acts as the administrator, unless --console names a permitted console."
      })
  static final class ImportList extends ChangeList {
    @Parameters(paramLabel = "FILE", description = "The CSV file.")
    private Path file = Path.of("");

    @Mixin private PointListReader reader = new PointListReader();

    @Override
    PointList createList(int substation) throws IOException {
      PointList list = reader.readList(file, substation, this::printNotice);
      List<Integer> addresses =
          list.listDefinitions().stream()
              .filter(point -> point.type().isCommand() && !point.type().isNumeric())
              .filter(point -> point.feedbackAddress() == null)
              .map(PointDefinition::address)
              .toList();
      if (!addresses.isEmpty()) {
        printNotice(
            addresses.size()
                + " switching commands have no Feedback IOA, so no tag on a position blocks them, such as "
                + addresses.stream().limit(10).toList());
      }
      return list;
    }
  }

  @CommandLine.Command(
      name = "remove",
      description = "Remove a substation's point list. Its values stay.")
  static final class RemoveList extends ChangeList {
    @Override
    PointList createList(int substation) {
      return PointList.EMPTY;
    }
  }

  /** Prints a substation's list. */
  abstract static class PrintList extends GridSubcommand {
    abstract void printList(PointListClient.Snapshot snapshot, JsonOutput output)
        throws IOException;

    abstract int getExitCodeWithoutList();

    @Override
    public Integer call() throws IOException {
      try (Connection connection = client.connectAsNamedClient()) {
        int substation = client.getSubstation(connection);
        PointListClient.Snapshot snapshot =
            connection.awaitResult(
                new PointListClient(connection.getGridClient()).readPointList(substation));
        if (snapshot.list().getPointCount() == 0) {
          printNotice("substation-" + substation + " has no point list");
          return getExitCodeWithoutList();
        }
        JsonOutput output = new JsonOutput(getOutput());
        printList(snapshot, output);
        output.flushLines();
        return 0;
      }
    }
  }

  @CommandLine.Command(
      name = "list",
      description = "Print a substation's point list: address, name, type, unit and description.")
  static final class ListPoints extends PrintList {
    @Option(names = "--json", description = "Print JSON Lines with every column.")
    private boolean json;

    @Override
    int getExitCodeWithoutList() {
      return 0;
    }

    @Override
    void printList(PointListClient.Snapshot snapshot, JsonOutput output) throws IOException {
      for (PointDefinition point : snapshot.list().listDefinitions()) {
        if (json) {
          output.writeLine(PointListJson.putDefinition(JsonOutput.createObject(), snapshot, point));
        } else {
          output.writeText(
              Values.formatColumns(
                      List.of(
                          point.address(),
                          point.name(),
                          point.type(),
                          point.unit(),
                          point.description()))
                  + "\n");
        }
      }
    }
  }

  @CommandLine.Command(
      name = "export",
      description = "Write a substation's point list as a CSV file that imports again.")
  static final class ExportList extends PrintList {
    @Parameters(arity = "0..1", paramLabel = "FILE", description = "Default: standard output.")
    private @Nullable Path file;

    @Override
    int getExitCodeWithoutList() {
      return EXIT_NEGATIVE;
    }

    @Override
    void printList(PointListClient.Snapshot snapshot, JsonOutput output) throws IOException {
      String text = PointListWriter.formatList(snapshot.list());
      if (file == null) {
        output.writeText(text);
      } else {
        Files.writeString(file, text);
      }
    }
  }
}
