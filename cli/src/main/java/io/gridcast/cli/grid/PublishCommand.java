package io.gridcast.cli.grid;

import io.gridcast.grid.message.PointUpdate;
import io.gridcast.json.Publication;
import io.gridcast.json.Values;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Publishes a point's value, a plain multicast, or a stream of either. */
@CommandLine.Command(
    name = "publish",
    preprocessor = NegativeNumberCheck.class,
    description = {
      "Publish a value of a substation's point, and exit 0 once it is committed.",
      "Without POINT and VALUE, read JSON Lines such as {\"point\": 7, \"value\": 1.5} from standard input, and write one result for each line."
    })
public final class PublishCommand extends GridSubcommand {
  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "POINT",
      description = "A number or a name.")
  private @Nullable String point;

  @Parameters(index = "1", arity = "0..1", paramLabel = "VALUE", description = "A decimal number.")
  private @Nullable String value;

  @Option(names = "--alarm", description = "Also deliver the update to every console of the group.")
  private boolean alarm;

  @Option(
      names = "--quality",
      split = ",",
      paramLabel = "FLAG",
      description = "Any of invalid, not_topical, substituted, blocked and overflow.")
  private List<String> qualityFlags = new ArrayList<>();

  @Option(
      names = "--source-time",
      paramLabel = "TIME",
      description = "The device's time, in ISO 8601 with an offset.")
  private @Nullable String sourceTime;

  @Option(
      names = "--message",
      paramLabel = "TEXT",
      description = "Multicast TEXT to the group stream instead.")
  private @Nullable String message;

  @Override
  @SuppressWarnings("SystemConsoleNull") // JDK 22 to 24 print the notice for a pipe too.
  public Integer call() throws IOException, InterruptedException {
    Publication publication = parseArguments();
    try (Connection connection = client.connectAsNamedClient()) {
      if (publication != null) {
        connection.awaitResult(publication.submitTo(connection.getGridClient()));
        return 0;
      }
      if (System.console() != null) {
        printNotice("no POINT and VALUE: reading JSON Lines from standard input; end with Ctrl-D");
      }
      long failedCount =
          new PublishStream(connection, getOutput(), spec.commandLine().getErr())
              .publishLines(System.in);
      return failedCount == 0 ? 0 : EXIT_NEGATIVE;
    }
  }

  /** Returns null if the messages come from standard input. */
  private @Nullable Publication parseArguments() {
    if (point == null || (point.equals("-") && value == null)) {
      if (alarm || !qualityFlags.isEmpty() || sourceTime != null) {
        throw new IllegalArgumentException(
            "--alarm, --quality and --source-time need POINT and VALUE");
      }
      return message == null
          ? null
          : new Publication.Multicast(
              Values.checkDecoded("message", message).getBytes(StandardCharsets.UTF_8));
    }
    if (message != null) {
      throw new IllegalArgumentException("--message cannot be combined with POINT and VALUE");
    }
    if (value == null) {
      throw new IllegalArgumentException(
          "missing parameter: VALUE for point=" + Values.quoteText(point));
    }
    return new Publication.Update(
        new PointUpdate(Values.parsePoint(point), Values.parseNumber(value))
            .withAlarm(alarm)
            .withQuality(Values.parseQuality(qualityFlags))
            .withSourceTime(sourceTime == null ? 0 : Values.parseTimeMicros(sourceTime)));
  }
}
